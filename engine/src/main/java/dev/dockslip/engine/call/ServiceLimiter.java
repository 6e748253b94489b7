package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.concurrent.TimeUnit;

/**
 * A node's concurrency limits for one service, which double as circuit breakers. Each failure
 * lowers a limit by one. At one, single probes go out, spaced apart.
 *
 * <p>The failures of {@link Priority#FAILING} calls say little about the service, so they lower
 * only the limit of those calls. An answer raises that limit by one, and restores the overall
 * limit. See journal/failing-calls.md.
 *
 * <p>Calls whose attempts time out would hold every slot that they can get. They never get all the
 * slots of other calls, and do not count against those calls' lowered limits.
 */
final class ServiceLimiter {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this long, a failure says nothing about the service any more. */
  private static final long MAX_FAILURE_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Limit overallLimit;
  private final Limit failingLimit;
  private final Limit hangingLimit;
  private int timedOutSlotCount;
  private int deferredSlotCount;
  private int restrictedSlotCount;
  private long consecutiveFailureCount;
  private long lastFailureNanos;

  ServiceLimiter(ServicePolicy policy) {
    overallLimit = new Limit(policy.maxConcurrency());
    int failingSlotCount =
        Math.ceilDiv(policy.maxConcurrency(), ServiceQueue.BACKLOG_TURN_INTERVAL);
    failingLimit = new Limit(failingSlotCount);
    hangingLimit = new Limit(Math.max(1, failingSlotCount - Math.ceilDiv(failingSlotCount, 4)));
  }

  /** Returns how many more attempts of {@code priority} may start. See {@link SlotReserve}. */
  int countFreeSlots(Priority priority, boolean isRestricted, long nowNanos) {
    int slowSlotCount =
        isRestricted
            ? timedOutSlotCount + deferredSlotCount + hangingLimit.usedSlotCount
            : restrictedSlotCount;
    return switch (priority) {
      case LIVE, BACKLOG -> overallLimit.countFreeSlots(slowSlotCount, nowNanos);
      case FAILING ->
          Math.min(
              overallLimit.countFreeSlots(slowSlotCount, nowNanos),
              failingLimit.countFreeSlots(hangingLimit.usedSlotCount, nowNanos));
      // Each end of that queue has a probe of its own.
      case DEFERRED ->
          overallLimit.countFreeSlots(
              timedOutSlotCount + hangingLimit.usedSlotCount + Math.min(1, deferredSlotCount),
              nowNanos);
      case TIMED_OUT ->
          Math.min(
              overallLimit.countFreeSlots(0, nowNanos),
              Math.ceilDiv(overallLimit.maxSlotCount, 2) - timedOutSlotCount);
      case HANGING ->
          Math.min(
              Math.min(
                  overallLimit.countFreeSlots(0, nowNanos),
                  hangingLimit.countFreeSlots(0, nowNanos)),
              failingLimit.maxSlotCount - failingLimit.usedSlotCount);
    };
  }

  void acquireSlot(Attempt attempt) {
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
    overallLimit.addSlots(overallLimit.maxSlotCount);
    failingLimit.addSlots(1);
    hangingLimit.addSlots(1);
  }

  void onFailure(Priority priority, long nowNanos) {
    consecutiveFailureCount++;
    lastFailureNanos = nowNanos;
    Limit limit =
        switch (priority) {
          case LIVE, BACKLOG, DEFERRED, TIMED_OUT -> overallLimit;
          case FAILING -> failingLimit;
          case HANGING -> hangingLimit;
        };
    (isProbing() ? overallLimit : limit).removeSlot(nowNanos);
  }

  private void addUsedSlots(Attempt attempt, int count) {
    Priority priority = attempt.priority;
    restrictedSlotCount += attempt.isRestricted ? count : 0;
    overallLimit.usedSlotCount += count;
    timedOutSlotCount += priority == Priority.TIMED_OUT ? count : 0;
    deferredSlotCount += priority == Priority.DEFERRED ? count : 0;
    hangingLimit.usedSlotCount += priority == Priority.HANGING ? count : 0;
    if (priority == Priority.FAILING || priority == Priority.HANGING) {
      failingLimit.usedSlotCount += count;
    }
  }

  private static final class Limit {
    final int maxSlotCount;
    int slotCount;
    int usedSlotCount;
    boolean isProbing;
    long nextProbeNanos;

    Limit(int maxSlotCount) {
      this.maxSlotCount = maxSlotCount;
      slotCount = maxSlotCount;
    }

    /** {@code exemptCount} of the used slots count only against the maximum. */
    int countFreeSlots(int exemptCount, long nowNanos) {
      return isProbing && nowNanos - nextProbeNanos < 0
          ? 0
          : Math.max(
              0, Math.min(slotCount - usedSlotCount + exemptCount, maxSlotCount - usedSlotCount));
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
