package dev.dockslip.engine.replication;

import static dev.dockslip.engine.replication.FakeClock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundSchedulerTest {
  private static final long RUN_NANOS = MILLISECOND;

  private final FakeClock clock = new FakeClock();
  private final ProposalBatcher batcher = new ProposalBatcher(clock);
  private final RoundScheduler scheduler = new RoundScheduler(clock, batcher);
  private final List<FakePartition> partitions =
      IntStream.range(0, 4).mapToObj(_ -> new FakePartition()).toList();
  private final List<Long> releaseTimes = new ArrayList<>();
  private long commitNanos = 4 * MILLISECOND;
  private long maxLatencyNanos;
  private int entryCount;

  @ParameterizedTest
  @ValueSource(longs = {50_000, 500_000, 2_000_000})
  void continuousInputTakesOneReleasePerCollection(long intervalNanos) {
    startOpenLoop(intervalNanos, 1500);
    runAndResetCounts(500);

    clock.runFor(1000);

    assertThat(releaseTimes)
        .hasSizeLessThanOrEqualTo(
            (int) Math.ceilDiv(1000 * MILLISECOND, RoundScheduler.MAX_COLLECTION_NANOS));
    assertThat(entryCount).isLessThanOrEqualTo(partitions.size() * releaseTimes.size());
    assertThat(maxLatencyNanos)
        .isLessThanOrEqualTo(RoundScheduler.MAX_COLLECTION_NANOS + RUN_NANOS + commitNanos);
  }

  @Test
  void fastCommitsShortenTheCollection() {
    commitNanos = 400_000;
    startOpenLoop(100_000, 1500);
    runAndResetCounts(500);

    clock.runFor(1000);

    assertThat(maxLatencyNanos)
        .isLessThanOrEqualTo(
            (RoundScheduler.COLLECTION_PER_ROUND_TIME + 1) * (RUN_NANOS + commitNanos));
  }

  @Test
  void burstTakesOneReleaseAfterAPause() {
    for (int burst = 0; burst < 50; burst++) {
      clock.schedule(burst * 30L * MILLISECOND, () -> startOpenLoop(100_000, 3));
    }
    runAndResetCounts(599);

    clock.runFor(1000);

    assertThat(releaseTimes).hasSize(30);
    assertThat(maxLatencyNanos)
        .isLessThanOrEqualTo(
            3 * MILLISECOND + RoundScheduler.MAX_PAUSE_NANOS + RUN_NANOS + commitNanos);
  }

  @Test
  void loneInputAfterLoadDoesNotWait() {
    startOpenLoop(100_000, 500);
    runAndResetCounts(500 + RoundScheduler.IDLE_NANOS / MILLISECOND);

    partitions.getFirst().submitInput(() -> {});
    clock.runFor(100);

    assertThat(maxLatencyNanos).isEqualTo(RUN_NANOS + commitNanos);
  }

  @Test
  void serialCallerWaitsOnlyForTheBatcher() {
    startOpenLoop(100_000, 500);
    clock.runFor(500);
    startClosedLoop(0, 2 * MILLISECOND);
    runAndResetCounts(1000);

    clock.runFor(1000);

    assertThat(maxLatencyNanos).isEqualTo(RUN_NANOS + commitNanos);
  }

  @Test
  void concurrentCallersDoNotWaitForTheDeadline() {
    IntStream.range(0, 16).forEach(index -> startClosedLoop(index, (index + 1) * 100_000L));
    runAndResetCounts(1000);

    clock.runFor(1000);

    assertThat(maxLatencyNanos).isPositive().isLessThanOrEqualTo(2 * (RUN_NANOS + commitNanos));
  }

  @Test
  void blockedPartitionDelaysOneReleaseByTheTimeout() {
    startOpenLoop(100_000, 1500);
    runAndResetCounts(500);
    partitions.getFirst().isBlocked = true;
    long usualLatencyNanos = RoundScheduler.MAX_COLLECTION_NANOS + RUN_NANOS + commitNanos;

    clock.runFor(100);
    assertThat(maxLatencyNanos)
        .isLessThanOrEqualTo(usualLatencyNanos + RoundScheduler.RUN_TIMEOUT_NANOS);
    runAndResetCounts(0);
    clock.runFor(500);

    assertThat(maxLatencyNanos).isPositive().isLessThanOrEqualTo(usualLatencyNanos);
  }

  @Test
  void expeditedAndFullBatchesDoNotWaitForTheRound() {
    startOpenLoop(100_000, 1000);
    clock.runFor(500);
    List<Integer> appendedSizes = new ArrayList<>();
    ProposalBatcher.Proposer proposer = (_, command) -> !appendedSizes.add(command.length);
    runUntilNextRelease();

    batcher.addProposal(proposer, 1, new byte[1]);
    clock.runFor(6);
    assertThat(appendedSizes).isEmpty();
    batcher.addProposal(proposer, 1, new byte[ProposalBatcher.FULL_BATCH_BYTES]);
    clock.runFor(0);
    assertThat(appendedSizes).hasSize(2);

    batcher.expediteRelease();
    batcher.addProposal(proposer, 1, new byte[1]);
    clock.runFor(0);
    assertThat(appendedSizes).hasSize(3);
  }

  private void runUntilNextRelease() {
    releaseTimes.clear();
    clock.runUntil("a release", 100, () -> !releaseTimes.isEmpty());
  }

  private void runAndResetCounts(long millis) {
    clock.runFor(millis);
    releaseTimes.clear();
    maxLatencyNanos = 0;
    entryCount = 0;
  }

  private void startOpenLoop(long intervalNanos, long durationMillis) {
    for (int index = 0; index * intervalNanos < durationMillis * MILLISECOND; index++) {
      FakePartition partition = partitions.get(index % partitions.size());
      clock.schedule(index * intervalNanos, () -> partition.submitInput(() -> {}));
    }
  }

  private void startClosedLoop(int callerIndex, long roundTripNanos) {
    FakePartition partition = partitions.get(callerIndex % partitions.size());
    clock.schedule(
        roundTripNanos,
        () -> partition.submitInput(() -> startClosedLoop(callerIndex, roundTripNanos)));
  }

  /** Runs its inputs in {@link #RUN_NANOS}, and commits an entry in {@link #commitNanos}. */
  private final class FakePartition implements Replica.RoundParticipant, ProposalBatcher.Proposer {
    private final List<Runnable> waitingCompletions = new ArrayList<>();
    private final List<Runnable> proposedCompletions = new ArrayList<>();
    private int runningRoundCount;
    private int uncommittedEntryCount;
    private boolean isBlocked;

    void submitInput(Runnable completion) {
      long startNanos = clock.getNanoTime();
      waitingCompletions.add(
          () -> {
            maxLatencyNanos = Math.max(maxLatencyNanos, clock.getNanoTime() - startNanos);
            completion.run();
          });
      scheduler.recordInput();
      if (!scheduler.joinRound(this)) {
        runInputs(() -> {});
      }
    }

    @Override
    public boolean startRound(long deadlineNanos) {
      runInputs(
          () -> {
            if (--runningRoundCount == 0) {
              scheduler.finishRound(this);
            }
          });
      return ++runningRoundCount == 1;
    }

    @Override
    public boolean appendCommand(long term, byte[] command) {
      entryCount++;
      uncommittedEntryCount++;
      if (releaseTimes.isEmpty() || releaseTimes.getLast() != clock.getNanoTime()) {
        releaseTimes.add(clock.getNanoTime());
      }
      List<Runnable> completions = List.copyOf(proposedCompletions);
      proposedCompletions.clear();
      clock.schedule(
          commitNanos,
          () -> {
            if (--uncommittedEntryCount == 0) {
              batcher.onReplicated(this);
            }
            completions.forEach(Runnable::run);
          });
      return true;
    }

    private void runInputs(Runnable callback) {
      if (isBlocked) {
        return;
      }
      List<Runnable> completions = List.copyOf(waitingCompletions);
      waitingCompletions.clear();
      clock.schedule(
          RUN_NANOS,
          () -> {
            proposedCompletions.addAll(completions);
            batcher.addProposal(this, 1, new byte[1]);
            callback.run();
          });
    }
  }
}
