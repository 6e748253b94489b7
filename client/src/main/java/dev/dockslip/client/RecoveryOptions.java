package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import java.time.InstantSource;
import java.util.Set;

/**
 * The operator's decisions for {@link ClusterAdmin#recover}.
 *
 * @param lostNodeIds the members that need not respond. One that does is polled like any other
 * @param sourceNodeId a node whose diverged copies replace the running history, or 0
 * @param ignoresArchive whether to continue if the archive is newer than every copy, or unreachable
 * @param acceptsEmptyPartitions whether a split's child whose copies all predate the split may
 *     continue without its keys
 * @param clock confirms the clock of a sole survivor, and dates the new id ranges
 */
public record RecoveryOptions(
    Set<Integer> lostNodeIds,
    int sourceNodeId,
    boolean ignoresArchive,
    boolean acceptsEmptyPartitions,
    InstantSource clock) {
  public RecoveryOptions {
    lostNodeIds = Set.copyOf(lostNodeIds);
    if (sourceNodeId < 0 || lostNodeIds.stream().anyMatch(id -> id < 1)) {
      throw new IllegalArgumentException(
          "node ids must be positive, but lostNodeIds is %s and sourceNodeId is %d"
              .formatted(lostNodeIds, sourceNodeId));
    }
  }

  Request.Recover createRequest(long planId) {
    return new Request.Recover(
        lostNodeIds.stream().sorted().toList(),
        sourceNodeId,
        ignoresArchive,
        acceptsEmptyPartitions,
        clock.millis(),
        planId);
  }
}
