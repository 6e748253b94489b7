package dev.dockslip.kafka;

/**
 * Identifies all records of a topic partition from {@code startOffset} up to, but excluding, {@code
 * endOffset}.
 */
record LogDigest(long startOffset, long endOffset, long hash) {
  /** Any odd number makes each step invertible, so no later record can cancel a difference. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  static LogDigest createEmpty(long offset) {
    return new LogDigest(offset, offset, 0);
  }

  /** Also covers the offsets below {@code offset}, which hold no further record. */
  LogDigest extendTo(long offset) {
    return offset > endOffset ? new LogDigest(startOffset, offset, hash) : this;
  }

  /** Returns this digest if it already covers the offset of {@code record}. */
  LogDigest withRecord(RecordChecksum record) {
    long offset = record.offset();
    if (offset < endOffset) {
      return this;
    }
    return new LogDigest(
        startOffset, offset + 1, (hash * MULTIPLIER + offset) * MULTIPLIER + record.checksum());
  }
}
