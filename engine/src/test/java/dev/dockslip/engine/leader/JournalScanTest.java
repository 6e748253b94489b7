package dev.dockslip.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalScanTest {
  private static final int EVENT_BYTES = 256 << 10;

  private final LeaderFixture fixture = new LeaderFixture();

  @Test
  void journalPageOf100EntriesTakesAtMost21SerialReads() {
    Leader leader = fixture.createLeader((_, _) -> {});
    for (int entryCount = 1; entryCount <= 125; entryCount++) {
      commitEvents(leader, "key", 1, 1);

      assertInvocationIds(
          readJournal(/* maxStepCount= */ 21), Math.max(1, entryCount - 99), entryCount);
    }
  }

  /** In each step, the scan and each of its read-ahead scans read one entry. */
  private Response.JournalPage readJournal(int maxStepCount) {
    var request = new Request.ReadJournal(0, "item", "key", new byte[0], 100, false);
    Queue<LogScan> scans = new ArrayDeque<>();
    scans.add(
        new JournalScan(
            new KeyId("item", "key"),
            request,
            fixture.proposals.size(),
            0,
            new RecentRecordIndex(() -> 0)));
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
    Leader leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", 125, 1);
    fixture.requestJournal(leader, "key");

    assertThat(runPrefetch()).isEqualTo(new PrefetchCounts(1, 101));
    assertThat(fixture.startedScans).isEmpty();

    fixture.finishRound(leader);

    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 26, 125);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 37})
  void recordsOfAnEarlierLeaderArePrefetchedThroughSkipPointers(int recentCount) {
    commitEvents(fixture.createLeader((_, _) -> {}), "key", 125 - recentCount, 1);
    Leader leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", recentCount, 1);
    fixture.requestJournal(leader, "key");

    PrefetchCounts counts = runPrefetch();
    fixture.finishRound(leader);

    assertThat(counts.stepCount()).isLessThanOrEqualTo(21);
    assertThat(counts.readCount()).isEqualTo(101);
    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 26, 125);
  }

  @Test
  void hashCollisionDoesNotChangeAJournalPage() {
    Leader leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "Aa", 5, 1);
    commitEvents(leader, "BB", 3, 1);
    fixture.requestJournal(leader, "BB");

    assertThat(runPrefetch().readCount()).isEqualTo(8);
    fixture.finishRound(leader);

    assertInvocationIds(fixture.startedScans.getFirst().advanceWithoutReading(), 6, 8);
  }

  @Test
  void prefetchStopsAtTheByteLimitOfAPage() {
    Leader leader = fixture.createLeader((_, _) -> {});
    commitEvents(leader, "key", 40, EVENT_BYTES);
    fixture.requestJournal(leader, "key");

    assertThat(runPrefetch().readCount()).isEqualTo((4 << 20) / EVENT_BYTES);
  }

  @Test
  void atMost8ScansArePrefetchedUntilTheirCommit() {
    Leader leader = fixture.createLeader((_, _) -> {});
    for (int count = 0; count < 20; count++) {
      fixture.requestJournal(leader, "key");
    }
    assertThat(fixture.prefetchedScans).hasSize(8);

    fixture.finishRound(leader);
    fixture.requestJournal(leader, "key");

    assertThat(fixture.startedScans).hasSize(20);
    assertThat(fixture.prefetchedScans).hasSize(9);
  }

  /** Commits each event in an entry of its own. */
  private void commitEvents(Leader leader, String key, int eventCount, int eventBytes) {
    for (int count = 0; count < eventCount; count++) {
      fixture.submitEvent(leader, key, "id" + fixture.proposals.size(), new byte[eventBytes]);
      leader.beginRound(fixture.nowNanos);
      Execution run = leader.startNextRun();
      run.execute();
      leader.completeRun(run);
      fixture.finishRound(leader);
    }
  }

  private record PrefetchCounts(int stepCount, int readCount) {}

  /** In each step, each prefetch scan of the last request reads one entry. */
  private PrefetchCounts runPrefetch() {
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
