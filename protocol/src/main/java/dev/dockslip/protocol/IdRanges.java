package dev.dockslip.protocol;

/** The ranges of invocation ids, epochs and emit sequences that a recovery or a restore starts. */
public final class IdRanges {
  /**
   * More than a partition uses. A recovery id is a time in seconds of 31 bits, so ids stay below
   * 2^53, which JavaScript represents exactly.
   */
  static final long IDS_PER_SECOND = 1L << 21;

  private IdRanges() {}

  /** Returns a number above all ids from before the recovery with {@code recoveryId}. */
  public static long getRangeStart(int recoveryId) {
    return recoveryId * IDS_PER_SECOND;
  }
}
