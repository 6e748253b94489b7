package dev.dockslip.engine.replication;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Measures the queueing delay and the throughput of one outbound connection from its pongs. */
final class LinkMeter {
  private static final long RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The link to a silent peer stays established for longer than a hold takes to start. */
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** A link is narrow if it is saturated below this fraction of what others have carried. */
  private static final double MAX_NARROW_FRACTION = 0.75;

  /** The bytes that had been sent, or delivered, at a time. */
  private record Position(long nanos, long byteCount) {
    double computeRateSince(Position earlier) {
      return (byteCount - earlier.byteCount) * 1e9 / Math.max(1, nanos - earlier.nanos);
    }
  }

  final long startNanos;
  final DelayWindow delays;
  final LinkProbe probe;

  /** The peer's latest report. */
  SpeedReport report = SpeedReport.IDLE;

  private final ArrayDeque<Position> unansweredPings = new ArrayDeque<>();
  private long reportNanos;
  private long sentBytes;
  private long lastBacklogPongNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private Position lastUndelayed;
  private Position rateIntervalStart;
  private double undelayedBytesPerSecond;

  /** The throughput since {@link #lastUndelayed}. It is infinite until a later ping has arrived. */
  private double saturatedBytesPerSecond = Double.POSITIVE_INFINITY;

  LinkMeter(long nowNanos) {
    startNanos = nowNanos;
    reportNanos = nowNanos;
    lastBacklogPongNanos = nowNanos - InboundProgress.MAX_BACKLOG_SILENCE_NANOS;
    delays = new DelayWindow(nowNanos);
    probe = new LinkProbe(nowNanos);
    lastUndelayed = new Position(nowNanos, 0);
    rateIntervalStart = lastUndelayed;
  }

  void addSentBytes(int byteCount) {
    sentBytes += byteCount;
  }

  /** Records a ping that follows the sent bytes and {@code precedingBytes} of its own frame. */
  void addPing(long timestamp, int precedingBytes) {
    unansweredPings.add(new Position(timestamp, sentBytes + precedingBytes));
  }

  /** A pong that repeats a timestamp shows a delay, but not how many bytes have arrived. */
  void addPong(PeerMessage.Pong pong, long nowNanos) {
    report = pong.report();
    reportNanos = nowNanos;
    long roundTripNanos = nowNanos - pong.timestamp();
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    long delayNanos = roundTripNanos - minRoundTripNanos;
    delays.addSample(delayNanos, nowNanos);
    probe.addPong(pong.timestamp(), delayNanos, nowNanos);
    if (delayNanos >= SlowNodeDetector.MIN_DELAY_NANOS) {
      lastBacklogPongNanos = nowNanos;
    }
    while (!unansweredPings.isEmpty()
        && unansweredPings.element().nanos() - pong.timestamp() <= 0) {
      addDelivery(new Position(nowNanos, unansweredPings.remove().byteCount()), delayNanos);
    }
  }

  boolean hasRecentReport(long nowNanos) {
    return nowNanos - reportNanos < MAX_REPORT_AGE_NANOS;
  }

  /** Returns whether the peer has recently confirmed the arrival of bytes that were queued. */
  boolean isDeliveringBacklog(long nowNanos) {
    return nowNanos - lastBacklogPongNanos < InboundProgress.MAX_BACKLOG_SILENCE_NANOS;
  }

  /** Returns the throughput of the latest second that has ended without a delay. */
  double getUndelayedBytesPerSecond() {
    return undelayedBytesPerSecond;
  }

  /**
   * Returns the lasting delay if this link carries less than one of {@code provenBytesPerSecond},
   * and otherwise 0: a large transfer would then be as slow on any other link.
   */
  long getNarrowDelayNanos(double provenBytesPerSecond, long nowNanos) {
    return saturatedBytesPerSecond < MAX_NARROW_FRACTION * provenBytesPerSecond
        ? delays.getLastingNanos(nowNanos)
        : 0;
  }

  private void addDelivery(Position delivered, long delayNanos) {
    if (delayNanos >= SlowNodeDetector.MIN_DELAY_NANOS) {
      saturatedBytesPerSecond = delivered.computeRateSince(lastUndelayed);
      return;
    }
    lastUndelayed = delivered;
    saturatedBytesPerSecond = Double.POSITIVE_INFINITY;
    if (delivered.nanos() - rateIntervalStart.nanos() >= RATE_INTERVAL_NANOS) {
      undelayedBytesPerSecond = delivered.computeRateSince(rateIntervalStart);
      rateIntervalStart = delivered;
    }
  }
}
