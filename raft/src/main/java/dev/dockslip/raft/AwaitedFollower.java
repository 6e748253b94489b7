package dev.dockslip.raft;

/**
 * A follower that has to stay in sync before a handover or a move can proceed.
 *
 * @param isLagging whether it responds in time, but is behind
 */
public record AwaitedFollower(int nodeId, boolean isLagging) {}
