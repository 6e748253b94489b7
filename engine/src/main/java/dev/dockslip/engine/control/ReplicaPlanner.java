package dev.dockslip.engine.control;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replicas move. In order of priority, it
 *
 * <ol>
 *   <li>replaces replicas on nodes that are dead or draining;
 *   <li>spreads each group over the zones;
 *   <li>keeps each node's replica count within a tolerance of the average;
 *   <li>gives each node few replication peers, which keeps the batches between them large;
 *   <li>leaves hot partitions where they are, because their logs are the longest.
 * </ol>
 *
 * <p>The placement that results from a plan needs no further moves.
 */
final class ReplicaPlanner {
  private record CandidateMove(
      int group, int sourceId, boolean needsNewPeers, int sourceReplicaCount, boolean isHot) {}

  private static final Comparator<CandidateMove> MOVE_ORDER =
      Comparator.comparing(CandidateMove::needsNewPeers)
          .thenComparingInt(candidate -> -candidate.sourceReplicaCount())
          .thenComparing(CandidateMove::isHot);

  private final Placement placement;
  private final List<Placement.Partition> hotPartitions;
  private final AvoidedNodes avoidedNodes;
  private final ReceiverCapacity capacity;
  private final ReplicaLayout layout;

  /** The eligible nodes, in order of id. */
  private final Map<Integer, String> zonesByNodeId = new LinkedHashMap<>();

  private final Set<Integer> underloadedIds = new HashSet<>();
  private final Set<Integer> changedGroups = new LinkedHashSet<>();
  private final int zoneCount;
  private final ReplicaBounds bounds;

  private ReplicaPlanner(
      Placement placement,
      AvoidedNodes avoidedNodes,
      ReceiverCapacity capacity,
      List<Placement.Partition> hotPartitions) {
    this.capacity = capacity;
    this.avoidedNodes = avoidedNodes;
    this.hotPartitions = hotPartitions;
    this.placement = placement;
    layout = new ReplicaLayout(placement);
    placement.members().stream()
        .filter(Placement.Member::isEligible)
        .forEach(member -> zonesByNodeId.put(member.id(), member.zone()));
    zoneCount = Math.max(1, Set.copyOf(zonesByNodeId.values()).size());
    bounds = ReplicaBounds.computeBounds(placement);
  }

  /**
   * Returns the new target of each group that should move, the most urgent first. All moves stay
   * within {@code capacity}.
   */
  static Map<Integer, List<Integer>> planMoves(
      Placement placement,
      AvoidedNodes avoidedNodes,
      ReceiverCapacity capacity,
      List<Placement.Partition> hotPartitions,
      boolean isBalancing) {
    ReplicaPlanner planner = new ReplicaPlanner(placement, avoidedNodes, capacity, hotPartitions);
    planner.repairGroup(Placement.CONTROL_GROUP_ID, isBalancing);
    placement.partitions().forEach(partition -> planner.repairGroup(partition.id(), isBalancing));
    if (isBalancing) {
      planner.balanceReplicas();
    }
    Map<Integer, List<Integer>> moves = new LinkedHashMap<>();
    for (int group : planner.changedGroups) {
      List<Integer> target = planner.layout.getTarget(group);
      if (!placement.getGroup(group).getTarget().containsAll(target)) {
        moves.put(group, List.copyOf(target));
      }
    }
    return moves;
  }

  /**
   * Returns whether a repair or drain of {@code group} waits for disk space on {@code nodeId}. A
   * move that only balances keeps waiting: the node would get it again once it has deleted its
   * copy.
   */
  static boolean blocksRepair(
      Placement placement, Placement.Partition group, int nodeId, Set<Integer> lowDiskIds) {
    return lowDiskIds.contains(nodeId)
        && group.joining().contains(nodeId)
        && needsRepair(placement, group);
  }

  /** Returns whether a replica of {@code group} is on a node that is dead or draining. */
  static boolean needsRepair(Placement placement, Placement.Partition group) {
    return group.replicas().stream()
        .anyMatch(id -> !requireNonNull(placement.findMember(id)).isEligible());
  }

  private void repairGroup(int group, boolean isSpreading) {
    List<Integer> sourceIds = new ArrayList<>(layout.getTarget(group));
    sourceIds.sort(
        Comparator.<Integer, Boolean>comparing(zonesByNodeId::containsKey)
            .thenComparing(nodeId -> !isDead(nodeId)));
    for (int sourceId : sourceIds) {
      boolean isEligible =
          zonesByNodeId.containsKey(sourceId)
              && !avoidedNodes.blocksRepair(placement, placement.getGroup(group), sourceId);
      if (!isEligible || (isSpreading && !fitsZone(group, sourceId, sourceId))) {
        zonesByNodeId.keySet().stream()
            .filter(
                nodeId ->
                    !layout.getTarget(group).contains(nodeId)
                        && !avoidedNodes.lowDiskIds().contains(nodeId))
            .filter(
                nodeId -> !avoidedNodes.contains(nodeId) || !zonesByNodeId.containsKey(sourceId))
            .filter(nodeId -> !isEligible || fitsZone(group, sourceId, nodeId))
            .filter(nodeId -> capacity.canReceive(placement.getGroup(group), nodeId))
            .min(
                Comparator.<Integer, Boolean>comparing(avoidedNodes::contains)
                    .thenComparing(nodeId -> !fitsZone(group, sourceId, nodeId))
                    .thenComparingInt(
                        nodeId -> Math.max(layout.getReplicaCount(nodeId) + 1, bounds.maxCount()))
                    .thenComparingInt(nodeId -> layout.countNewPeers(group, sourceId, nodeId))
                    .thenComparingInt(layout::getReplicaCount))
            .or(() -> isDead(sourceId) ? findLeavingReplica(group) : Optional.empty())
            .ifPresent(receiverId -> moveReplica(group, sourceId, receiverId));
      }
    }
  }

  /**
   * Returns a live replica that a running move would remove. Without a spare node it has to stay in
   * place of a dead one, because a move with a dead target never ends.
   */
  private Optional<Integer> findLeavingReplica(int group) {
    return placement.getGroup(group).leaving().stream()
        .filter(nodeId -> !isDead(nodeId) && !layout.getTarget(group).contains(nodeId))
        .findFirst();
  }

  private boolean isDead(int nodeId) {
    return requireNonNull(placement.findMember(nodeId)).dead();
  }

  private void balanceReplicas() {
    zonesByNodeId.keySet().stream()
        .filter(nodeId -> layout.getReplicaCount(nodeId) < bounds.minCount())
        .forEach(underloadedIds::add);
    Set<Integer> receiverIds = new LinkedHashSet<>(zonesByNodeId.keySet());
    while (!receiverIds.isEmpty()) {
      int receiverId =
          Collections.min(receiverIds, Comparator.comparingInt(layout::getReplicaCount));
      CandidateMove candidate = findCandidateMove(receiverId);
      if (candidate == null) {
        receiverIds.remove(receiverId);
      } else {
        moveReplica(candidate.group(), candidate.sourceId(), receiverId);
        completeCopyset(candidate.group(), receiverId);
      }
    }
  }

  private @Nullable CandidateMove findCandidateMove(int receiverId) {
    if (zonesByNodeId.keySet().stream()
        .noneMatch(sourceId -> improvesBalance(sourceId, receiverId))) {
      return null;
    }
    CandidateMove best = null;
    for (Placement.Partition partition : placement.partitions()) {
      int group = partition.id();
      for (int sourceId : layout.getTarget(group)) {
        if (canMove(group, sourceId, receiverId)) {
          CandidateMove candidate =
              new CandidateMove(
                  group,
                  sourceId,
                  layout.countNewPeers(group, sourceId, receiverId) > 0,
                  layout.getReplicaCount(sourceId),
                  hotPartitions.contains(partition));
          best = best == null || MOVE_ORDER.compare(candidate, best) < 0 ? candidate : best;
        }
      }
    }
    return best;
  }

  /**
   * Moves the group's other replicas to underloaded peers of {@code receiverId}, or to empty nodes.
   * Nodes that are added together thereby form copysets of their own.
   */
  private void completeCopyset(int group, int receiverId) {
    for (int sourceId : List.copyOf(layout.getTarget(group))) {
      zonesByNodeId.keySet().stream()
          .filter(nodeId -> underloadedIds.contains(nodeId) && !underloadedIds.contains(sourceId))
          .filter(
              nodeId -> layout.arePeers(receiverId, nodeId) || layout.getReplicaCount(nodeId) == 0)
          .filter(nodeId -> canMove(group, sourceId, nodeId))
          .min(Comparator.comparingInt(nodeId -> layout.countNewPeers(group, sourceId, nodeId)))
          .ifPresent(nodeId -> moveReplica(group, sourceId, nodeId));
    }
  }

  private boolean canMove(int group, int sourceId, int receiverId) {
    return improvesBalance(sourceId, receiverId)
        && !avoidedNodes.contains(receiverId)
        && !avoidedNodes.starvedIds().contains(receiverId)
        && !layout.getTarget(group).contains(receiverId)
        && fitsZone(group, sourceId, receiverId)
        && capacity.canReceive(placement.getGroup(group), receiverId);
  }

  private boolean improvesBalance(int sourceId, int receiverId) {
    int sourceCount = layout.getReplicaCount(sourceId);
    int receiverCount = layout.getReplicaCount(receiverId);
    return sourceCount - receiverCount > 1
        && (sourceCount > bounds.maxCount()
            || (underloadedIds.contains(receiverId)
                && receiverCount < bounds.averageCount()
                && sourceCount > bounds.minCount()));
  }

  /**
   * Returns whether the zone of {@code receiverId} has room for the replica of {@code sourceId}.
   */
  private boolean fitsZone(int group, int sourceId, int receiverId) {
    List<Integer> target = layout.getTarget(group);
    String zone = requireNonNull(zonesByNodeId.get(receiverId));
    int count = 0;
    for (int nodeId : target) {
      count += nodeId != sourceId && zone.equals(zonesByNodeId.get(nodeId)) ? 1 : 0;
    }
    return count < Math.ceilDiv(target.size(), zoneCount);
  }

  private void moveReplica(int group, int sourceId, int receiverId) {
    layout.replaceReplica(group, sourceId, receiverId);
    capacity.reserveSpace(placement.getGroup(group), receiverId);
    changedGroups.add(group);
  }
}
