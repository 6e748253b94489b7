package dev.dockslip.engine.replication;

import java.util.List;

/**
 * A Raft group, as its leader sees it.
 *
 * @param generation that of the group's latest membership
 * @param settled whether the group has committed the target of that generation
 * @param inSyncReplicas the voters that respond and keep up, including the leader
 * @param maxLagEntries the most committed entries that a follower lacks
 * @param logBytes the size of its retained entries, which a move copies
 */
public record GroupProgress(
    int group,
    long term,
    int generation,
    boolean settled,
    List<Integer> inSyncReplicas,
    long maxLagEntries,
    long logBytes) {}
