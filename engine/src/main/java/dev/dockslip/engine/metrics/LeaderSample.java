package dev.dockslip.engine.metrics;

import dev.dockslip.protocol.message.Response;

/**
 * The recent state of a partition that this node leads.
 *
 * @param queuedInputBytes the requests that wait for admission
 */
public record LeaderSample(
    int partition, long queuedInputBytes, long pausedKeyCount, Response.PartitionStatus status) {}
