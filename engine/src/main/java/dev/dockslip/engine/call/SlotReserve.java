package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.EnumMap;
import java.util.Map;

/**
 * Keeps a quarter of a service's slots from restricted attempts, which are those that are likely to
 * time out. An attempt cannot be preempted, so new calls would otherwise wait for their timeouts.
 */
final class SlotReserve {
  private final int maxRestrictedCount;

  /** The slots that each priority may use although new calls need them. */
  private final int minSlotCount;

  private final Map<Priority, Integer> usedCountsByPriority = new EnumMap<>(Priority.class);
  private int usedCount;
  private int restrictedCount;

  SlotReserve(ServicePolicy policy) {
    int slotCount = policy.maxConcurrency();
    maxRestrictedCount = Math.max(1, slotCount - Math.ceilDiv(slotCount, 4));
    minSlotCount = Math.ceilDiv(slotCount, 16);
  }

  boolean allowsRestrictedAttempt() {
    return restrictedCount < maxRestrictedCount;
  }

  /** Returns whether {@code priority} is below its minimum, or would leave the reserve unused. */
  boolean hasSpareSlot(Priority priority, int precedingCount) {
    return usedCountsByPriority.getOrDefault(priority, 0) < minSlotCount
        || usedCount + precedingCount < maxRestrictedCount;
  }

  /** Counts the start of {@code attempt} if {@code count} is 1, and its end if it is -1. */
  void countAttempt(Attempt attempt, int count) {
    usedCountsByPriority.merge(attempt.priority, count, Integer::sum);
    usedCount += count;
    restrictedCount += attempt.isRestricted ? count : 0;
  }
}
