package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses preferred leaders by measured load and latency.
 *
 * <p>A node keeps its busiest partition, and gives away others to replicas that carry clearly less.
 * A transfer costs a cold cache, so every sample in the window must justify it. A burst therefore
 * moves nothing, and a partition cannot return before the whole window has been replaced.
 *
 * <p>A node that commits far slower than another replica gives a partition away whatever its load.
 * A node receives one partition per sample, because it may have just started with cold code.
 */
final class LeaderBalancer {
  /** Spans a minute at the controller's shortest sample interval. */
  private static final int WINDOW_SAMPLE_COUNT = 7;

  /** The load of an idle partition, in handler runs per second. It makes idle nodes even out. */
  private static final double BASE_LOAD = 100;

  private static final double MIN_LOAD_RATIO = 1.4;

  /** The difference between two nodes must exceed the partition's load by this factor. */
  private static final double MIN_GAP_RATIO = 1.9;

  /** A slow node receives no partition for its low load during so many samples, or 5 minutes. */
  private static final int SLOW_NODE_SAMPLE_COUNT = 30;

  /** The handler runs per second that a JVM sustains on two cores while it compiles them. */
  private static final double MAX_COLD_LOAD = 2_000;

  /** A hot partition has at least this multiple of the average load. */
  private static final double MIN_HOT_LOAD_RATIO = 3;

  private final NodeLatencies latencies;

  /** For each node, the value of {@link #sampleCount} until which it counts as slow. */
  private final Map<Integer, Long> slowNodeDeadlines = new HashMap<>();

  /** The load of each partition by its id, oldest sample first. */
  private final Deque<Map<Integer, Double>> window = new ArrayDeque<>();

  private long sampleCount;

  LeaderBalancer(NodeLatencies latencies) {
    this.latencies = latencies;
  }

  /**
   * Returns the partitions that would overload a cold JVM, and that have most of the load of their
   * preferred leaders, so that no lighter ones can warm it up.
   */
  static List<Placement.Partition> listHotPartitions(
      Placement placement, IntToDoubleFunction runsPerSecond) {
    Loads loads = new Loads(placement, measureLoads(placement, runsPerSecond));
    return placement.partitions().stream().filter(loads::isHot).toList();
  }

  void addSample(Placement placement, IntToDoubleFunction runsPerSecond) {
    sampleCount++;
    window.addLast(measureLoads(placement, runsPerSecond));
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.removeFirst();
    }
  }

  private static Map<Integer, Double> measureLoads(
      Placement placement, IntToDoubleFunction runsPerSecond) {
    Map<Integer, Double> partitionLoads = new HashMap<>();
    for (Placement.Partition partition : placement.partitions()) {
      partitionLoads.put(partition.id(), BASE_LOAD + runsPerSecond.applyAsDouble(partition.id()));
    }
    return partitionLoads;
  }

  /** Returns the new preferred leader of each partition that should get one. */
  Map<Integer, Integer> planTransfers(Placement placement, IntPredicate isAvailable) {
    List<Loads> samples = window.stream().map(sample -> new Loads(placement, sample)).toList();
    List<Placement.Partition> partitions = new ArrayList<>(placement.partitions());
    partitions.sort(
        Comparator.comparingDouble(
            partition ->
                -samples.stream().mapToDouble(loads -> loads.getPartitionLoad(partition)).sum()));
    Set<Integer> visitedIds = new HashSet<>();
    Set<Integer> excludedReceiverIds = new HashSet<>();
    placement.partitions().stream()
        .filter(samples.getLast()::isHot)
        .forEach(partition -> excludedReceiverIds.add(partition.replicas().getFirst()));
    Map<Integer, Integer> transfers = new TreeMap<>();
    for (Placement.Partition partition : partitions) {
      int sourceId = partition.replicas().getFirst();
      boolean isBusiestOfNode = visitedIds.add(sourceId);
      if (isBusiestOfNode
          || partition.isMoving()
          || !partition.replicas().stream().allMatch(isAvailable::test)) {
        continue;
      }
      List<Integer> candidateIds =
          partition.replicas().stream().filter(id -> !excludedReceiverIds.contains(id)).toList();
      Optional<Integer> fasterId = findFasterNode(sourceId, candidateIds);
      if (fasterId.isPresent()) {
        slowNodeDeadlines.put(sourceId, sampleCount + SLOW_NODE_SAMPLE_COUNT);
      }
      fasterId
          .or(() -> findLessLoadedNode(partition, candidateIds, samples))
          .ifPresent(
              receiverId -> {
                samples.forEach(loads -> loads.applyTransfer(partition, receiverId));
                latencies.clearSamples(sourceId);
                latencies.clearSamples(receiverId);
                excludedReceiverIds.add(receiverId);
                transfers.put(partition.id(), receiverId);
              });
    }
    return transfers;
  }

  private Optional<Integer> findFasterNode(int sourceId, List<Integer> candidateIds) {
    return candidateIds.stream()
        .filter(nodeId -> latencies.isSlower(sourceId, nodeId))
        .min(Comparator.comparingLong(latencies::getMedianMicros));
  }

  private Optional<Integer> findLessLoadedNode(
      Placement.Partition partition, List<Integer> candidateIds, List<Loads> samples) {
    if (samples.size() < WINDOW_SAMPLE_COUNT) {
      return Optional.empty();
    }
    return candidateIds.stream()
        .filter(nodeId -> slowNodeDeadlines.getOrDefault(nodeId, 0L) <= sampleCount)
        .min(
            Comparator.comparingDouble(
                nodeId -> samples.stream().mapToDouble(loads -> loads.getNodeLoad(nodeId)).sum()))
        .filter(
            nodeId -> samples.stream().allMatch(loads -> loads.shouldTransfer(partition, nodeId)));
  }

  /** One sample, and the loads that it puts on the nodes after the transfers planned so far. */
  private static final class Loads {
    private final Map<Integer, Double> partitionLoads;
    private final Map<Integer, Double> nodeLoads = new HashMap<>();
    private final double averagePartitionLoad;

    Loads(Placement placement, Map<Integer, Double> partitionLoads) {
      this.partitionLoads = partitionLoads;
      averagePartitionLoad =
          partitionLoads.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
      for (Placement.Partition partition : placement.partitions()) {
        nodeLoads.merge(partition.replicas().getFirst(), getPartitionLoad(partition), Double::sum);
      }
    }

    double getPartitionLoad(Placement.Partition partition) {
      return partitionLoads.getOrDefault(partition.id(), BASE_LOAD);
    }

    double getNodeLoad(int nodeId) {
      return nodeLoads.getOrDefault(nodeId, 0.0);
    }

    boolean isHot(Placement.Partition partition) {
      double load = getPartitionLoad(partition);
      return load > Math.max(MAX_COLD_LOAD, MIN_HOT_LOAD_RATIO * averagePartitionLoad)
          && load > getNodeLoad(partition.replicas().getFirst()) / 2;
    }

    boolean shouldTransfer(Placement.Partition partition, int receiverId) {
      double sourceLoad = getNodeLoad(partition.replicas().getFirst());
      double receiverLoad = getNodeLoad(receiverId);
      return sourceLoad > MIN_LOAD_RATIO * receiverLoad
          && sourceLoad - receiverLoad > MIN_GAP_RATIO * getPartitionLoad(partition);
    }

    void applyTransfer(Placement.Partition partition, int receiverId) {
      nodeLoads.merge(partition.replicas().getFirst(), -getPartitionLoad(partition), Double::sum);
      nodeLoads.merge(receiverId, getPartitionLoad(partition), Double::sum);
    }
  }
}
