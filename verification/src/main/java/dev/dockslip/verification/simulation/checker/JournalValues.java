package dev.dockslip.verification.simulation.checker;

import dev.dockslip.api.ValueState;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Payloads;
import dev.dockslip.verification.simulation.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares the values in journal records, which the engine derives from deltas, with the model. */
final class JournalValues {
  private record RecordId(KeyId key, long invocationId, boolean hasSucceeded) {}

  private record Transition(Map<String, String> before, Map<String, String> after) {}

  private JournalValues() {}

  static void checkRecords(CompletedRun run, Consumer<String> violations) {
    Map<RecordId, Transition> transitions = computeTransitions(run);
    for (History.JournalRead read : run.getHistory().journalReads) {
      JournalRecord record = read.record();
      RecordId id = new RecordId(read.key(), record.invocationId(), record.error().isEmpty());
      Transition expected = transitions.get(id);
      if (expected == null) {
        violations.accept("the journal has " + id + ", which never committed");
      } else if (!matchesTransition(record, expected)) {
        violations.accept("the journal's values of " + id + " differ from " + expected);
      }
    }
  }

  private static Map<RecordId, Transition> computeTransitions(CompletedRun run) {
    Map<RecordId, Transition> transitions = new HashMap<>();
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      KeyModel model = new KeyModel();
      for (CommittedInvocation invocation : keyHistory) {
        Map<String, String> before = model.copyValues();
        model.apply(run, invocation);
        transitions.put(
            new RecordId(invocation.key(), invocation.invocationId(), invocation.report() != null),
            new Transition(before, model.copyValues()));
      }
    }
    return transitions;
  }

  private static boolean matchesTransition(JournalRecord record, Transition expected) {
    if (record.redriven() && !record.error().isEmpty()) {
      // Its index in the key's history is unknown.
      return !record.previousStateKnown() || record.stateChanges().isEmpty();
    }
    // The oldest retained record omits the values that it has cleared.
    Map<String, @Nullable String> values =
        new TreeMap<>(record.previousStateKnown() ? expected.before() : expected.after());
    for (JournalRecord.StateChange change : record.stateChanges()) {
      String name = change.name();
      if (change.previousValue() != null
          && !Objects.equals(computeDigest(change.previousValue()), expected.before().get(name))) {
        return false;
      }
      switch (change.operation()) {
        case SET_VALUE -> values.put(name, computeDigest(change.value()));
        case CLEAR_VALUE -> values.remove(name);
        case DELETE_KEY -> values.clear();
        default -> {}
      }
    }
    return values.equals(expected.after());
  }

  private static @Nullable String computeDigest(byte @Nullable [] value) {
    return value == null
        ? null
        : Payloads.computeDigest(ValueState.of("value", String.class).codec().decode(value));
  }
}
