package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.workload.Workload;
import java.math.BigInteger;

/**
 * Tells which shipment is live in each slot. A slot is a rank of the key distribution, and starts
 * with the shipment of the same number. Each turnover replaces one slot's shipment with a new one.
 * Turnovers visit the slots, except those of the hubs, in a fixed cycle that is independent of
 * rank.
 */
final class Turnover {
  /** A prime above any slot count, so that multiplication by it permutes the slots. */
  private static final long STRIDE = 2_654_435_761L;

  private final int slotCount;
  private final int nonHubCount;
  private final int cycleLength;
  private final long inverseStride;

  Turnover(int slotCount, int maxCycleLength) {
    this.slotCount = slotCount;
    nonHubCount = slotCount - Workload.HUB_KEY_COUNT;
    cycleLength = Math.min(nonHubCount, maxCycleLength);
    inverseStride =
        BigInteger.valueOf(STRIDE).modInverse(BigInteger.valueOf(nonHubCount)).longValue();
  }

  /** Returns the slot whose shipment the turnover with {@code turnoverIndex} replaces. */
  int getSlot(int turnoverIndex) {
    return Workload.HUB_KEY_COUNT + (int) (turnoverIndex % cycleLength * STRIDE % nonHubCount);
  }

  /** Returns the number of the shipment in {@code slot} after {@code turnoverCount} turnovers. */
  int getShipmentNumber(int slot, int turnoverCount) {
    if (slot < Workload.HUB_KEY_COUNT) {
      return slot;
    }
    int cycleIndex = (int) ((slot - Workload.HUB_KEY_COUNT) * inverseStride % nonHubCount);
    if (cycleIndex >= Math.min(cycleLength, turnoverCount)) {
      return slot;
    }
    return slotCount + cycleIndex + (turnoverCount - 1 - cycleIndex) / cycleLength * cycleLength;
  }
}
