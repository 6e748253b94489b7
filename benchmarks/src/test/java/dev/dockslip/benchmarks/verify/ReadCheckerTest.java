package dev.dockslip.benchmarks.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds the checker journals of the one hub key, with one fault at a time. */
class ReadCheckerTest {
  private static final int LIMIT = 3;

  private final Workload workload = new Workload(Distribution.HUB, 100, 1);

  @Test
  void currentAndConsecutiveRecordsPass() {
    assertThat(findViolations(5, 5, 4, 3)).isEmpty();
    assertThat(findViolations(2, 2, 1)).isEmpty();
  }

  @Test
  void staleReadFails() {
    assertThat(findViolations(6, 5, 4, 3)).singleElement().asString().contains("at least 6");
  }

  @Test
  void missingRecordFails() {
    assertThat(findViolations(5, 5, 4, 2)).singleElement().asString().contains("does not follow");
    assertThat(findViolations(5, 5, 4)).singleElement().asString().contains("2 records");
  }

  private List<String> findViolations(int minEventCount, int... eventCounts) {
    Violations violations = new Violations();
    List<JournalRecord> records = IntStream.of(eventCounts).mapToObj(this::createRecord).toList();
    new ReadChecker(workload, violations)
        .checkJournal(
            0, minEventCount, LIMIT, new Response.JournalPage(records, new byte[0], false));
    return violations.getDescriptions();
  }

  private JournalRecord createRecord(int eventCount) {
    State state = new State();
    for (int sequence = 0; sequence < eventCount; sequence++) {
      state.lastEventId = workload.formatEventId(sequence);
      state.checksum = Workload.updateChecksum(state.checksum, state.lastEventId);
      state.eventCount++;
    }
    var change =
        new JournalRecord.StateChange(
            JournalRecord.StateOperation.SET_VALUE,
            WorkloadApplication.STATE.name(),
            "",
            null,
            WorkloadApplication.STATE.codec().encode(state));
    var event =
        new JournalRecord.Event(
            JournalRecord.EventSource.PRODUCER, "bench", eventCount, new byte[0]);
    return new JournalRecord(
        eventCount,
        0,
        event,
        0,
        false,
        "",
        true,
        List.of(change),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null,
        "");
  }
}
