package dev.dockslip.engine.replication;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Schedules the commit rounds of a node. In a round, all partitions run their collected input at
 * the same time and seal one entry each, and the {@link ProposalBatcher} releases those together.
 *
 * <p>A round starts once input has paused, or at a deadline if it does not. Callers that wait for
 * their outcomes stop sending, so they wait for one pause only. Where inputs rarely share a round,
 * nothing waits for a pause. See journal/commit-rounds.md.
 */
final class RoundScheduler implements ProposalBatcher.Listener {
  /** Bounds the time for which an input is collected. */
  static final long MAX_COLLECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** Below that bound, the input of a round is collected for this many durations of a round. */
  static final int COLLECTION_PER_ROUND_TIME = 4;

  /** A pause is as long as a commit takes, up to this bound. */
  static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The most that a slow partition delays the release of the others. */
  static final long RUN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  /** A round starts this long before the batcher's interval ends, and seals before its timeout. */
  static final long SEAL_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** An input that follows no other for this long is not expected to share its round. */
  static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Collection pays from this mean number of event loop passes with input per release. */
  private static final double MIN_PASSES_PER_RELEASE = 2;

  /** The weight of the latest sample in a mean. */
  private static final double SAMPLE_WEIGHT = 0.125;

  private final EventLoop loop;
  private final ProposalBatcher batcher;
  private final Set<Replica.RoundParticipant> waitingParticipants = new LinkedHashSet<>();
  private final Set<Replica.RoundParticipant> runningParticipants = new HashSet<>();

  private double meanPassCount;
  private double meanCommitNanos;
  private double meanRunNanos;
  private int passCount;
  private boolean isPassCounted;
  private long lastInputNanos;
  private boolean isCollecting;
  private long collectionDeadlineNanos;
  private long lastStartNanos;
  private volatile long nextStartNanos;
  private boolean isTimerScheduled;
  private long timerNanos;

  RoundScheduler(EventLoop loop, ProposalBatcher batcher) {
    this.loop = loop;
    this.batcher = batcher;
    nextStartNanos = loop.getNanoTime();
    lastInputNanos = nextStartNanos - IDLE_NANOS;
    batcher.setListener(this);
  }

  /** Records the arrival of an input, which may postpone the next round. */
  void recordInput() {
    if (isPassCounted) {
      return;
    }
    isPassCounted = true;
    loop.execute(() -> isPassCounted = false);
    passCount++;
    long nowNanos = loop.getNanoTime();
    if (nowNanos - lastInputNanos >= IDLE_NANOS) {
      meanPassCount = 0;
    }
    lastInputNanos = nowNanos;
    if (!isCollecting && meanPassCount >= MIN_PASSES_PER_RELEASE) {
      isCollecting = true;
      double roundNanos = meanRunNanos + meanCommitNanos;
      collectionDeadlineNanos =
          nowNanos
              + Math.min((long) (COLLECTION_PER_ROUND_TIME * roundNanos), MAX_COLLECTION_NANOS);
    }
    updateSchedule();
  }

  /** See {@link Replica#getRoundDelayNanos}. */
  long getDelayNanos() {
    return nextStartNanos - loop.getNanoTime();
  }

  /** See {@link Replica#joinRound}. */
  boolean joinRound(Replica.RoundParticipant participant) {
    if (!isCollecting && waitingParticipants.isEmpty() && getDelayNanos() <= 0) {
      return false;
    }
    waitingParticipants.add(participant);
    updateSchedule();
    return true;
  }

  /** See {@link Replica#finishRound}. */
  void finishRound(Replica.RoundParticipant participant) {
    runningParticipants.remove(participant);
    if (runningParticipants.isEmpty()) {
      long runNanos = Math.min(loop.getNanoTime() - lastStartNanos, RUN_TIMEOUT_NANOS);
      meanRunNanos += SAMPLE_WEIGHT * (runNanos - meanRunNanos);
      batcher.endHold();
    }
  }

  @Override
  public void onReleased() {
    runningParticipants.clear();
    if (passCount > 0) {
      meanPassCount += SAMPLE_WEIGHT * (passCount - meanPassCount);
      passCount = 0;
    }
    updateSchedule();
  }

  @Override
  public void onCommitted(long commitNanos) {
    meanCommitNanos +=
        SAMPLE_WEIGHT * (Math.min(commitNanos, MAX_COLLECTION_NANOS) - meanCommitNanos);
    updateSchedule();
  }

  @Override
  public long getNextRoundDelayNanos() {
    return isCollecting ? collectionDeadlineNanos + RUN_TIMEOUT_NANOS - loop.getNanoTime() : 0;
  }

  private void updateSchedule() {
    long nowNanos = loop.getNanoTime();
    long delayNanos = batcher.getReleaseDelayNanos() - SEAL_MARGIN_NANOS;
    if (isCollecting) {
      long pauseEndNanos = lastInputNanos + Math.min((long) meanCommitNanos, MAX_PAUSE_NANOS);
      delayNanos =
          Math.max(
              delayNanos, Math.min(pauseEndNanos - nowNanos, collectionDeadlineNanos - nowNanos));
    }
    long startNanos = nowNanos + Math.max(0, delayNanos);
    nextStartNanos = startNanos;
    if ((isCollecting || !waitingParticipants.isEmpty())
        && (!isTimerScheduled || startNanos - timerNanos < 0)) {
      isTimerScheduled = true;
      timerNanos = startNanos;
      loop.schedule(startNanos - nowNanos, () -> startRoundIfDue(startNanos));
    }
  }

  private void startRoundIfDue(long scheduledNanos) {
    if (!isTimerScheduled || timerNanos != scheduledNanos) {
      return;
    }
    isTimerScheduled = false;
    if (getDelayNanos() > 0) {
      updateSchedule();
      return;
    }
    isCollecting = false;
    lastStartNanos = loop.getNanoTime();
    List<Replica.RoundParticipant> participants = List.copyOf(waitingParticipants);
    waitingParticipants.clear();
    // Rounds do not prolong the wait for a partition of an earlier one.
    boolean isHolding = !runningParticipants.isEmpty();
    for (Replica.RoundParticipant participant : participants) {
      if (participant.startRound(lastStartNanos + RUN_TIMEOUT_NANOS - SEAL_MARGIN_NANOS)) {
        runningParticipants.add(participant);
      }
    }
    if (runningParticipants.isEmpty()) {
      batcher.endHold();
    } else if (!isHolding) {
      batcher.startHold(RUN_TIMEOUT_NANOS);
    }
  }
}
