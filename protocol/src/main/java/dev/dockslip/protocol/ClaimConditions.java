package dev.dockslip.protocol;

/**
 * The values on which a conditional claim depends. A subscription that a consumer holds on a
 * partition has that claim's epoch, and one that nobody has claimed has 0.
 */
public final class ClaimConditions {
  private ClaimConditions() {}

  /**
   * Returns the condition of a subscription that a partition lacks. It is no claim's epoch, and
   * changes with the output's {@code lastEpoch}, so that it does not recur after a deletion.
   */
  public static long forAbsentSubscription(long lastEpoch) {
    return lastEpoch == 0 ? 0 : Long.MAX_VALUE - lastEpoch;
  }

  /** If not, the subscription may be absent, and a claim with {@code condition} fences nobody. */
  public static boolean isClaimed(long condition) {
    return condition > 0 && condition < Long.MAX_VALUE / 2;
  }
}
