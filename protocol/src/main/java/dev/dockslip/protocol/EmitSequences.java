package dev.dockslip.protocol;

/**
 * Converts between an emit's <em>position</em> and its <em>sequence</em>. Rows and messages have
 * positions, which have no gaps, and which a recovery or a restore reuses. Users see sequences,
 * which start a new range there. The emit's history id holds the difference. See
 * journal/emit-sequences.md.
 *
 * <pre>
 * without a difference:  | 0 | random (62)                              | 1 |
 * with one:              | 0 | difference in ranges (31) | random (31)  | 0 |
 * </pre>
 */
public final class EmitSequences {
  private static final long RANDOM_MASK = 0xFFFF_FFFEL;

  private EmitSequences() {}

  /** Returns the sequence of the emit at {@code position} with {@code historyId}. */
  public static long toSequence(long position, long historyId) {
    return position + getOffset(historyId);
  }

  /** Undoes {@link #toSequence}. A position, as an earlier client has stored it, stays as it is. */
  public static long toPosition(long sequence, long historyId) {
    return sequence >= getOffset(historyId) ? sequence - getOffset(historyId) : sequence;
  }

  /**
   * Returns the id for the emits after {@code lastPosition}. Their sequences follow those of {@code
   * previousId}, and continue in the range of {@code recoveryId} unless that is 0.
   *
   * @param randomId positive and odd
   */
  public static long createHistoryId(
      long randomId, long previousId, long lastPosition, int recoveryId) {
    long rangeCount =
        Math.max(
            getRangeCount(previousId),
            recoveryId + Math.floorDiv(-lastPosition, IdRanges.IDS_PER_SECOND));
    return rangeCount == 0 ? randomId : rangeCount << Integer.SIZE | (randomId & RANDOM_MASK);
  }

  private static long getOffset(long historyId) {
    return getRangeCount(historyId) * IdRanges.IDS_PER_SECOND;
  }

  private static long getRangeCount(long historyId) {
    return (historyId & 1) == 0 && historyId > 0 ? historyId >>> Integer.SIZE : 0;
  }
}
