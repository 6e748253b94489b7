package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.EventSource;
import dev.dockslip.client.Outcome;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Submits the events of a share of the keys, through a submitter of its own. Every sender walks
 * through all sequence numbers and skips the others' keys, so each key's events stay in order.
 */
final class Sender implements AutoCloseable {
  private static final long IDLE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final int MAX_LOOKAHEAD_COUNT = 64;

  private final EventSource source;
  private final Violations violations;
  private final EventSubmitter submitter;
  private final BitSet ownKeyIndexes = new BitSet();
  private final int[] keyIndexes = new int[64];

  /** Each key's unacknowledged events that make a call. Events behind them are not call-free. */
  private final AtomicIntegerArray openCallCounts;

  Sender(
      EventSubmitter submitter,
      EventSource source,
      IntPredicate ownsKeyIndex,
      Violations violations) {
    this.source = source;
    this.violations = violations;
    this.submitter = submitter;
    openCallCounts = new AtomicIntegerArray(source.getKeyCount());
    IntStream.range(0, source.getKeyCount()).filter(ownsKeyIndex).forEach(ownKeyIndexes::set);
  }

  /** Submits this sender's events as {@code phase} releases them, and returns after the last. */
  void sendEvents(Phase phase) {
    int visitedCount = 0;
    while (!phase.schedule.isFinalCount(visitedCount) && !Thread.currentThread().isInterrupted()) {
      int releasedCount =
          phase.schedule.releaseEvents(phase.getElapsedNanos(), phase.acknowledgedCount.sum());
      if (visitedCount == releasedCount) {
        LockSupport.parkNanos(computeIdleNanos(phase, visitedCount));
      }
      while (visitedCount < releasedCount) {
        int count = Math.min(keyIndexes.length, releasedCount - visitedCount);
        sendOwnEvents(phase, phase.firstSequence + visitedCount, count);
        visitedCount += count;
      }
    }
  }

  /**
   * Returns how long this sender has nothing to send. Many senders at a low rate would otherwise
   * spend more CPU time on polling than the servers on the events.
   */
  private long computeIdleNanos(Phase phase, int visitedCount) {
    if (!(phase.schedule instanceof Schedule.OpenLoop)) {
      return IDLE_NANOS;
    }
    int index = visitedCount;
    while (index - visitedCount < MAX_LOOKAHEAD_COUNT
        && !ownKeyIndexes.get(source.getKeyIndex(phase.firstSequence + index))) {
      index++;
    }
    return Math.max(IDLE_NANOS, phase.schedule.getDueNanos(index) - phase.getElapsedNanos());
  }

  /** Draws all {@code count} keys first, so that the cache misses of the draws overlap. */
  private void sendOwnEvents(Phase phase, int firstSequence, int count) {
    for (int index = 0; index < count; index++) {
      keyIndexes[index] = source.getKeyIndex(firstSequence + index);
    }
    for (int index = 0; index < count; index++) {
      if (ownKeyIndexes.get(keyIndexes[index])) {
        sendEvent(phase, firstSequence + index, keyIndexes[index]);
      }
    }
  }

  private void sendEvent(Phase phase, int sequence, int keyIndex) {
    String key = source.getKey(sequence);
    boolean makesCall = source.makesCall(sequence, key);
    if (makesCall) {
      openCallCounts.incrementAndGet(keyIndex);
    }
    if (source.setsReminder(sequence, keyIndex)) {
      phase.pendingReminderCount.increment();
    }
    boolean isCallFree = openCallCounts.get(keyIndex) == 0;
    byte[] event = source.encodeEvent(sequence, key, System.currentTimeMillis());
    var _ =
        submitter
            .submitEvent(sequence, key, event)
            .thenAccept(
                outcome -> {
                  if (makesCall) {
                    openCallCounts.decrementAndGet(keyIndex);
                  }
                  if (outcome.status() != Outcome.Status.PROCESSED) {
                    violations.add("event " + sequence + " of " + key + " ended as " + outcome);
                  }
                  phase.recordAcknowledgement(sequence, isCallFree, /* isHub= */ keyIndex == 0);
                });
    phase.recordSend(sequence);
  }

  @Override
  public void close() {
    submitter.close();
  }
}
