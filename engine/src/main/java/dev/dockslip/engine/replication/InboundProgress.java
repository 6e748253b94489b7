package dev.dockslip.engine.replication;

/**
 * How far a node has read the messages of a replication peer, which arrive in order.
 *
 * @param pingCount grows by one for each 100 ms of the peer's messages
 * @param delayNanos about how long ago the peer sent the messages that arrive now
 */
public record InboundProgress(long pingCount, long delayNanos) {}
