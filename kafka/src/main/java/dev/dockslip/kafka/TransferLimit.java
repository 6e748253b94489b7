package dev.dockslip.kafka;

import java.time.Duration;

/**
 * How many bytes one transfer to or from Kafka may have, so that it ends within Kafka's timeout on
 * a slow link. There is no limit until a transfer fails. See journal/slow-kafka-links.md.
 */
final class TransferLimit {
  /** The divisor of a failed transfer's size, and of the timeout for the target duration. */
  private static final int SAFETY_FACTOR = 4;

  private final Duration timeout;
  private long maxByteCount = Long.MAX_VALUE;

  TransferLimit(Duration timeout) {
    this.timeout = timeout;
  }

  long getMaxByteCount() {
    return maxByteCount;
  }

  void recordFailure(long byteCount) {
    maxByteCount = Math.min(maxByteCount, byteCount / SAFETY_FACTOR);
  }

  /** Never lowers the limit, since the duration of a small transfer is mostly latency. */
  void recordSuccess(long byteCount, Duration duration) {
    double bytesPerNanosecond = (double) byteCount / Math.max(1, duration.toNanos());
    maxByteCount =
        Math.max(maxByteCount, (long) (bytesPerNanosecond * timeout.toNanos() / SAFETY_FACTOR));
  }
}
