package dev.dockslip.engine.replication;

import java.util.concurrent.TimeUnit;

/**
 * Bounds how long a leader's heartbeats may be queued before this node tries to replace it. The
 * bound doubles whenever the next leader exceeds it too, so that every transfer finishes.
 */
final class QueueingLimit {
  private static final long MIN_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RESET_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long DEGRADED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long limitNanos = MIN_LIMIT_NANOS;
  private long lastLongDelayNanos;
  private int lastExceedingPeerId;

  /** Records a delay of {@code peerId}, and returns whether it is within the limit. */
  boolean checkDelay(int peerId, long queueingNanos, long nowNanos) {
    if (queueingNanos <= MIN_LIMIT_NANOS) {
      return true;
    }
    if (nowNanos - lastLongDelayNanos > RESET_DELAY_NANOS) {
      limitNanos = MIN_LIMIT_NANOS;
      lastExceedingPeerId = 0;
    }
    lastLongDelayNanos = nowNanos;
    if (queueingNanos > limitNanos && peerId != lastExceedingPeerId) {
      limitNanos *= lastExceedingPeerId == 0 ? 1 : 2;
      lastExceedingPeerId = peerId;
    }
    return queueingNanos <= limitNanos;
  }

  /** Returns whether {@code peerId} was the last to exceed the limit, and has done so recently. */
  boolean isDegraded(int peerId, long nowNanos) {
    return peerId == lastExceedingPeerId && nowNanos - lastLongDelayNanos < DEGRADED_NANOS;
  }
}
