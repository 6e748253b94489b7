package dev.dockslip.protocol;

/**
 * The values on which a conditional claim depends. A subscription that a consumer holds on a
 * partition has that claim's epoch, and one that nobody has claimed has 0 or a value for which
 * {@link #isCreated} holds.
 */
public final class ClaimConditions {
  /** Epochs are below this value, and the conditions of absent subscriptions far above it. */
  private static final long CREATED_BASE = Long.MAX_VALUE / 2;

  private ClaimConditions() {}

  /**
   * Returns the condition of a subscription that was created without a claim, when the output had
   * reached {@code lastEpoch}. It is stored as the cursor's epoch, which no consumer holds.
   */
  public static long forCreatedSubscription(long lastEpoch) {
    return CREATED_BASE + lastEpoch;
  }

  /** Returns whether {@code condition} is a result of {@link #forCreatedSubscription}. */
  public static boolean isCreated(long condition) {
    return condition >= CREATED_BASE && condition < CREATED_BASE + CREATED_BASE / 2;
  }

  /**
   * Returns the expected epoch of a request that creates the subscription without claiming it, if
   * it still has {@code condition}. That is never -1, and matches no condition of format 4.
   */
  public static long toCreationRequest(long condition) {
    return condition | Long.MIN_VALUE;
  }

  /**
   * Returns the condition of a subscription that a partition lacks. It is no claim's epoch, and
   * changes with the output's {@code lastEpoch}, so that it does not recur after a deletion.
   */
  public static long forAbsentSubscription(long lastEpoch) {
    return lastEpoch == 0 ? 0 : Long.MAX_VALUE - lastEpoch;
  }

  /** If not, the subscription may be absent, and a claim with {@code condition} fences nobody. */
  public static boolean isClaimed(long condition) {
    return condition > 0 && condition < CREATED_BASE;
  }
}
