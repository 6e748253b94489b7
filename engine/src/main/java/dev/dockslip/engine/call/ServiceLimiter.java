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
 */
final class ServiceLimiter {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this long, a failure says nothing about the service any more. */
  private static final long MAX_FAILURE_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Limit overallLimit;
  private final Limit failingLimit;
  private long consecutiveFailureCount;
  private long lastFailureNanos;

  ServiceLimiter(ServicePolicy policy) {
    overallLimit = new Limit(policy.maxConcurrency());
    failingLimit =
        new Limit(Math.ceilDiv(policy.maxConcurrency(), ServiceQueue.BACKLOG_TURN_INTERVAL));
  }

  /** Returns how many more attempts of {@code priority} may start. */
  int countFreeSlots(Priority priority, long nowNanos) {
    int slotCount = overallLimit.countFreeSlots(nowNanos);
    return priority == Priority.FAILING
        ? Math.min(slotCount, failingLimit.countFreeSlots(nowNanos))
        : slotCount;
  }

  void acquireSlot(Priority priority) {
    addUsedSlots(priority, 1);
  }

  void releaseSlot(Priority priority) {
    addUsedSlots(priority, -1);
  }

  /** Returns whether {@code maxConcurrency} consecutive attempts of any priority have failed. */
  boolean isCircuitOpen() {
    return consecutiveFailureCount >= overallLimit.maxSlotCount;
  }

  boolean hasRecentFailure(long nowNanos) {
    return consecutiveFailureCount > 0 && nowNanos - lastFailureNanos < MAX_FAILURE_AGE_NANOS;
  }

  /** Returns whether new calls, too, are limited to probes. */
  boolean isProbing() {
    return overallLimit.isProbing;
  }

  void onAnswer() {
    consecutiveFailureCount = 0;
    overallLimit.addSlots(overallLimit.maxSlotCount);
    failingLimit.addSlots(1);
  }

  void onFailure(Priority priority, long nowNanos) {
    consecutiveFailureCount++;
    lastFailureNanos = nowNanos;
    (priority == Priority.FAILING && !isProbing() ? failingLimit : overallLimit)
        .removeSlot(nowNanos);
  }

  private void addUsedSlots(Priority priority, int count) {
    overallLimit.usedSlotCount += count;
    if (priority == Priority.FAILING) {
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

    int countFreeSlots(long nowNanos) {
      return isProbing && nowNanos - nextProbeNanos < 0
          ? 0
          : Math.max(0, slotCount - usedSlotCount);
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
