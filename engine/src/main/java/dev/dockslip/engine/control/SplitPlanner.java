package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the child of a split to the placement, and records that it has become active. */
final class SplitPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitPlanner.class);

  private static final long MAX_LAG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private SplitPlanner() {}

  /**
   * Adds a pending child from {@code firstHash} on to {@code draft}. Its founders are the parent's
   * replicas, so the planner moves it like any other partition.
   *
   * @throws IllegalStateException if that partition cannot be split now
   */
  static void startSplit(
      Placement placement,
      PlacementDraft draft,
      SplitPolicy.Split split,
      ReportTable reports,
      long minTimeNanos) {
    long firstHash = split.firstHash();
    Placement.Partition parent = placement.findPartitionByHash(firstHash);
    String refusal = findRefusal(placement, parent, reports, minTimeNanos);
    if (refusal != null) {
      throw new IllegalStateException("cannot split partition " + parent.id() + ": " + refusal);
    }
    int childId = chooseChildId(placement);
    int recoveryId =
        placement.listGroups().stream()
            .mapToInt(Placement.Partition::getLastRecoveryId)
            .reduce(Placement.getRecoveryId(placement.timelineId()), Math::max);
    List<Integer> leaderIds =
        placement.partitions().stream().map(partition -> partition.replicas().getFirst()).toList();
    int leaderId =
        Collections.min(
            parent.replicas(),
            Comparator.comparingInt(nodeId -> Collections.frequency(leaderIds, nodeId)));
    LOGGER.info(
        "Splitting partition {} from partition {}, because {}",
        childId,
        parent.id(),
        split.reason());
    draft.addPartition(
        new Placement.Partition(childId, firstHash, parent.replicas())
            .withPreferredLeader(leaderId)
            .withRecovery(recoveryId)
            .withOrigin(new Placement.Origin(parent.id(), recoveryId, /* pending= */ true)));
  }

  /**
   * A recovery leaves out a partition whose nodes are all lost. Those may return with children that
   * the placement lacks, so the timeline's first split skips every id that these can have.
   */
  private static int chooseChildId(Placement placement) {
    List<Placement.Partition> partitions = placement.partitions();
    int nextId = partitions.stream().mapToInt(Placement.Partition::id).max().orElseThrow() + 1;
    int recoveryId = Placement.getRecoveryId(placement.timelineId());
    boolean mayLackChildren =
        recoveryId != 0
            && partitions.stream()
                .map(Placement.Partition::origin)
                .noneMatch(origin -> origin != null && origin.recoveryId() == recoveryId)
            && partitions.stream().anyMatch(partition -> hasOnlyDeadReplicas(placement, partition));
    int skippedCount = mayLackChildren ? Placement.MAX_PARTITION_COUNT - partitions.size() : 0;
    return Math.min(nextId + skippedCount, Placement.CONTROL_GROUP_ID - 1);
  }

  private static boolean hasOnlyDeadReplicas(Placement placement, Placement.Partition partition) {
    return partition.replicas().stream()
        .filter(nodeId -> !partition.joining().contains(nodeId))
        .map(placement::findMember)
        .allMatch(member -> member != null && member.dead());
  }

  /** Ends the pending state of each child whose leader has reported that. */
  static void finishSplits(
      Placement placement, PlacementDraft draft, ReportTable reports, long minTimeNanos) {
    for (Placement.Partition child : placement.partitions()) {
      ReportTable.GroupReport report =
          child.isPending() ? reports.findGroupReport(child.id(), minTimeNanos) : null;
      if (report != null && !report.status().pending()) {
        LOGGER.info("Partition {} has been split off", child.id());
        draft.putGroup(child.finishSplit());
      }
    }
  }

  /**
   * Returns whether the replicas that are not in sync are a minority that runs and receives the
   * log, but has long been slower than the leader. The copy needs only their logs, and a wait for
   * the rest might never end.
   */
  private static boolean hasOnlyLastingLag(
      Placement.Partition parent,
      ReportTable.GroupReport report,
      ReportTable reports,
      long minTimeNanos) {
    List<Integer> inSyncIds = report.status().inSyncReplicas();
    return report.timeNanos() - report.inSyncChangeNanos() >= MAX_LAG_WAIT_NANOS
        && 2 * inSyncIds.size() > parent.replicas().size()
        && parent.replicas().stream()
            .filter(nodeId -> !inSyncIds.contains(nodeId))
            .map(nodeId -> reports.findNodeReport(nodeId, minTimeNanos))
            .allMatch(node -> node != null && !node.hasWaitReasons());
  }

  /** Returns why {@code parent} cannot be split now, or null if it can. */
  static @Nullable String findRefusal(
      Placement placement, Placement.Partition parent, ReportTable reports, long minTimeNanos) {
    if (placement.partitions().size() >= Placement.MAX_PARTITION_COUNT
        || placement.findPartitionById(Placement.CONTROL_GROUP_ID - 1) != null) {
      return "the cluster has reached the limit of "
          + Placement.MAX_PARTITION_COUNT
          + " partitions";
    }
    if (placement.listChildren(parent.id()).stream().anyMatch(Placement.Partition::isPending)) {
      return "its previous split has not finished";
    }
    if (parent.isMoving()) {
      return "it is moving to nodes " + parent.getTarget();
    }
    if (ReplicaPlanner.needsRepair(placement, parent)) {
      return "one of its nodes %s is draining or dead".formatted(parent.replicas());
    }
    ReportTable.GroupReport report = reports.findGroupReport(parent.id(), minTimeNanos);
    if (report == null) {
      return "no leader of it has reported";
    }
    if (!report.status().inSyncReplicas().containsAll(parent.replicas())
        && !hasOnlyLastingLag(parent, report, reports, minTimeNanos)) {
      return "of its replicas %s, only %s are in sync"
          .formatted(parent.replicas(), report.status().inSyncReplicas());
    }
    return report.status().callsSuspended()
        ? "its calls are suspended after a recovery or a restore; enable them first"
        : null;
  }
}
