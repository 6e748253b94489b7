package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's concurrency limits for one service, which double as circuit breakers. Each failure
 * lowers a limit by one. At one, single probes go out, spaced apart. See journal/call-queues.md.
 *
 * <p>The retries of failing and timed-out calls say little about the service, so each kind lowers
 * only a limit of its own. An answer raises those by one, and restores the overall limit.
 *
 * <p>An attempt cannot be preempted. <em>Restricted</em> attempts, which are likely to time out,
 * therefore leave a quarter of the slots to new calls, and do not count against their lowered
 * limit.
 */
final class ServiceLimiter {
  /**
   * The first timeouts may be those of a burst of bad requests, and probes would need a timeout for
   * each. They lower the overall limit only after this many times its slots have had no answer.
   */
  private static final int TOLERATED_TIMEOUT_ROUND_COUNT = 4;

  /**
   * Restricted attempts without an answer fill their slots over this fraction of the timeout, so
   * that calls that are still being read from the disk find a slot too.
   */
  private static final int RAMP_TIMEOUT_DIVISOR = 10;

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this long, a failure says nothing about the service any more. */
  private static final long MAX_FAILURE_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Limit overallLimit = new Limit();
  private final Limit failingLimit = new Limit();
  private final Limit timedOutLimit = new Limit();
  private int maxRestrictedCount;

  /** The slots that timed-out calls may use although other calls need them. */
  private int minTimedOutCount;

  private long restrictedIntervalNanos;
  private long nextRestrictedNanos;
  private int restrictedCount;
  private long consecutiveFailureCount;
  private long lastFailureNanos;

  ServiceLimiter(ServicePolicy policy, long nowNanos) {
    setPolicy(policy);
    nextRestrictedNanos = nowNanos;
  }

  void setPolicy(ServicePolicy policy) {
    int slotCount = policy.maxConcurrency();
    overallLimit.setMaxSlotCount(slotCount);
    failingLimit.setMaxSlotCount(Math.ceilDiv(slotCount, 4));
    timedOutLimit.setMaxSlotCount(Math.ceilDiv(slotCount, 2));
    maxRestrictedCount = Math.max(1, slotCount - Math.ceilDiv(slotCount, 4));
    minTimedOutCount = Math.ceilDiv(slotCount, 16);
    restrictedIntervalNanos =
        policy.timeout().toNanos() / RAMP_TIMEOUT_DIVISOR / maxRestrictedCount;
  }

  /** Returns how many more attempts like that of {@code call} may start. */
  int countFreeSlots(PendingCall call, boolean isRestricted, int waitingLiveCount, long nowNanos) {
    int exemptCount = isRestricted ? timedOutLimit.usedSlotCount : restrictedCount;
    int count = overallLimit.maxSlotCount - overallLimit.usedSlotCount;
    if (isRestricted) {
      count =
          allowsRestrictedAttempt(nowNanos)
              ? Math.min(count, maxRestrictedCount - restrictedCount)
              : 0;
    }
    if (call.getPriority() == Priority.TIMED_OUT) {
      int spareCount =
          Math.max(
              minTimedOutCount - timedOutLimit.usedSlotCount,
              maxRestrictedCount - overallLimit.usedSlotCount - waitingLiveCount);
      return Math.min(Math.min(count, spareCount), timedOutLimit.countFreeSlots(0, nowNanos));
    }
    count = Math.min(count, overallLimit.countFreeSlots(exemptCount, nowNanos));
    return call.isFailing() ? Math.min(count, failingLimit.countFreeSlots(0, nowNanos)) : count;
  }

  boolean allowsRestrictedAttempt(long nowNanos) {
    return restrictedCount < maxRestrictedCount && nowNanos - nextRestrictedNanos >= 0;
  }

  void acquireSlot(Attempt attempt, long nowNanos) {
    if (attempt.isRestricted) {
      // The node's ticks can be further apart than the interval.
      long delayNanos = Math.max(nextRestrictedNanos - nowNanos, -PROBE_INTERVAL_NANOS);
      nextRestrictedNanos = nowNanos + delayNanos + restrictedIntervalNanos;
    }
    addUsedSlots(attempt, 1);
  }

  void releaseSlot(Attempt attempt) {
    addUsedSlots(attempt, -1);
  }

  /** Returns whether {@code maxConcurrency} consecutive attempts of any priority have failed. */
  boolean isCircuitOpen() {
    return consecutiveFailureCount >= overallLimit.maxSlotCount;
  }

  boolean hasLastAttemptFailed() {
    return consecutiveFailureCount > 0;
  }

  boolean hasRecentFailure(long nowNanos) {
    return hasLastAttemptFailed() && nowNanos - lastFailureNanos < MAX_FAILURE_AGE_NANOS;
  }

  /** Returns whether new calls, too, are limited to probes. */
  boolean isProbing() {
    return overallLimit.isProbing;
  }

  void onAnswer() {
    consecutiveFailureCount = 0;
    nextRestrictedNanos -= restrictedIntervalNanos;
    overallLimit.addSlots(overallLimit.maxSlotCount);
    failingLimit.addSlots(1);
    timedOutLimit.addSlots(1);
  }

  void onFailure(Attempt attempt, long nowNanos) {
    consecutiveFailureCount++;
    lastFailureNanos = nowNanos;
    Limit limit = getOwnLimit(attempt);
    // Each timeout of an at-most-once call is an unknown outcome, so none is tolerated.
    boolean isTolerated =
        attempt.call.hasFailedSlowly
            && !attempt.call.isAtMostOnce()
            && consecutiveFailureCount
                <= (long) TOLERATED_TIMEOUT_ROUND_COUNT * overallLimit.maxSlotCount;
    if (limit != null) {
      limit.removeSlot(nowNanos);
    }
    if (limit == null ? !isTolerated : isProbing()) {
      overallLimit.removeSlot(nowNanos);
    }
  }

  private @Nullable Limit getOwnLimit(Attempt attempt) {
    if (attempt.priority == Priority.TIMED_OUT) {
      return timedOutLimit;
    }
    return attempt.isFailing ? failingLimit : null;
  }

  private void addUsedSlots(Attempt attempt, int count) {
    restrictedCount += attempt.isRestricted ? count : 0;
    overallLimit.usedSlotCount += count;
    Limit limit = getOwnLimit(attempt);
    if (limit != null) {
      limit.usedSlotCount += count;
    }
  }

  private static final class Limit {
    int maxSlotCount;
    int slotCount;
    int usedSlotCount;
    boolean isProbing;
    long nextProbeNanos;

    /** A limit that failures have lowered stays low. */
    void setMaxSlotCount(int count) {
      slotCount = slotCount == maxSlotCount && !isProbing ? count : Math.min(slotCount, count);
      maxSlotCount = count;
    }

    /** {@code exemptCount} of the used slots do not count. */
    int countFreeSlots(int exemptCount, long nowNanos) {
      return isProbing && nowNanos - nextProbeNanos < 0
          ? 0
          : slotCount - usedSlotCount + exemptCount;
    }

    void addSlots(int count) {
      isProbing = false;
      slotCount += Math.min(count, maxSlotCount - slotCount);
    }

    void removeSlot(long nowNanos) {
      if (slotCount > 1) {
        slotCount--;
      } else {
        isProbing = true;
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      }
    }
  }
}
