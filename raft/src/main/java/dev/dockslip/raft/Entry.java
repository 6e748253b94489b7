package dev.dockslip.raft;

import java.util.List;

/**
 * One entry of a Raft log. Indexes and terms start at 1.
 *
 * @param payload never modified after construction
 */
public record Entry(long index, long term, Type type, byte[] payload) {
  /** The approximate memory that an entry occupies besides its payload. */
  private static final int OVERHEAD_BYTES = 64;

  /** What the payload holds. The ordinal is stored, so new types go last. */
  public enum Type {
    /** Empty. A new leader's first entry. */
    NO_OP,
    /** A command of the replicated state machine. */
    COMMAND,
    /** The group's new membership. */
    MEMBERSHIP
  }

  /** Returns the memory that {@code entries} occupy, for flow control. */
  public static long sumSizes(List<Entry> entries) {
    long byteCount = 0;
    for (Entry entry : entries) {
      byteCount += OVERHEAD_BYTES + entry.payload.length;
    }
    return byteCount;
  }
}
