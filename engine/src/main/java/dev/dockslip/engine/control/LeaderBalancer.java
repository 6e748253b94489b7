package dev.dockslip.engine.control;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
 * A transfer must leave the receiver with less load than the donor had, by a margin, so noise in
 * the measurements cannot send a partition back.
 */
final class LeaderBalancer {
  /** The load of an idle partition, in handler runs per second. It makes idle nodes even out. */
  private static final double BASE_LOAD = 100;

  private static final double MIN_LOAD_RATIO = 1.25;

  /** The difference between two nodes must exceed the partition's load by this factor. */
  private static final double MIN_GAP_RATIO = 1.9;

  private LeaderBalancer() {}

  /** Returns the new preferred leader of each partition that should get one. */
  static Map<Integer, Integer> planTransfers(
      Placement placement, IntToDoubleFunction runsPerSecond, IntPredicate isAvailable) {
    Map<Integer, Double> nodeLoads = new HashMap<>();
    List<Placement.Partition> partitions = new ArrayList<>(placement.partitions());
    for (Placement.Partition partition : partitions) {
      nodeLoads.merge(
          partition.replicas().getFirst(),
          BASE_LOAD + runsPerSecond.applyAsDouble(partition.id()),
          Double::sum);
    }
    partitions.sort(
        Comparator.comparingDouble(partition -> -runsPerSecond.applyAsDouble(partition.id())));
    Set<Integer> visitedIds = new HashSet<>();
    Map<Integer, Integer> transfers = new TreeMap<>();
    for (Placement.Partition partition : partitions) {
      int donorId = partition.replicas().getFirst();
      boolean isBusiestOfNode = visitedIds.add(donorId);
      if (isBusiestOfNode
          || partition.isMoving()
          || !partition.replicas().stream().allMatch(isAvailable::test)) {
        continue;
      }
      int receiverId =
          Collections.min(
              partition.replicas(),
              Comparator.comparing(nodeId -> nodeLoads.getOrDefault(nodeId, 0.0)));
      double load = BASE_LOAD + runsPerSecond.applyAsDouble(partition.id());
      double donorLoad = requireNonNull(nodeLoads.get(donorId));
      double receiverLoad = nodeLoads.getOrDefault(receiverId, 0.0);
      if (donorLoad > MIN_LOAD_RATIO * receiverLoad
          && donorLoad - receiverLoad > MIN_GAP_RATIO * load) {
        nodeLoads.put(donorId, donorLoad - load);
        nodeLoads.put(receiverId, receiverLoad + load);
        transfers.put(partition.id(), receiverId);
      }
    }
    return transfers;
  }
}
