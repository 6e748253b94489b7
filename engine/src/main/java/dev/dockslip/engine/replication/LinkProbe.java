package dev.dockslip.engine.replication;

import java.util.concurrent.TimeUnit;

/**
 * Measures what an outbound link can carry, with bursts of padding that double until one queues. A
 * peer with a backlog thereby learns whether its links alone are narrow. See
 * journal/bugs/LEASE-F3-degraded-leader.md.
 */
final class LinkProbe {
  private static final int MIN_BURST_BYTES = 8 << 10;
  private static final int MAX_BURST_BYTES = 2 << 20;

  /** A shorter delay is not measured reliably. */
  private static final long MIN_BURST_NANOS = SlowNodeDetector.MIN_DELAY_NANOS / 2;

  /** A leader divides its interface among its followers, and a burst can exceed a shaped rate. */
  private static final int SAFETY_DIVISOR = 4;

  /** The time for which a result counts, and no other probe starts. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long expiryNanos;
  private double bytesPerSecond;

  /** The size of the next or the unanswered burst, or 0 while no probe runs. */
  private int burstBytes;

  private boolean isBurstSent;
  private long burstNanos;

  LinkProbe(long nowNanos) {
    expiryNanos = nowNanos;
  }

  void startIfDue(long nowNanos) {
    if (burstBytes == 0 && nowNanos - expiryNanos >= 0) {
      burstBytes = MIN_BURST_BYTES;
      bytesPerSecond = 0;
    }
  }

  /** Returns the padding that must precede a ping of {@code nowNanos}, or 0. */
  int takeBurstBytes(long nowNanos) {
    if (burstBytes == 0 || isBurstSent) {
      return 0;
    }
    isBurstSent = true;
    burstNanos = nowNanos;
    return burstBytes;
  }

  void addPong(long timestamp, long delayNanos, long nowNanos) {
    if (!isBurstSent || timestamp - burstNanos < 0) {
      return;
    }
    isBurstSent = false;
    bytesPerSecond =
        Math.max(bytesPerSecond, burstBytes * 1e9 / Math.max(delayNanos, MIN_BURST_NANOS));
    expiryNanos = nowNanos + VALIDITY_NANOS;
    burstBytes = delayNanos < MIN_BURST_NANOS && burstBytes < MAX_BURST_BYTES ? 2 * burstBytes : 0;
  }

  /** Returns a throughput that any equal link sustains, or 0 without a recent probe. */
  double getProvenBytesPerSecond(long nowNanos) {
    return expiryNanos - nowNanos > 0 ? bytesPerSecond / SAFETY_DIVISOR : 0;
  }
}
