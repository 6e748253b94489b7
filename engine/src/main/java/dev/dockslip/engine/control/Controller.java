package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The decisions of one leader of the control group. It holds nothing that its successor could not
 * rebuild from the placement and from the nodes' next reports.
 *
 * <p>Its time advances by ticks only, so that a pause of this process is not taken for the silence
 * of other nodes.
 */
final class Controller {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);
  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits the controller to 40 periodic reports a second, at any cluster size. */
  private static final long REPORT_INTERVAL_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(25);

  /** A report is outdated after this many report intervals. */
  private static final int MAX_REPORT_AGE_INTERVALS = 3;

  private static final long MIN_LOAD_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_LATENCY_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterSettings settings;
  private final ReportTable reports = new ReportTable();
  private final SlowReceivers slowReceivers = new SlowReceivers(reports);
  private final NodeLatencies latencies = new NodeLatencies();
  private final LeaderBalancer leaderBalancer = new LeaderBalancer(latencies);
  private final CopysetBalancer copysetBalancer = new CopysetBalancer(reports, latencies);
  private final StarvedReplicaPlanner starvedReplicas =
      new StarvedReplicaPlanner(reports, latencies);
  private final MoveScheduler moves;
  private final SplitPolicy splitPolicy;
  private final Map<Integer, Response.DiskUsage> diskUsages = new HashMap<>();
  private final AddressChanges addressChanges = new AddressChanges();

  /** For each node, the version in which this controller last set its state for an operator. */
  private final Map<Integer, Long> commandVersions = new HashMap<>();

  private final long initialVersion;
  private Placement lastPlacement;
  private Set<Integer> lowDiskIds = Set.of();
  private AvoidedNodes plannedAvoidedNodes = AvoidedNodes.NONE;
  private long nowNanos;
  private long lastLatencySampleNanos;
  private long lastLeaderBalanceNanos;
  private List<Placement.Member> plannedMembers = List.of();
  private int plannedPartitionCount;
  private long membersChangeNanos;
  private boolean isBalancePlanned;
  private long planExpiryNanos = Long.MAX_VALUE;

  Controller(ClusterSettings settings, Placement placement) {
    this.settings = settings;
    initialVersion = placement.version();
    lastPlacement = placement;
    splitPolicy = new SplitPolicy(settings.splits(), reports);
    moves =
        new MoveScheduler(
            reports, placement.version(), settings.rebalanceDelay().toNanos() * 2 / 3);
  }

  /** Returns the interval at which each node reports. */
  static long getReportIntervalNanos(Placement placement) {
    return Math.max(
        MIN_REPORT_INTERVAL_NANOS, placement.members().size() * REPORT_INTERVAL_NANOS_PER_NODE);
  }

  /**
   * Returns the placement in which an operator has set the state of {@code nodeId}.
   *
   * @throws IllegalStateException if the change is not allowed
   */
  static Placement setMemberState(Placement placement, int nodeId, MemberState state) {
    Placement.Member member = placement.findMember(nodeId);
    if (member == null || (member.state() == MemberState.REMOVED && state != MemberState.REMOVED)) {
      throw new IllegalStateException("node " + nodeId + " is not a member of the cluster");
    }
    int groupCount = placement.listGroups(nodeId).size();
    if (state == MemberState.REMOVED && (groupCount > 0 || member.state() == MemberState.ACTIVE)) {
      throw new IllegalStateException(
          "node %d is %s and holds %d replicas; it must be drained first"
              .formatted(nodeId, member.state(), groupCount));
    }
    long remainingCount =
        placement.members().stream()
            .filter(other -> other.id() != nodeId && other.isEligible())
            .count();
    int requiredCount = placement.controlGroup().getTarget().size();
    boolean isNeeded = member.state() == MemberState.ACTIVE && (!member.dead() || groupCount > 0);
    if (state == MemberState.DRAINING && isNeeded && remainingCount < requiredCount) {
      throw new IllegalStateException(
          "cannot drain node %d: %d active nodes would remain, and the replicas need %d; add a node first"
              .formatted(nodeId, remainingCount, requiredCount));
    }
    PlacementDraft draft = new PlacementDraft(placement);
    draft.putMember(member.withState(state, member.dead()));
    return draft.createPlacement();
  }

  /** Returns the placement with an operator's split. See {@link SplitPlanner#startSplit}. */
  Placement startSplit(Placement placement, long firstHash) {
    long minTimeNanos = nowNanos - MAX_REPORT_AGE_INTERVALS * getReportIntervalNanos(placement);
    PlacementDraft draft = new PlacementDraft(placement);
    var split = new SplitPolicy.Split(firstHash, "an operator has requested it");
    SplitPlanner.startSplit(placement, draft, split, reports, minTimeNanos);
    return draft.createPlacement();
  }

  /** Returns a version after which no command has set the state of {@code nodeId}. */
  long getCommandVersion(int nodeId) {
    return commandVersions.getOrDefault(nodeId, initialVersion);
  }

  void recordCommand(int nodeId, long version) {
    commandVersions.put(nodeId, version);
  }

  /**
   * Names the nodes below {@code limits.min-free-disk}, whose new replicas would never vote. Those
   * that keep a copy from another history count as such nodes too.
   */
  void setLowDiskIds(Set<Integer> nodeIds) {
    lowDiskIds = new TreeSet<>(nodeIds);
    reports.getNodeReports().stream()
        .filter(ReportTable.NodeReport::hasDivergedCopy)
        .forEach(report -> lowDiskIds.add(report.member().id()));
  }

  void handleReport(Response.NodeStatus report) {
    long maxAgeNanos = MAX_REPORT_AGE_INTERVALS * getReportIntervalNanos(lastPlacement);
    ReportTable.NodeReport previous =
        reports.findNodeReport(report.member().id(), nowNanos - maxAgeNanos);
    if (addressChanges.admitReport(lastPlacement, report, previous, nowNanos, maxAgeNanos)) {
      reports.addReport(report, nowNanos);
    }
  }

  void handleDiskUsage(int nodeId, Response.DiskUsage usage) {
    diskUsages.put(nodeId, usage);
  }

  List<Integer> listSilentMemberIds(Placement placement) {
    long minTimeNanos = nowNanos - MAX_REPORT_AGE_INTERVALS * getReportIntervalNanos(placement);
    return placement.members().stream()
        .filter(member -> member.state() != MemberState.REMOVED)
        .map(Placement.Member::id)
        .filter(id -> minTimeNanos > 0 && reports.findNodeReport(id, minTimeNanos) == null)
        .toList();
  }

  /**
   * Advances the time by {@link #TICK_NANOS}, and returns the next placement, or null if nothing
   * changes. The caller commits that placement before it calls again, or discards this controller.
   */
  @Nullable Placement decideNextPlacement(Placement placement) {
    nowNanos += TICK_NANOS;
    lastPlacement = placement;
    long intervalNanos = getReportIntervalNanos(placement);
    long minTimeNanos = nowNanos - MAX_REPORT_AGE_INTERVALS * intervalNanos;
    PlacementDraft draft = new PlacementDraft(placement);
    updateMembers(
        placement, draft, Math.min(minTimeNanos, nowNanos - settings.deadNodeTimeout().toNanos()));
    if (!draft.hasChanges()) {
      raiseFormatVersion(placement, draft, minTimeNanos);
    }
    if (!draft.hasChanges() && placement.timelineId() == Placement.FOUNDING_TIMELINE_ID) {
      recordRecoveries(placement, draft, minTimeNanos);
    }
    if (!draft.hasChanges()) {
      SplitPlanner.finishSplits(placement, draft, reports, minTimeNanos);
    }
    if (!draft.hasChanges() && isBalancePlanned && placement.members().equals(plannedMembers)) {
      startAutomaticSplit(placement, draft, minTimeNanos);
    }
    if (!draft.hasChanges()) {
      var avoidedNodes =
          new AvoidedNodes(
              lowDiskIds,
              slowReceivers.updateSlowIds(placement, nowNanos, minTimeNanos),
              starvedReplicas.updateRelievedIds(minTimeNanos));
      updatePlan(placement, avoidedNodes);
      moves.scheduleMoves(placement, avoidedNodes, draft, nowNanos, minTimeNanos);
    }
    if (!draft.hasChanges() && starvedReplicas.hasSlowNode(minTimeNanos)) {
      replaceStarvedReplica(placement, draft, minTimeNanos);
    }
    if (!draft.hasChanges()) {
      keepHotPartitionLeaders(placement, draft, minTimeNanos);
    }
    if (nowNanos - lastLatencySampleNanos
        >= Math.max(MIN_LATENCY_SAMPLE_INTERVAL_NANOS, intervalNanos)) {
      lastLatencySampleNanos = nowNanos;
      latencies.addSample(reports.getCommitLatencyMicros(minTimeNanos));
    }
    if (!draft.hasChanges()
        && nowNanos - lastLeaderBalanceNanos
            >= Math.max(MIN_LOAD_SAMPLE_INTERVAL_NANOS, intervalNanos)) {
      lastLeaderBalanceNanos = nowNanos;
      balanceLeaders(placement, draft, minTimeNanos);
      balanceCopysets(placement, minTimeNanos);
    }
    if (!draft.hasChanges()) {
      return null;
    }
    lastPlacement = draft.createPlacement();
    return lastPlacement;
  }

  /** Admits new nodes, takes over changed addresses, and marks nodes as dead or alive. */
  private void updateMembers(Placement placement, PlacementDraft draft, long deathTimeNanos) {
    Set<Integer> memberIds = new HashSet<>();
    for (Placement.Member member : placement.members()) {
      memberIds.add(member.id());
      ReportTable.NodeReport report = reports.findNodeReport(member.id(), deathTimeNanos);
      Placement.Member updated =
          report == null
              ? member.withState(member.state(), member.dead() || deathTimeNanos > 0)
              : addressChanges.addDuplicateAddress(member.withReport(report.member()));
      if (member.state() != MemberState.REMOVED && !updated.equals(member)) {
        LOGGER.info("Node {} is now {}", member.id(), updated);
        draft.putMember(updated);
      }
    }
    for (ReportTable.NodeReport report : reports.getNodeReports()) {
      if (!memberIds.contains(report.member().id())) {
        LOGGER.info("Node {} joins as {}", report.member().id(), report.member());
        draft.putMember(report.member().withState(MemberState.ACTIVE, false));
      }
    }
  }

  /** A silent or dead member may return with any release, so it keeps the version where it is. */
  private void raiseFormatVersion(Placement placement, PlacementDraft draft, long minTimeNanos) {
    int commonVersion =
        placement.members().stream()
            .filter(member -> member.state() != MemberState.REMOVED)
            .mapToInt(
                member -> {
                  ReportTable.NodeReport report = reports.findNodeReport(member.id(), minTimeNanos);
                  return report == null ? placement.formatVersion() : report.maxFormatVersion();
                })
            .reduce(settings.maxFormatVersion(), Math::min);
    if (commonVersion > placement.formatVersion()) {
      LOGGER.info(
          "All members support format version {}; the cluster changes to it", commonVersion);
      draft.setFormatVersion(commonVersion);
    }
  }

  /** Lists the recoveries of earlier formats, which only the terms of their groups show. */
  private void recordRecoveries(Placement placement, PlacementDraft draft, long minTimeNanos) {
    for (Placement.Partition group : placement.listGroups()) {
      ReportTable.GroupReport report = reports.findGroupReport(group.id(), minTimeNanos);
      Placement.Partition updated =
          report == null ? group : group.withRecovery(Terms.getRecoveryId(report.status().term()));
      if (!updated.equals(group)) {
        draft.putGroup(updated);
      }
    }
  }

  private void startAutomaticSplit(Placement placement, PlacementDraft draft, long minTimeNanos) {
    SplitPolicy.Split split =
        splitPolicy.findSplit(
            placement, moves.findMovingNodeIds(placement), nowNanos, minTimeNanos);
    if (split != null) {
      SplitPlanner.startSplit(placement, draft, split, reports, minTimeNanos);
    }
  }

  private void updatePlan(Placement placement, AvoidedNodes avoidedNodes) {
    boolean hasMembershipChanged = !placement.members().equals(plannedMembers);
    if (hasMembershipChanged) {
      plannedMembers = placement.members();
      membersChangeNanos = nowNanos;
    }
    boolean isBalanceDue = nowNanos - membersChangeNanos >= settings.rebalanceDelay().toNanos();
    // Halfway through a series of splits, the replica counts are uneven without a need for moves.
    boolean haveSplitsEnded =
        placement.partitions().size() != plannedPartitionCount
            && placement.partitions().stream().noneMatch(Placement.Partition::isPending);
    if (hasMembershipChanged
        || haveSplitsEnded
        || isBalanceDue != isBalancePlanned
        || nowNanos >= planExpiryNanos
        || !avoidedNodes.equals(plannedAvoidedNodes)) {
      plannedAvoidedNodes = avoidedNodes;
      isBalancePlanned = isBalanceDue;
      plannedPartitionCount = placement.partitions().size();
      ReceiverCapacity capacity = createReceiverCapacity(placement);
      moves.setPlan(
          placement,
          ReplicaPlanner.planMoves(
              placement, avoidedNodes, capacity, listHotPartitions(placement), isBalanceDue));
      planExpiryNanos =
          capacity.hasFoundShortage()
              ? nowNanos + getReportIntervalNanos(placement)
              : Long.MAX_VALUE;
    }
  }

  /** A receiver gets one partition at a time. A hot partition would only saturate it too. */
  private void replaceStarvedReplica(Placement placement, PlacementDraft draft, long minTimeNanos) {
    List<Placement.Partition> hotPartitions = listHotPartitions(placement);
    Set<Integer> joiningIds = new HashSet<>();
    placement.partitions().forEach(partition -> joiningIds.addAll(partition.joining()));
    StarvedReplicaPlanner.Move move =
        starvedReplicas.findMove(
            placement,
            placement.partitions().stream()
                .filter(partition -> !partition.isMoving() && !partition.isPending())
                .filter(partition -> !ReplicaPlanner.needsRepair(placement, partition))
                .filter(partition -> !hotPartitions.contains(partition))
                .filter(
                    partition ->
                        placement.listChildren(partition.id()).stream()
                            .noneMatch(Placement.Partition::isPending))
                .toList(),
            nodeId -> !joiningIds.contains(nodeId) && !plannedAvoidedNodes.contains(nodeId),
            createReceiverCapacity(placement),
            minTimeNanos);
    if (move == null || !moves.canReceive(move.receiverId(), move.partition(), minTimeNanos)) {
      return;
    }
    Placement.Partition partition = placement.getGroup(move.partition());
    List<Integer> target = new ArrayList<>(partition.replicas());
    Collections.replaceAll(target, move.sourceId(), move.receiverId());
    LOGGER.warn(
        "Moving partition {} from node {} to node {}, because its nodes {} are slow, silent or saturated",
        partition.id(),
        move.sourceId(),
        move.receiverId(),
        partition.replicas());
    draft.putGroup(partition.startMove(target).withPreferredLeader(move.receiverId()));
    starvedReplicas.recordMove(move);
    planExpiryNanos = nowNanos;
  }

  /**
   * Makes the failover of a hot partition permanent. Its former leader returns with cold code, and
   * the balancer then gives it the lighter partitions of the new one.
   */
  private void keepHotPartitionLeaders(
      Placement placement, PlacementDraft draft, long minTimeNanos) {
    for (Placement.Partition partition : listHotPartitions(placement)) {
      ReportTable.GroupReport report = reports.findGroupReport(partition.id(), minTimeNanos);
      if (report != null
          && !partition.isMoving()
          && partition.replicas().contains(report.leaderId())
          && !report.status().inSyncReplicas().contains(partition.replicas().getFirst())) {
        setPreferredLeader(draft, partition, report.leaderId());
      }
    }
  }

  private List<Placement.Partition> listHotPartitions(Placement placement) {
    return LeaderBalancer.listHotPartitions(placement, reports::getRunsPerSecond);
  }

  private void balanceLeaders(Placement placement, PlacementDraft draft, long minTimeNanos) {
    leaderBalancer.addSample(placement, reports::getRunsPerSecond);
    // The load of a node that is still being filled or emptied says nothing about its final one.
    Set<Integer> movingIds = moves.findMovingNodeIds(placement);
    leaderBalancer
        .planTransfers(
            placement,
            nodeId ->
                !movingIds.contains(nodeId) && reports.findNodeReport(nodeId, minTimeNanos) != null)
        .forEach(
            (partition, nodeId) ->
                setPreferredLeader(draft, placement.getGroup(partition), nodeId));
  }

  /** Every other move and every split comes first, since it changes the loads. */
  private void balanceCopysets(Placement placement, long minTimeNanos) {
    boolean isStable =
        isBalancePlanned
            && moves.findMovingNodeIds(placement).isEmpty()
            && placement.partitions().stream().noneMatch(Placement.Partition::isPending);
    Set<Integer> availableIds =
        placement.members().stream()
            .filter(member -> isStable && member.isEligible())
            .map(Placement.Member::id)
            .filter(id -> !plannedAvoidedNodes.contains(id))
            .filter(id -> reports.findNodeReport(id, minTimeNanos) != null)
            .collect(Collectors.toSet());
    moves.extendPlan(
        copysetBalancer.planMoves(
            placement, availableIds::contains, createReceiverCapacity(placement)));
  }

  private ReceiverCapacity createReceiverCapacity(Placement placement) {
    return new ReceiverCapacity(placement, lowDiskIds, diskUsages, reports::getCopyBytes);
  }

  private static void setPreferredLeader(
      PlacementDraft draft, Placement.Partition partition, int nodeId) {
    LOGGER.info("Node {} becomes the preferred leader of partition {}", nodeId, partition.id());
    draft.putGroup(partition.withPreferredLeader(nodeId));
  }
}
