package dev.dockslip.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalScanTest {
  private static final int EVENT_BYTES = 256 << 10;

  private final LeaderFixture fixture = new LeaderFixture();
  private int submittedCount;

  @Test
  void journalPageOf100EntriesTakesAtMost21SerialReads() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    for (int entryCount = 1; entryCount <= 125; entryCount++) {
      commitEvents(leader, "key", 1, 1);

      assertInvocationIds(
          readJournal(leader, /* maxStepCount= */ 21), Math.max(1, entryCount - 99), entryCount);
    }
  }

  /** In each step, the scan and each of its read-ahead scans read one entry. */
  private Response.JournalPage readJournal(PartitionProcessor leader, int maxStepCount) {
    fixture.requestJournal(leader, "key");
    fixture.finishRound(leader);
    Queue<LogScan> scans = new ArrayDeque<>(List.of(fixture.startedScans.getLast()));
    for (int step = 0; step < maxStepCount; step++) {
      for (int count = scans.size(); count > 0; count--) {
        LogScan scan = scans.remove();
        Response response = visitNextEntry(scan);
        if (response == null) {
          response = scan.advanceWithoutReading();
        }
        if (response instanceof Response.JournalPage page) {
          return page;
        }
        Optional.ofNullable(scan.takeReadAhead()).ifPresent(scans::add);
        if (response == null) {
          scans.add(scan);
        }
      }
    }
    throw new AssertionError("the page is incomplete after " + maxStepCount + " steps");
  }

  @Test
  void recentRecordsArePrefetchedInOneStepBeforeTheCommit() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", 125, 1);
    fixture.requestJournal(leader, "key");

    assertThat(runPrefetch(leader)).isEqualTo(new PrefetchCounts(1, 101));
    assertThat(fixture.startedScans).isEmpty();

    fixture.finishRound(leader);

    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 26, 125);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 37})
  void recordsOfAnEarlierLeaderArePrefetchedThroughSkipPointers(int recentCount) {
    commitEvents(fixture.createLeader((_, _) -> {}), "key", 125 - recentCount, 1);
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", recentCount, 1);
    fixture.requestJournal(leader, "key");

    PrefetchCounts counts = runPrefetch(leader);
    fixture.finishRound(leader);

    assertThat(counts.stepCount()).isLessThanOrEqualTo(21);
    assertThat(counts.readCount()).isEqualTo(101);
    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 26, 125);
  }

  @Test
  void hashCollisionDoesNotChangeAJournalPage() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "Aa", 5, 1);
    commitEvents(leader, "BB", 3, 1);
    fixture.requestJournal(leader, "BB");

    assertThat(runPrefetch(leader).readCount()).isEqualTo(8);
    fixture.finishRound(leader);

    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 6, 8);
  }

  @Test
  void prefetchStopsAtTheByteLimitOfAPage() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", 40, EVENT_BYTES);
    fixture.requestJournal(leader, "key");

    assertThat(runPrefetch(leader).readCount()).isEqualTo((4 << 20) / EVENT_BYTES);
  }

  @Test
  void atMost8ScansArePrefetchedUntilTheirCommit() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    for (int count = 0; count < 20; count++) {
      fixture.requestJournal(leader, "key");
    }
    leader.proposeEntry();
    assertThat(fixture.prefetchedScans).hasSize(8);

    fixture.finishRound(leader);
    fixture.requestJournal(leader, "key");
    leader.proposeEntry();

    assertThat(fixture.startedScans).hasSize(20);
    assertThat(fixture.prefetchedScans).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void pageTokenFromBeforeADeletionYieldsNoRecord(int laterEventCount) {
    PartitionProcessor leader = fixture.createLeader(JournalScanTest::deleteKeyIfEmpty);
    commitEvents(leader, "key", 5, 1);
    byte[] token = readPage(leader, new byte[0], 2).nextPageToken();
    assertInvocationIds(readPage(leader, token, 100), 1, 3);

    commitEvents(leader, "key", 1, 0);
    commitEvents(leader, "key", laterEventCount, 1);

    assertThat(readPage(leader, token, 100).records()).isEmpty();
  }

  @Test
  void editedPageTokenYieldsNoRecordFromBeforeADeletionInTheSameEntry() {
    PartitionProcessor leader = fixture.createLeader(JournalScanTest::deleteKeyIfEmpty);
    IntStream.of(1, 1, 0, 1, 1).forEach(eventBytes -> runEvent(leader, "key", eventBytes));
    fixture.finishRound(leader);
    byte[] token = readPage(leader, new byte[0], 1).nextPageToken();
    assertInvocationIds(readPage(leader, token, 100), 4, 4);

    token[token.length - 1]++;

    assertThat(runScan(leader, token, 100)).isInstanceOf(Response.Failure.class);
  }

  @Test
  void pageTokenContinuesOnAnotherLeaderAfterFurtherRecords() {
    ValueState<Long> state = ValueState.of("id", Long.class);
    KeyedHandler<byte[]> handler = (context, _) -> context.state(state).set(context.invocationId());
    PartitionProcessor first = fixture.createLeader(handler);
    commitEvents(first, "key", 5, 1);
    byte[] token = readPage(first, new byte[0], 2).nextPageToken();
    PartitionProcessor second = fixture.createLeader(handler);
    commitEvents(second, "key", 5, 1);

    assertThat(readPage(second, token, 100).records())
        .map(record -> state.codec().decode(record.stateChanges().getFirst().value()))
        .containsExactly(3L, 2L, 1L);
  }

  @Test
  void retriedPageRequestDoesNotUndoTheNewerRecordsAgain() {
    PartitionProcessor first = fixture.createLeader((_, _) -> {});
    commitEvents(first, "key", 5, 1);
    byte[] token = readPage(first, new byte[0], 2).nextPageToken();
    PartitionProcessor second = fixture.createLeader((_, _) -> {});
    commitEvents(second, "key", 5, 1);
    readPage(second, token, 1);

    for (int retry = 0; retry < 2; retry++) {
      fixture.requestJournal(second, "key", token, 1);
      fixture.finishRound(second);
      assertThat(fixture.startedScans.getLast().getNextIndex()).isEqualTo(3);
      assertInvocationIds(readPage(second, token, 100), 1, 3);
    }
  }

  private static void deleteKeyIfEmpty(Context context, byte[] event) {
    if (event.length == 0) {
      context.deleteKey();
    }
  }

  private Response.JournalPage readPage(PartitionProcessor leader, byte[] pageToken, int limit) {
    return (Response.JournalPage) runScan(leader, pageToken, limit);
  }

  private Response runScan(PartitionProcessor leader, byte[] pageToken, int limit) {
    fixture.requestJournal(leader, "key", pageToken, limit);
    fixture.finishRound(leader);
    LogScan scan = fixture.startedScans.getLast();
    Response response = scan.advanceWithoutReading();
    while (response == null) {
      response = visitNextEntry(scan);
    }
    return response;
  }

  /** Commits each event in an entry of its own. */
  private void commitEvents(PartitionProcessor leader, String key, int eventCount, int eventBytes) {
    for (int count = 0; count < eventCount; count++) {
      runEvent(leader, key, eventBytes);
      fixture.finishRound(leader);
    }
  }

  private void runEvent(PartitionProcessor leader, String key, int eventBytes) {
    fixture.submitEvent(leader, key, "id" + ++submittedCount, new byte[eventBytes]);
    leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
    Execution run = leader.startNextRun();
    run.execute();
    leader.completeRun(run);
  }

  private record PrefetchCounts(int stepCount, int readCount) {}

  /** In each step, each prefetch scan of the last request reads one entry. */
  private PrefetchCounts runPrefetch(PartitionProcessor leader) {
    leader.proposeEntry();
    Queue<LogScan> scans =
        new ArrayDeque<>(fixture.prefetchedScans.getLast().createPrefetchScans());
    int stepCount = 0;
    int readCount = 0;
    for (; !scans.isEmpty(); stepCount++) {
      for (int count = scans.size(); count > 0; count--) {
        LogScan scan = scans.remove();
        if (scan.advanceWithoutReading() == null) {
          readCount++;
          if (visitNextEntry(scan) == null) {
            scans.add(scan);
          }
          Optional.ofNullable(scan.takeReadAhead()).ifPresent(scans::add);
        }
      }
    }
    return new PrefetchCounts(stepCount, readCount);
  }

  private Response visitNextEntry(LogScan scan) {
    int index = (int) scan.getNextIndex();
    return scan.visitEntry(
        new Entry(index, 1, Entry.Type.COMMAND, fixture.proposals.get(index - 1)));
  }

  private static void assertInvocationIds(Response page, int firstId, int lastId) {
    assertThat(page).isInstanceOf(Response.JournalPage.class);
    assertThat(((Response.JournalPage) page).records())
        .map(record -> (int) record.invocationId())
        .isEqualTo(IntStream.rangeClosed(firstId, lastId).boxed().toList().reversed());
  }
}
