package dev.dockslip.engine.replication;

import java.util.concurrent.TimeUnit;

/**
 * How far a node has read the messages of a replication peer, which arrive in order.
 *
 * @param pingCount grows by one for each 100 ms of the peer's messages
 * @param delayNanos about how long ago the peer sent the messages that arrive now
 * @param isReceivingBacklog whether bytes have recently arrived while pings were queued behind them
 */
public record InboundProgress(long pingCount, long delayNanos, boolean isReceivingBacklog) {
  /** A link on which no queued byte has arrived for this long is idle or has failed. */
  static final long MAX_BACKLOG_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
}
