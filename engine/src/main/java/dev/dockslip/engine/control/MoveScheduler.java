package dev.dockslip.engine.control;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the planned moves, a few per node at a time, and ends those that their groups completed.
 */
final class MoveScheduler {
  /** The limit of the moves that one node receives, and of those that it sends as a leader. */
  static final int MAX_MOVES_PER_NODE = 2;

  /** A node that replaces a dead one receives from both of its peers at their limit. */
  static final int MAX_RECEIVED_REPAIRS = 2 * MAX_MOVES_PER_NODE;

  /**
   * A new node runs its handlers in the interpreter at first. So many of its moves are therefore
   * spaced out, unless they repair or drain. See journal/scaling.md.
   */
  static final int RAMP_MOVE_COUNT = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(MoveScheduler.class);

  private record Ramp(int moveCount, long lastStartNanos) {}

  /** The senders and receivers of running moves, each once per move. */
  private static final class Transfers {
    private final List<Integer> senderIds = new ArrayList<>();
    private final List<Integer> receiverIds = new ArrayList<>();
    private final int maxReceivedCount;

    Transfers(int maxReceivedCount) {
      this.maxReceivedCount = maxReceivedCount;
    }

    void addMove(int senderId, List<Integer> newIds) {
      senderIds.add(senderId);
      receiverIds.addAll(newIds);
    }

    boolean isEmpty() {
      return senderIds.isEmpty();
    }

    boolean hasCapacity(int senderId, List<Integer> newIds) {
      return Collections.frequency(senderIds, senderId) < MAX_MOVES_PER_NODE
          && newIds.stream()
              .allMatch(id -> Collections.frequency(receiverIds, id) < maxReceivedCount);
    }
  }

  private final ReportTable reports;
  private final long initialVersion;
  private final long rampIntervalNanos;

  /** For each node, the moves to it that this scheduler has started. */
  private final Map<Integer, Ramp> ramps = new HashMap<>();

  /** For each group, the placement version that last deleted replicas of it. */
  private final Map<Integer, Long> deletionVersions = new HashMap<>();

  private Map<Integer, List<Integer>> plan = new LinkedHashMap<>();

  MoveScheduler(ReportTable reports, long initialVersion, long rampIntervalNanos) {
    this.rampIntervalNanos = rampIntervalNanos;
    this.reports = reports;
    this.initialVersion = initialVersion;
  }

  /**
   * Replaces the plan. Repairs come first, and the busiest partitions last, to nodes that are warm
   * by then.
   */
  void setPlan(Placement placement, Map<Integer, List<Integer>> newPlan) {
    plan = new LinkedHashMap<>();
    newPlan.keySet().stream()
        .sorted(
            Comparator.<Integer, Boolean>comparing(
                    group -> !hasIneligibleTarget(placement, placement.getGroup(group)))
                .thenComparingDouble(reports::getRunsPerSecond))
        .forEach(group -> plan.put(group, requireNonNull(newPlan.get(group))));
  }

  /** Adds moves of groups that the plan lacks. */
  void extendPlan(Map<Integer, List<Integer>> targets) {
    plan.putAll(targets);
  }

  /**
   * Edits {@code draft}, which must be committed. Reports before {@code minTimeNanos} are ignored.
   */
  void scheduleMoves(
      Placement placement,
      AvoidedNodes avoidedNodes,
      PlacementDraft draft,
      long nowNanos,
      long minTimeNanos) {
    // Repairs have their own limits, because a move that only balances can wait indefinitely.
    // No such move starts while a repair runs.
    Transfers repairs = new Transfers(MAX_RECEIVED_REPAIRS);
    Transfers all = new Transfers(MAX_MOVES_PER_NODE);
    for (Placement.Partition group : placement.listGroups()) {
      ReportTable.GroupReport report =
          group.isMoving() ? reports.findGroupReport(group.id(), minTimeNanos) : null;
      if (report == null) {
        continue; // A move without a leader transfers nothing, and must not hold up others.
      }
      if (report.status().settled() && report.status().generation() == group.generation()) {
        LOGGER.info("Partition {} has moved to nodes {}", group.id(), group.getTarget());
        draft.putGroup(group.finishMove());
        deletionVersions.put(group.id(), placement.version() + 1);
      } else if (!isWaitingForStayingReplica(group, report)
          && group.getTarget().stream()
              .allMatch(
                  nodeId ->
                      (reports.findNodeReport(nodeId, minTimeNanos) != null
                              && !avoidedNodes.contains(nodeId))
                          || !group.joining().contains(nodeId))) {
        all.addMove(report.leaderId(), group.joining());
        if (ReplicaPlanner.needsRepair(placement, group)) {
          repairs.addMove(report.leaderId(), group.joining());
        }
      }
    }
    for (var moves = plan.entrySet().iterator(); moves.hasNext(); ) {
      Map.Entry<Integer, List<Integer>> move = moves.next();
      Placement.Partition group = placement.getGroup(move.getKey());
      List<Integer> target = move.getValue();
      List<Integer> newIds =
          target.stream().filter(nodeId -> !group.replicas().contains(nodeId)).toList();
      ReportTable.GroupReport report = reports.findGroupReport(group.id(), minTimeNanos);
      if (report == null
          || !newIds.stream().allMatch(nodeId -> canReceive(nodeId, group.id(), minTimeNanos))) {
        continue;
      }
      boolean isRepair = hasIneligibleTarget(placement, group);
      // A move whose target has died or lacks disk space already counts toward the limits, and is
      // redirected at once.
      boolean canStart =
          group.isMoving()
              ? (isRepair
                      || group.getTarget().stream()
                          .anyMatch(nodeId -> avoidedNodes.blocksRepair(placement, group, nodeId)))
                  && !draft.hasChanged(group)
              : (isRepair ? repairs : all).hasCapacity(report.leaderId(), newIds)
                  && (isRepair
                      || (repairs.isEmpty()
                          && newIds.stream().noneMatch(nodeId -> isRampPaused(nodeId, nowNanos))));
      if (canStart) {
        LOGGER.info(
            "Moving partition {} from nodes {} to nodes {}", group.id(), group.getTarget(), target);
        draft.putGroup(choosePreferredLeader(group.startMove(target), draft));
        all.addMove(report.leaderId(), newIds);
        if (isRepair) {
          repairs.addMove(report.leaderId(), newIds);
        }
        newIds.forEach(
            nodeId ->
                ramps.merge(
                    nodeId,
                    new Ramp(1, nowNanos),
                    (last, _) -> new Ramp(last.moveCount() + 1, nowNanos)));
        moves.remove();
      }
    }
  }

  /** Returns the nodes that gain or lose a replica in a running or a planned move. */
  Set<Integer> findMovingNodeIds(Placement placement) {
    Set<Integer> nodeIds = new HashSet<>();
    for (Placement.Partition partition : placement.partitions()) {
      List<Integer> target = plan.get(partition.id());
      Placement.Partition moving = target == null ? partition : partition.startMove(target);
      nodeIds.addAll(moving.joining());
      nodeIds.addAll(moving.leaving());
    }
    return nodeIds;
  }

  /**
   * If a joining replica is to lead, chooses the one whose node leads the fewest partitions. The
   * nodes of a new copyset thereby take turns, and need no balancing afterwards.
   */
  private static Placement.Partition choosePreferredLeader(
      Placement.Partition group, PlacementDraft draft) {
    List<Integer> candidateIds =
        group.getTarget().stream().filter(group.joining()::contains).toList();
    if (!candidateIds.contains(group.replicas().getFirst())) {
      return group;
    }
    List<Integer> leaderIds =
        draft.createPlacement().partitions().stream()
            .map(partition -> partition.replicas().getFirst())
            .toList();
    return group.withPreferredLeader(
        Collections.min(
            candidateIds,
            Comparator.comparingInt(nodeId -> Collections.frequency(leaderIds, nodeId))));
  }

  /**
   * A node must have deleted its earlier replica of the group before it is added again. Otherwise
   * it could be promoted with that replica, and then delete it on seeing the older placement.
   */
  boolean canReceive(int nodeId, int group, long minTimeNanos) {
    ReportTable.NodeReport report = reports.findNodeReport(nodeId, minTimeNanos);
    return report != null
        && report.placementVersion() >= deletionVersions.getOrDefault(group, initialVersion);
  }

  /**
   * Returns whether a move has promoted a new replica, and cannot remove an old one because a
   * replica that stays is not in sync. That can last indefinitely, as with a low disk.
   */
  private static boolean isWaitingForStayingReplica(
      Placement.Partition group, ReportTable.GroupReport report) {
    List<Integer> inSyncIds = report.status().inSyncReplicas();
    return group.joining().stream().anyMatch(inSyncIds::contains)
        && group.getTarget().stream()
            .anyMatch(nodeId -> !group.joining().contains(nodeId) && !inSyncIds.contains(nodeId));
  }

  private boolean isRampPaused(int nodeId, long nowNanos) {
    Ramp ramp = ramps.get(nodeId);
    return ramp != null
        && ramp.moveCount() < RAMP_MOVE_COUNT
        && nowNanos - ramp.lastStartNanos() < rampIntervalNanos;
  }

  private static boolean hasIneligibleTarget(Placement placement, Placement.Partition group) {
    return group.getTarget().stream()
        .anyMatch(nodeId -> !requireNonNull(placement.findMember(nodeId)).isEligible());
  }
}
