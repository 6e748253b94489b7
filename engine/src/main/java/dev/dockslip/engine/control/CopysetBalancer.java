package dev.dockslip.engine.control;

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
import java.util.function.IntPredicate;

/**
 * Moves a partition away from a saturated copyset, where no transfer of leadership can help because
 * all its nodes commit far slower than all nodes of another. Replica counts stay within their
 * {@link ReplicaBounds}, so that the {@link ReplicaPlanner} does not undo the move. See
 * journal/placement.md.
 */
final class CopysetBalancer {
  /** Spans a minute at the controller's shortest sample interval. A move outlasts most bursts. */
  private static final int MIN_SLOW_SAMPLE_COUNT = 7;

  /** Below this worker time per node, in cores, latency is due to the disks or the network. */
  private static final double MIN_BUSY_CORES = 0.5;

  /** The nodes that hold the same {@code partitions}, in order of latency. */
  private record Copyset(List<Integer> nodeIds, List<Placement.Partition> partitions) {}

  private final ReportTable reports;
  private final NodeLatencies latencies;

  /** For the nodes of each slow copyset, the number of consecutive samples that have shown it. */
  private Map<Set<Integer>, Integer> slowSampleCounts = Map.of();

  CopysetBalancer(ReportTable reports, NodeLatencies latencies) {
    this.reports = reports;
    this.latencies = latencies;
  }

  /**
   * Takes a sample, and returns the new replicas of each partition that should move.
   *
   * @param isAvailable false for a node that is silent, avoided or part of a move
   */
  Map<Integer, List<Integer>> planMoves(
      Placement placement, IntPredicate isAvailable, ReceiverCapacity capacity) {
    ReplicaLayout layout = new ReplicaLayout(placement);
    ReplicaBounds bounds = ReplicaBounds.computeBounds(placement);
    List<Copyset> copysets = listCopysets(placement, isAvailable);
    List<Copyset> receivers =
        copysets.stream()
            .filter(
                copyset ->
                    copyset.nodeIds.stream()
                        .allMatch(id -> layout.getReplicaCount(id) < bounds.maxCount()))
            .toList();
    Map<Set<Integer>, Integer> previousCounts = slowSampleCounts;
    slowSampleCounts = new HashMap<>();
    Set<Integer> movingIds = new HashSet<>();
    Map<Integer, List<Integer>> moves = new LinkedHashMap<>();
    for (Copyset source : copysets.reversed()) {
      if (!isBusy(source) || receivers.isEmpty() || !isSlower(source, receivers.getFirst())) {
        continue;
      }
      Set<Integer> sourceIds = Set.copyOf(source.nodeIds);
      int sampleCount = previousCounts.getOrDefault(sourceIds, 0) + 1;
      slowSampleCounts.put(sourceIds, sampleCount);
      if (sampleCount < MIN_SLOW_SAMPLE_COUNT
          || !Collections.disjoint(movingIds, sourceIds)
          || sourceIds.stream().anyMatch(id -> layout.getReplicaCount(id) <= bounds.minCount())) {
        continue;
      }
      Placement.Partition partition = findMedianPartition(source);
      for (Copyset receiver : receivers) {
        if (isSlower(source, receiver)
            && Collections.disjoint(movingIds, receiver.nodeIds)
            && receiver.nodeIds.stream().allMatch(id -> capacity.hasSpace(partition, id))) {
          moves.put(partition.id(), receiver.nodeIds);
          movingIds.addAll(sourceIds);
          movingIds.addAll(receiver.nodeIds);
          slowSampleCounts.remove(sourceIds);
          break;
        }
      }
    }
    return moves;
  }

  /** Returns the copysets whose latencies are known, in order of their slowest nodes. */
  private List<Copyset> listCopysets(Placement placement, IntPredicate isAvailable) {
    Comparator<Integer> latencyOrder = Comparator.comparingLong(latencies::getMedianMicros);
    Map<Set<Integer>, Copyset> copysets = new LinkedHashMap<>();
    for (Placement.Partition partition : placement.partitions()) {
      copysets
          .computeIfAbsent(
              Set.copyOf(partition.replicas()),
              _ ->
                  new Copyset(
                      partition.replicas().stream().sorted(latencyOrder).toList(),
                      new ArrayList<>()))
          .partitions
          .add(partition);
    }
    return copysets.values().stream()
        .filter(copyset -> copyset.nodeIds.stream().allMatch(isAvailable::test))
        .filter(copyset -> latencies.getMedianMicros(copyset.nodeIds.getFirst()) > 0)
        .sorted(Comparator.comparing(copyset -> copyset.nodeIds.getLast(), latencyOrder))
        .toList();
  }

  private boolean isBusy(Copyset copyset) {
    return copyset.partitions.stream().mapToDouble(each -> reports.getBusyShare(each.id())).sum()
        >= MIN_BUSY_CORES * copyset.nodeIds.size();
  }

  private boolean isSlower(Copyset copyset, Copyset other) {
    return latencies.isSlower(copyset.nodeIds.getFirst(), other.nodeIds.getLast());
  }

  /** The busiest partition might saturate its receivers, and the least busy one change nothing. */
  private Placement.Partition findMedianPartition(Copyset copyset) {
    return copyset.partitions.stream()
        .sorted(Comparator.comparingDouble(partition -> reports.getRunsPerSecond(partition.id())))
        .toList()
        .get((copyset.partitions.size() - 1) / 2);
  }
}
