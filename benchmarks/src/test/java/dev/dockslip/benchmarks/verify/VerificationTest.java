package dev.dockslip.benchmarks.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.Variation;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.CallRequest;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Feeds the checkers the results of a model runtime, with one fault at a time. */
class VerificationTest {
  private static final int EVENT_COUNT = 5_000;

  private Workload workload = new Workload(Distribution.SKEWED, 100, 1);
  private final List<Integer> sequences =
      new ArrayList<>(IntStream.range(0, EVENT_COUNT).boxed().toList());
  private final List<Integer> hubSequences =
      sequences.stream().filter(sequence -> workload.getKeyIndex(sequence) == 0).toList();
  private final Map<Integer, State> states = new HashMap<>();
  private final List<Progress> emits = new ArrayList<>();
  private final List<Attempt> attempts = new ArrayList<>();

  @Test
  void correctRunPassesDespiteRetriedCall() {
    processEvents();
    Attempt first = attempts.getFirst();
    attempts.add(
        new Attempt(0, first.service(), first.id(), first.body(), false, 200, first.response()));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void lostEventFails() {
    sequences.remove(/* element */ hubSequences.get(5));
    processEvents();
    assertHubTotalsDiffer();
  }

  @Test
  void duplicatedEventFails() {
    sequences.add(hubSequences.get(5), hubSequences.get(5));
    processEvents();
    assertHubTotalsDiffer();
  }

  @Test
  void reorderedEventsFail() {
    Collections.swap(sequences, hubSequences.get(5), hubSequences.get(6));
    processEvents();
    assertHubTotalsDiffer();
  }

  @Test
  void lostEmitFails() {
    processEvents();
    emits.remove((int) hubSequences.get(5));
    assertThat(findViolations()).singleElement().asString().contains("out of order");
  }

  @Test
  void lostLastEmitFails() {
    processEvents();
    emits.removeLast();
    assertThat(findViolations()).singleElement().asString().startsWith("last emit of");
  }

  @Test
  void duplicatedEmitFails() {
    processEvents();
    emits.add(emits.getLast());
    assertThat(findViolations()).singleElement().asString().contains("out of order");
  }

  @Test
  void reorderedEmitsFail() {
    processEvents();
    Collections.swap(emits, hubSequences.get(5), hubSequences.get(6));
    assertThat(findViolations())
        .isNotEmpty()
        .allMatch(violation -> violation.contains("out of order"));
  }

  @Test
  void duplicateCallFails() {
    processEvents();
    Attempt first = attempts.getFirst();
    attempts.add(new Attempt(0, first.service(), "second-id", first.body(), false, 503, ""));
    assertThat(findViolations()).singleElement().asString().contains("duplicate call");
  }

  @Test
  void missingCallFails() {
    processEvents();
    attempts.removeLast();
    assertThat(findViolations()).anyMatch(violation -> violation.contains("never executed"));
  }

  @Test
  void unexpectedCallFails() {
    processEvents();
    executeCall(Workload.formatKey(0), workload.formatEventId(0));
    assertThat(findViolations()).singleElement().asString().contains("must make no call");
  }

  @Test
  void wrongStoredCallResultFails() {
    processEvents();
    states.values().stream()
            .filter(state -> state.callResult != null)
            .findFirst()
            .orElseThrow()
            .callResult =
        "hold-0";
    assertThat(findViolations()).singleElement().asString().contains("call_result hold-0");
  }

  @Test
  void reminderMustFireExactlyOnce() {
    Variation variation = CommandLine.populateCommand(new Variation(), "--reminder-interval=30");
    workload = new Workload(Distribution.SKEWED, 100, 1, variation, Shard.ALL_KEYS);
    processEvents();
    assertThat(findViolations()).isEmpty();

    Progress reminder = emits.stream().filter(Progress::marksReminder).findFirst().orElseThrow();
    emits.add(reminder);
    assertThat(findViolations()).singleElement().asString().contains("fired twice");
    emits.removeIf(reminder::equals);
    assertThat(findViolations()).singleElement().asString().contains("never fired");
  }

  private void assertHubTotalsDiffer() {
    assertThat(findViolations())
        .satisfiesExactly(
            violation -> assertThat(violation).startsWith("last emit of SHP-00000000"),
            violation -> assertThat(violation).startsWith("state of SHP-00000000"));
  }

  private void processEvents() {
    for (int sequence : sequences) {
      int keyIndex = workload.getKeyIndex(sequence);
      String key = Workload.formatKey(keyIndex);
      String eventId = workload.formatEventId(sequence);
      State state = states.computeIfAbsent(keyIndex, _ -> new State());
      state.eventCount++;
      state.checksum = state.checksum * 31 + eventId.hashCode();
      if (workload.makesCall(sequence, keyIndex, eventId)) {
        state.callResult = executeCall(key, eventId);
      }
      emits.add(new Progress(key, eventId, state.eventCount, state.checksum));
      if (workload.setsReminder(sequence, keyIndex)) {
        emits.add(new Progress(key, eventId, 0, 0));
      }
    }
  }

  private String executeCall(String key, String eventId) {
    String result = "hold-" + (attempts.size() + 1);
    byte[] body = WorkloadApplication.PAYMENTS.requestCodec().encode(new CallRequest(key, eventId));
    attempts.add(
        new Attempt(
            0,
            ServiceName.PAYMENTS,
            "id-" + result,
            new String(body, UTF_8),
            true,
            200,
            "{\"id\":\"" + result + "\"}"));
    return result;
  }

  private List<String> findViolations() {
    Violations violations = new Violations();
    ExpectedResults expected = new ExpectedResults(workload, EVENT_COUNT);
    EmitChecker emitChecker = new EmitChecker(workload, violations);
    emits.forEach(emitChecker::checkEmit);
    emitChecker.checkLastEmits(expected);
    CallChecker callChecker = new CallChecker(expected, violations);
    attempts.forEach(callChecker::checkAttempt);
    StateChecker stateChecker =
        new StateChecker(expected, callChecker.collectLastResults(), violations);
    for (int keyIndex = 0; keyIndex < workload.getKeyCount(); keyIndex++) {
      stateChecker.checkState(keyIndex, Optional.ofNullable(states.get(keyIndex)));
    }
    return violations.getDescriptions();
  }
}
