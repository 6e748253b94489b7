package dev.dockslip.engine.replication;

import java.util.Arrays;

/** Estimates from the pings in both directions how late one peer's messages are. */
final class PeerDelay {
  /** The round trip is the minimum of this many samples, so that a pause does not raise it. */
  private static final int SAMPLE_COUNT = 8;

  /** A delay that grows by less than one part in this many may be clock drift. */
  private static final long DRIFT_DIVISOR = 10;

  private final long[] roundTripSamples = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long lastPongTimestamp;
  private long measuredRoundTripNanos;
  private long reportedRoundTripNanos;

  private long lastPingTimestamp;
  private long lastPingArrivalNanos;
  private long lastPingQueueingNanos;

  /** A pong that repeats a timestamp only shows progress, and is no sample. */
  void addPong(long timestamp, long nowNanos) {
    if (timestamp != lastPongTimestamp) {
      lastPongTimestamp = timestamp;
      sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
      roundTripSamples[sampleIndex] = nowNanos - timestamp;
      measuredRoundTripNanos = Arrays.stream(roundTripSamples).min().orElseThrow();
    }
  }

  /**
   * Records a ping of the peer.
   *
   * @param roundTripNanos what the peer has measured, which includes the queue on its side
   * @param isFirst whether this is the first ping of its connection
   */
  void addPing(long timestamp, long roundTripNanos, boolean isFirst, long nowNanos) {
    reportedRoundTripNanos = roundTripNanos;
    lastPingQueueingNanos =
        isFirst ? 0 : Math.max(0, getQueueingNanos(nowNanos) - (timestamp - lastPingTimestamp));
    lastPingTimestamp = timestamp;
    lastPingArrivalNanos = nowNanos;
  }

  void clearRoundTrip() {
    Arrays.fill(roundTripSamples, 0);
    measuredRoundTripNanos = 0;
    reportedRoundTripNanos = 0;
  }

  long getMeasuredRoundTripNanos() {
    return measuredRoundTripNanos;
  }

  long getRoundTripNanos() {
    return Math.max(measuredRoundTripNanos, reportedRoundTripNanos);
  }

  /** Returns about how long the peer's next ping has been queued. Requires an earlier ping. */
  long getQueueingNanos(long nowNanos) {
    long elapsedNanos = nowNanos - lastPingArrivalNanos;
    return lastPingQueueingNanos + elapsedNanos - elapsedNanos / DRIFT_DIVISOR;
  }
}
