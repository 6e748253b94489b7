package dev.dockslip.engine.replication;

import dev.dockslip.raft.Health;

/**
 * The state of one partition's replica on one node.
 *
 * @param leaderId the node id of the known leader, or 0
 */
public record PartitionStatus(
    int partition,
    long term,
    int leaderId,
    Health health,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long checkpointIndex) {}
