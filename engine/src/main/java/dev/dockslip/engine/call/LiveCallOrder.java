package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.ArrayDeque;

/**
 * Chooses the end of the queue from which live calls start. After many first attempts have timed
 * out, the calls that arrived with them probably will too. Those then get an eighth of the slots,
 * and the newest calls get the rest.
 */
final class LiveCallOrder {
  private final int maxOldestCount;
  private final int minTimeoutCount;
  private final long windowNanos;

  /** The times of the latest slow failures, at most {@link #minTimeoutCount}. */
  private final ArrayDeque<Long> timeoutTimes = new ArrayDeque<>();

  /** The attempts in progress that were taken from the front of the queue. */
  private int oldestCount;

  /** The deferred attempts in progress from the back of their queue, minus those from its front. */
  private int deferredBalance;

  /** Whether the last deferred attempt to time out was from the back of its queue. */
  private boolean hasNewestDeferredTimedOut;

  LiveCallOrder(ServicePolicy policy) {
    maxOldestCount = Math.ceilDiv(policy.maxConcurrency(), 8);
    minTimeoutCount = Math.ceilDiv(policy.maxConcurrency(), 4);
    windowNanos = 2 * policy.timeout().toNanos();
  }

  boolean prefersNewest(long nowNanos) {
    return oldestCount >= maxOldestCount && hasManyTimeouts(nowNanos);
  }

  /** Both ends get equal slots, so the calls at one end can pass while those at the other hang. */
  boolean prefersNewestDeferred() {
    return deferredBalance == 0 ? !hasNewestDeferredTimedOut : deferredBalance < 0;
  }

  boolean hasManyTimeouts(long nowNanos) {
    return timeoutTimes.size() == minTimeoutCount
        && nowNanos - timeoutTimes.element() < windowNanos;
  }

  /** Counts the start of {@code attempt} if {@code count} is 1, and its end if it is -1. */
  void countAttempt(Attempt attempt, int count) {
    oldestCount += attempt.priority == Priority.LIVE && !attempt.wasNewest ? count : 0;
    if (attempt.priority == Priority.DEFERRED) {
      deferredBalance += attempt.wasNewest ? count : -count;
    }
  }

  void recordTimeout(Attempt attempt, long nowNanos) {
    if (attempt.priority == Priority.DEFERRED) {
      hasNewestDeferredTimedOut = attempt.wasNewest;
    }
    timeoutTimes.add(nowNanos);
    if (timeoutTimes.size() > minTimeoutCount) {
      timeoutTimes.remove();
    }
  }
}
