package dev.dockslip.engine.input;

import java.util.concurrent.TimeUnit;

/**
 * Converts the monotonic clock of a connection's client to the node's. Each sample confines their
 * offset to an interval, and the tightest bounds prevail. The event loop adds the samples, and any
 * thread converts times.
 */
public final class ClientClock {
  /** The bounds widen by one part in this many of their age, because clocks drift. */
  private static final long DRIFT_DIVISOR = 1_000;

  /**
   * The error that a watermark may have. Without any, an input just after a due time could always
   * be from just before it, and no firing of a busy key would have complete inputs.
   */
  public static final long TOLERANCE_MILLIS = 50;

  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(TOLERANCE_MILLIS);

  /** The width of an interval that has no lower bound. */
  private static final long UNBOUNDED_NANOS = Long.MAX_VALUE / 4;

  static final ClientClock UNSAMPLED = new ClientClock();

  private volatile boolean hasSample;
  private volatile long minOffset;
  private volatile long maxOffset;
  private long sampleNanos;

  /** Records that the client's clock showed {@code clientNanos} before a time of the node. */
  public void addSample(long clientNanos, long endNanos) {
    addSample(endNanos - UNBOUNDED_NANOS, clientNanos, endNanos);
  }

  /** Records that the client's clock showed {@code clientNanos} between two times of the node. */
  public void addSample(long startNanos, long clientNanos, long endNanos) {
    long drift = (endNanos - sampleNanos) / DRIFT_DIVISOR;
    long newMinOffset = startNanos - clientNanos;
    long newMaxOffset = endNanos - clientNanos;
    // Disjoint intervals mean that one of the clocks has stood still.
    if (hasSample && minOffset - drift <= newMaxOffset && newMinOffset <= maxOffset + drift) {
      newMinOffset = Math.max(newMinOffset, minOffset - drift);
      newMaxOffset = Math.min(newMaxOffset, maxOffset + drift);
    }
    minOffset = newMinOffset;
    maxOffset = newMaxOffset;
    sampleNanos = endNanos;
    hasSample = true;
  }

  /**
   * Returns {@link #getLatestNanos} if the samples are precise, and otherwise a time that is at
   * most {@link #TOLERANCE_NANOS} too late.
   */
  public long getEarliestNanos(long clientNanos, long arrivalNanos) {
    long latestNanos = getLatestNanos(clientNanos, arrivalNanos);
    return hasSample
        ? Math.min(latestNanos, clientNanos + minOffset + TOLERANCE_NANOS)
        : latestNanos;
  }

  /** Returns an upper bound on the node's time at {@code clientNanos}, up to the arrival. */
  public long getLatestNanos(long clientNanos, long arrivalNanos) {
    return hasSample ? Math.min(clientNanos + maxOffset, arrivalNanos) : arrivalNanos;
  }
}
