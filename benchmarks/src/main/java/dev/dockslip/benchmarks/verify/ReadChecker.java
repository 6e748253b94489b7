package dev.dockslip.benchmarks.verify;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import java.util.List;

/**
 * Checks the answers of reads under load. {@code minEventCount} is the count in the key's latest
 * emit that was consumed before the read began, which a linearizable read must include.
 */
public record ReadChecker(Workload workload, Violations violations) {
  /** Checks that {@code state} is current, and results from an event of its key. */
  public void checkState(int keyIndex, long minEventCount, State state) {
    int sequence = workload.parseSequence(String.valueOf(state.lastEventId));
    if (state.eventCount < minEventCount
        || sequence < 0
        || workload.getKeyIndex(sequence) != keyIndex) {
      violations.add(
          "read of %s: event_count %d after event %s, expected at least %d after an event of that key"
              .formatted(
                  Workload.formatKey(keyIndex),
                  state.eventCount,
                  state.lastEventId,
                  minEventCount));
    }
  }

  /**
   * Checks that {@code page} is current and has the key's consecutive events, as many as exist up
   * to {@code limit}.
   */
  public void checkJournal(int keyIndex, long minEventCount, int limit, Response.JournalPage page) {
    List<State> states =
        page.records().stream()
            .filter(record -> record.trigger() instanceof JournalRecord.Event)
            .map(ReadChecker::decodeState)
            .toList();
    if (!states.isEmpty()) {
      checkState(keyIndex, minEventCount, states.getFirst());
    }
    boolean isComplete =
        page.records().size() == limit
            || page.truncated()
            || (!states.isEmpty() && states.getLast().eventCount == 1);
    if (!isComplete) {
      violations.add(
          "journal of %s: %d records, expected %d or the key's first event"
              .formatted(Workload.formatKey(keyIndex), page.records().size(), limit));
    }
    for (int index = 1; index < states.size(); index++) {
      State newer = states.get(index - 1);
      State older = states.get(index);
      if (newer.eventCount != older.eventCount + 1
          || newer.checksum
              != Workload.updateChecksum(older.checksum, String.valueOf(newer.lastEventId))) {
        violations.add(
            "journal of %s: event %s does not follow event %s"
                .formatted(Workload.formatKey(keyIndex), newer.lastEventId, older.lastEventId));
      }
    }
  }

  private static State decodeState(JournalRecord record) {
    return record.stateChanges().stream()
        .filter(change -> change.name().equals(WorkloadApplication.STATE.name()))
        .map(change -> WorkloadApplication.STATE.codec().decode(requireNonNull(change.value())))
        .findFirst()
        .orElseThrow();
  }
}
