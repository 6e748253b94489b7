package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;

/**
 * Keeps a placement from deleting or overwriting a local replica whose entries the placement's
 * history may lack. That takes a recovery from replicas that did not know this one.
 */
final class HistoryGuard {
  private final int nodeId;
  private final LogStore logStore;
  private final NodeMetadata metadata;

  HistoryGuard(int nodeId, LogStore logStore, NodeMetadata metadata) {
    this.nodeId = nodeId;
    this.logStore = logStore;
    this.metadata = metadata;
  }

  /**
   * Returns the placement that follows {@code current}, given one whose version is not lower. The
   * node has not stored it yet, so a restart meets the same check.
   *
   * @throws IllegalStateException if it would discard a replica that may hold the newest entries
   */
  Placement reconcilePlacement(Placement current, Placement offered) {
    Placement next =
        PlacementMerger.mergePlacements(
            current, offered, group -> addLoggedRecovery(group, offered));
    for (Placement.Partition group : current.listGroups(nodeId)) {
      // The merge has kept the control group's state.
      Placement.Partition assignment = next.findPartitionById(group.id());
      if (assignment != null
          && logStore.getLog(group.id()).getLastIndex() > 0
          && (hasMissedRecovery(group, assignment)
              || (!assignment.replicas().contains(nodeId)
                  && !PlacementMerger.isSuccessor(addLoggedRecovery(group, next), assignment)))) {
        throw new IllegalStateException(
            "partition %d was recovered without node %d and continues on nodes %s, which may lack events that node %d holds; its data is unchanged. Give it an empty data directory to discard them, or see 'Two histories' in docs/cluster.md"
                .formatted(group.id(), nodeId, assignment.replicas(), nodeId));
      }
    }
    return next;
  }

  /** Returns {@code group} with a recovery that its local log has, and that no placement lists. */
  private Placement.Partition addLoggedRecovery(Placement.Partition group, Placement other) {
    if (!group.replicas().contains(nodeId)) {
      return group;
    }
    int recoveryId = getLoggedRecoveryId(group.id());
    return other.getGroup(group.id()).recoveries().stream()
            .anyMatch(
                recovery ->
                    recovery.id() == recoveryId && recovery.generation() == group.generation())
        ? group
        : group.withRecovery(recoveryId);
  }

  /**
   * Returns whether a recovery started from replicas that predate the local one, or did not poll it
   * although it was intact and no copy. A poll raises the term.
   */
  private boolean hasMissedRecovery(Placement.Partition group, Placement.Partition assignment) {
    HardState state = metadata.getHardState(group.id());
    return assignment.recoveries().stream()
        .filter(recovery -> !group.recoveries().contains(recovery))
        .filter(recovery -> recovery.id() > getLoggedRecoveryId(group.id()))
        .anyMatch(
            recovery ->
                recovery.generation() < group.generation()
                    || (recovery.generation() == group.generation()
                        && !state.recovering()
                        && state.restoreId() == 0
                        && Terms.getRecoveryId(state.term()) < recovery.id()));
  }

  private int getLoggedRecoveryId(int group) {
    PartitionLog log = logStore.getLog(group);
    return Terms.getRecoveryId(log.getTerm(log.getLastIndex()));
  }
}
