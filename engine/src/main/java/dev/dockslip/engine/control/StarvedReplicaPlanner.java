package dev.dockslip.engine.control;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.scheduler.CreditIssuer;
import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a partition a new replica and leader if one of its nodes is slow, and no transfer of
 * leadership can help because the others are slow, silent or saturated. Replica counts stay below
 * their {@link ReplicaBounds}, and the slow node gets no replica back, so that the {@link
 * ReplicaPlanner} does not undo the move. See journal/starved-nodes.md.
 */
final class StarvedReplicaPlanner {
  private static final long SATURATED_MICROS =
      TimeUnit.NANOSECONDS.toMicros(CreditIssuer.SATURATED_LATENCY_NANOS);

  private static final long MAX_RECEIVER_MICROS = SATURATED_MICROS / 2;

  /** Spans 6 s at the controller's shortest sample interval, which outlasts a handover. */
  private static final int SAMPLE_COUNT = 4;

  record Move(int partition, int sourceId, int receiverId) {}

  private final ReportTable reports;
  private final NodeLatencies latencies;

  /** The nodes that have lost a replica in this way, and are still slow. */
  private final Set<Integer> relievedIds = new HashSet<>();

  StarvedReplicaPlanner(ReportTable reports, NodeLatencies latencies) {
    this.reports = reports;
    this.latencies = latencies;
  }

  /** Returns the nodes that should get no replica for the sake of balance. */
  Set<Integer> updateRelievedIds(long minTimeNanos) {
    relievedIds.removeIf(nodeId -> !isSlow(nodeId, minTimeNanos));
    return Set.copyOf(relievedIds);
  }

  void recordMove(Move move) {
    relievedIds.add(move.sourceId);
  }

  /** Returns whether any node is slow, without which {@link #findMove} finds nothing. */
  boolean hasSlowNode(long minTimeNanos) {
    return reports.getNodeReports().stream()
        .anyMatch(report -> isSlow(report.member().id(), minTimeNanos));
  }

  /**
   * Returns the next move, that of the busiest partition first, or null.
   *
   * @param partitions those that may move
   * @param isAvailable false for a node that should receive no replica now
   */
  @Nullable Move findMove(
      Placement placement,
      List<Placement.Partition> partitions,
      IntPredicate isAvailable,
      ReceiverCapacity capacity,
      long minTimeNanos) {
    ReplicaLayout layout = new ReplicaLayout(placement);
    int maxCount = ReplicaBounds.computeBounds(placement).maxCount();
    List<Integer> receiverIds =
        placement.members().stream()
            .filter(Placement.Member::isEligible)
            .map(Placement.Member::id)
            .filter(id -> isAvailable.test(id) && hasCapacity(id, minTimeNanos))
            .filter(id -> layout.getReplicaCount(id) < maxCount)
            .toList();
    return partitions.stream()
        .filter(partition -> lacksCapacity(placement, partition, minTimeNanos))
        .sorted(Comparator.comparingDouble(partition -> -reports.getRunsPerSecond(partition.id())))
        .flatMap(
            partition -> {
              int sourceId = chooseSource(partition, minTimeNanos);
              Comparator<Integer> order =
                  Comparator.<Integer, Boolean>comparing(
                          id -> !keepsZones(placement, partition, sourceId, id))
                      .thenComparingInt(layout::getReplicaCount);
              boolean isSourceSilent = reports.findNodeReport(sourceId, minTimeNanos) == null;
              return receiverIds.stream()
                  .filter(id -> !partition.replicas().contains(id))
                  .filter(id -> capacity.hasSpace(partition, id))
                  .filter(id -> isSourceSilent || keepsZones(placement, partition, sourceId, id))
                  .min(order)
                  .map(id -> new Move(partition.id(), sourceId, id))
                  .stream();
            })
        .findFirst()
        .orElse(null);
  }

  private boolean lacksCapacity(
      Placement placement, Placement.Partition partition, long minTimeNanos) {
    ReportTable.GroupReport report = reports.findGroupReport(partition.id(), minTimeNanos);
    if (report == null
        || !isSaturated(report.leaderId())
        || partition.replicas().stream().noneMatch(id -> isSlow(id, minTimeNanos))
        || !partition.replicas().stream()
            .allMatch(id -> isSaturated(id) || isImpaired(id, minTimeNanos))) {
      return false;
    }
    long movingCount =
        placement.partitions().stream()
            .filter(other -> other.isMoving() && other.replicas().contains(report.leaderId()))
            .count();
    return movingCount < MoveScheduler.MAX_MOVES_PER_NODE;
  }

  /** A group removes a voter that is in sync only while all others are. */
  private int chooseSource(Placement.Partition partition, long minTimeNanos) {
    List<Integer> inSyncIds =
        requireNonNull(reports.findGroupReport(partition.id(), minTimeNanos))
            .status()
            .inSyncReplicas();
    return partition.replicas().stream()
        .filter(id -> isImpaired(id, minTimeNanos))
        .min(
            Comparator.<Integer, Boolean>comparing(id -> isSlow(id, minTimeNanos))
                .thenComparing(inSyncIds::contains))
        .orElseThrow();
  }

  /** Returns whether no zone gets a larger part of the replicas than that of the source has. */
  private static boolean keepsZones(
      Placement placement, Placement.Partition partition, int sourceId, int receiverId) {
    List<String> zones = new ArrayList<>();
    partition.replicas().stream()
        .filter(id -> id != sourceId)
        .forEach(id -> zones.add(requireNonNull(placement.findMember(id)).zone()));
    return Collections.frequency(zones, requireNonNull(placement.findMember(receiverId)).zone())
        <= Collections.frequency(zones, requireNonNull(placement.findMember(sourceId)).zone());
  }

  private boolean hasCapacity(int nodeId, long minTimeNanos) {
    ReportTable.NodeReport report = reports.findNodeReport(nodeId, minTimeNanos);
    return report != null
        && !report.isSlow()
        && !report.hasWaitReasons()
        && latencies.listRecentMicros(nodeId, SAMPLE_COUNT).stream()
            .allMatch(micros -> micros < MAX_RECEIVER_MICROS);
  }

  private boolean isSaturated(int nodeId) {
    return latencies.listRecentMicros(nodeId, SAMPLE_COUNT).stream()
            .filter(micros -> micros >= SATURATED_MICROS)
            .count()
        == SAMPLE_COUNT;
  }

  private boolean isImpaired(int nodeId, long minTimeNanos) {
    ReportTable.NodeReport report = reports.findNodeReport(nodeId, minTimeNanos);
    return report == null || report.isSlow();
  }

  private boolean isSlow(int nodeId, long minTimeNanos) {
    ReportTable.NodeReport report = reports.findNodeReport(nodeId, minTimeNanos);
    return report != null && report.isSlow();
  }
}
