package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Chooses preferred leaders by measured load.
 *
 * <p>A node keeps its busiest partition, and gives away others to replicas that carry clearly less.
 * A transfer costs a cold cache, so every sample in the window must justify it. A burst therefore
 * moves nothing, and a partition cannot return before the whole window has been replaced.
 */
final class LeaderBalancer {
  /** Spans a minute at the controller's shortest sample interval. */
  private static final int WINDOW_SAMPLE_COUNT = 7;

  /** The load of an idle partition, in handler runs per second. It makes idle nodes even out. */
  private static final double BASE_LOAD = 100;

  private static final double MIN_LOAD_RATIO = 1.4;

  /** The difference between two nodes must exceed the partition's load by this factor. */
  private static final double MIN_GAP_RATIO = 1.9;

  /** The load of each partition by its id, oldest sample first. */
  private final Deque<Map<Integer, Double>> window = new ArrayDeque<>();

  void addSample(Placement placement, IntToDoubleFunction runsPerSecond) {
    Map<Integer, Double> partitionLoads = new HashMap<>();
    for (Placement.Partition partition : placement.partitions()) {
      partitionLoads.put(partition.id(), BASE_LOAD + runsPerSecond.applyAsDouble(partition.id()));
    }
    window.addLast(partitionLoads);
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.removeFirst();
    }
  }

  /** Returns the new preferred leader of each partition that should get one. */
  Map<Integer, Integer> planTransfers(Placement placement, IntPredicate isAvailable) {
    if (window.size() < WINDOW_SAMPLE_COUNT) {
      return Map.of();
    }
    List<Loads> samples = window.stream().map(sample -> new Loads(placement, sample)).toList();
    Comparator<Integer> byNodeLoad =
        Comparator.comparingDouble(
            nodeId -> samples.stream().mapToDouble(loads -> loads.getNodeLoad(nodeId)).sum());
    List<Placement.Partition> partitions = new ArrayList<>(placement.partitions());
    partitions.sort(
        Comparator.comparingDouble(
            partition ->
                -samples.stream().mapToDouble(loads -> loads.getPartitionLoad(partition)).sum()));
    Set<Integer> visitedIds = new HashSet<>();
    Map<Integer, Integer> transfers = new TreeMap<>();
    for (Placement.Partition partition : partitions) {
      boolean isBusiestOfNode = visitedIds.add(partition.replicas().getFirst());
      if (isBusiestOfNode
          || partition.isMoving()
          || !partition.replicas().stream().allMatch(isAvailable::test)) {
        continue;
      }
      int receiverId = Collections.min(partition.replicas(), byNodeLoad);
      if (samples.stream().allMatch(loads -> loads.shouldTransfer(partition, receiverId))) {
        samples.forEach(loads -> loads.applyTransfer(partition, receiverId));
        transfers.put(partition.id(), receiverId);
      }
    }
    return transfers;
  }

  /** One sample, and the loads that it puts on the nodes after the transfers planned so far. */
  private static final class Loads {
    private final Map<Integer, Double> partitionLoads;
    private final Map<Integer, Double> nodeLoads = new HashMap<>();

    Loads(Placement placement, Map<Integer, Double> partitionLoads) {
      this.partitionLoads = partitionLoads;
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
