package dev.dockslip.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Identifies all records of a topic partition from {@code startOffset} up to, but excluding, {@code
 * endOffset}.
 */
record LogDigest(long startOffset, long endOffset, long hash) {
  static final LogDigest EMPTY = new LogDigest(0, 0, 0);

  /** Any odd number makes each step invertible, so no later record can cancel a difference. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  boolean isEmpty() {
    return startOffset == endOffset;
  }

  /** Returns this digest if it already covers the offset of {@code record}. */
  LogDigest withRecord(ConsumerRecord<byte[], byte[]> record) {
    long offset = record.offset();
    if (offset < endOffset) {
      return this;
    }
    return new LogDigest(
        isEmpty() ? offset : startOffset,
        offset + 1,
        (hash * MULTIPLIER + offset) * MULTIPLIER + RecordChecksum.compute(record).checksum());
  }
}
