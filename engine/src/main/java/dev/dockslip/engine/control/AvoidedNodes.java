package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.Set;

/**
 * The nodes that a move should not copy a replica to.
 *
 * @param lowDiskIds the nodes that receive no replica
 * @param slowIds the nodes that receive only a replica of a dead or draining node that no other
 *     node can take
 * @param starvedIds the nodes that receive no replica for the sake of balance
 */
record AvoidedNodes(Set<Integer> lowDiskIds, Set<Integer> slowIds, Set<Integer> starvedIds) {
  static final AvoidedNodes NONE = new AvoidedNodes(Set.of(), Set.of(), Set.of());

  boolean contains(int nodeId) {
    return lowDiskIds.contains(nodeId) || slowIds.contains(nodeId);
  }

  /**
   * Returns whether a repair or drain of {@code group} should leave the receiver {@code nodeId}.
   */
  boolean blocksRepair(Placement placement, Placement.Partition group, int nodeId) {
    return ReplicaPlanner.blocksRepair(placement, group, nodeId, lowDiskIds)
        || (SlowReceivers.canAbandonReceiver(group)
            && ReplicaPlanner.blocksRepair(placement, group, nodeId, slowIds));
  }
}
