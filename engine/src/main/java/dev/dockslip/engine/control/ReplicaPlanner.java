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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replicas move. In order of priority, it
 *
 * <ol>
 *   <li>replaces replicas on nodes that are dead or draining;
 *   <li>spreads each group over the zones;
 *   <li>keeps each node's replica count within a tolerance of the average;
 *   <li>gives each node few replication peers, which keeps the batches between them large.
 * </ol>
 *
 * <p>A plan is a function of the placement, and the placement that results needs no further moves.
 */
final class ReplicaPlanner {
  /** The deviation from the average replica count that is accepted in exchange for fewer peers. */
  private static final double TOLERANCE = 0.25;

  private record Donation(int group, int donorId, boolean needsNewPeers, int donorReplicaCount) {}

  private static final Comparator<Donation> DONATION_ORDER =
      Comparator.comparing(Donation::needsNewPeers)
          .thenComparingInt(donation -> -donation.donorReplicaCount());

  private final Placement placement;
  private final ReplicaLayout layout;

  /** The eligible nodes, in order of id. */
  private final Map<Integer, String> zonesByNodeId = new LinkedHashMap<>();

  private final Set<Integer> underloadedIds = new HashSet<>();
  private final Set<Integer> changedGroups = new LinkedHashSet<>();
  private final int zoneCount;
  private final int minReplicaCount;
  private final int averageReplicaCount;
  private final int maxReplicaCount;

  private ReplicaPlanner(Placement placement) {
    this.placement = placement;
    layout = new ReplicaLayout(placement);
    placement.members().stream()
        .filter(Placement.Member::isEligible)
        .forEach(member -> zonesByNodeId.put(member.id(), member.zone()));
    zoneCount = Math.max(1, Set.copyOf(zonesByNodeId.values()).size());
    double average =
        (double) placement.partitions().size()
            * placement.getGroup(0).getTarget().size()
            / Math.max(1, zonesByNodeId.size());
    averageReplicaCount = (int) average;
    minReplicaCount = Math.min(averageReplicaCount, (int) Math.ceil(average * (1 - TOLERANCE)));
    maxReplicaCount = (int) Math.ceil(average * (1 + TOLERANCE));
  }

  /** Returns the new target of each group that should move, the most urgent first. */
  static Map<Integer, List<Integer>> planMoves(Placement placement, boolean isBalancing) {
    ReplicaPlanner planner = new ReplicaPlanner(placement);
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

  private void repairGroup(int group, boolean isSpreading) {
    List<Integer> donorIds = new ArrayList<>(layout.getTarget(group));
    donorIds.sort(Comparator.comparing(zonesByNodeId::containsKey));
    for (int donorId : donorIds) {
      boolean isEligible = zonesByNodeId.containsKey(donorId);
      if (!isEligible || (isSpreading && !fitsZone(group, donorId, donorId))) {
        zonesByNodeId.keySet().stream()
            .filter(nodeId -> !layout.getTarget(group).contains(nodeId))
            .filter(nodeId -> !isEligible || fitsZone(group, donorId, nodeId))
            .min(
                Comparator.<Integer, Boolean>comparing(nodeId -> !fitsZone(group, donorId, nodeId))
                    .thenComparingInt(
                        nodeId -> Math.max(layout.getReplicaCount(nodeId) + 1, maxReplicaCount))
                    .thenComparingInt(nodeId -> layout.countNewPeers(group, donorId, nodeId))
                    .thenComparingInt(layout::getReplicaCount))
            .ifPresent(receiverId -> moveReplica(group, donorId, receiverId));
      }
    }
  }

  private void balanceReplicas() {
    zonesByNodeId.keySet().stream()
        .filter(nodeId -> layout.getReplicaCount(nodeId) < minReplicaCount)
        .forEach(underloadedIds::add);
    Set<Integer> receiverIds = new LinkedHashSet<>(zonesByNodeId.keySet());
    while (!receiverIds.isEmpty()) {
      int receiverId =
          Collections.min(receiverIds, Comparator.comparingInt(layout::getReplicaCount));
      Donation donation = findDonation(receiverId);
      if (donation == null) {
        receiverIds.remove(receiverId);
      } else {
        moveReplica(donation.group(), donation.donorId(), receiverId);
        completeCopyset(donation.group(), receiverId);
      }
    }
  }

  private @Nullable Donation findDonation(int receiverId) {
    if (zonesByNodeId.keySet().stream()
        .noneMatch(donorId -> improvesBalance(donorId, receiverId))) {
      return null;
    }
    Donation best = null;
    for (Placement.Partition partition : placement.partitions()) {
      int group = partition.id();
      for (int donorId : layout.getTarget(group)) {
        if (canMove(group, donorId, receiverId)) {
          Donation donation =
              new Donation(
                  group,
                  donorId,
                  layout.countNewPeers(group, donorId, receiverId) > 0,
                  layout.getReplicaCount(donorId));
          best = best == null || DONATION_ORDER.compare(donation, best) < 0 ? donation : best;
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
    for (int donorId : List.copyOf(layout.getTarget(group))) {
      zonesByNodeId.keySet().stream()
          .filter(nodeId -> underloadedIds.contains(nodeId) && !underloadedIds.contains(donorId))
          .filter(
              nodeId -> layout.arePeers(receiverId, nodeId) || layout.getReplicaCount(nodeId) == 0)
          .filter(nodeId -> canMove(group, donorId, nodeId))
          .min(Comparator.comparingInt(nodeId -> layout.countNewPeers(group, donorId, nodeId)))
          .ifPresent(nodeId -> moveReplica(group, donorId, nodeId));
    }
  }

  private boolean canMove(int group, int donorId, int receiverId) {
    return improvesBalance(donorId, receiverId)
        && !layout.getTarget(group).contains(receiverId)
        && fitsZone(group, donorId, receiverId);
  }

  private boolean improvesBalance(int donorId, int receiverId) {
    int donorCount = layout.getReplicaCount(donorId);
    int receiverCount = layout.getReplicaCount(receiverId);
    return donorCount - receiverCount > 1
        && (donorCount > maxReplicaCount
            || (underloadedIds.contains(receiverId)
                && receiverCount < averageReplicaCount
                && donorCount > minReplicaCount));
  }

  /** Returns whether the zone of {@code receiverId} has room for the replica of {@code donorId}. */
  private boolean fitsZone(int group, int donorId, int receiverId) {
    List<Integer> target = layout.getTarget(group);
    String zone = requireNonNull(zonesByNodeId.get(receiverId));
    int count = 0;
    for (int nodeId : target) {
      count += nodeId != donorId && zone.equals(zonesByNodeId.get(nodeId)) ? 1 : 0;
    }
    return count < Math.ceilDiv(target.size(), zoneCount);
  }

  private void moveReplica(int group, int donorId, int receiverId) {
    layout.replaceReplica(group, donorId, receiverId);
    changedGroups.add(group);
  }
}
