package dev.dockslip.verification.simulation;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Watches the healed cluster: when it was last unsettled, and whether its leaders stay. */
final class HealthMonitor {
  /**
   * The time after the cluster is first ready in which elections may follow from the faults. A
   * change of a partition's own assignment, or the start or end of a hold for a replica's saturated
   * log, starts it again for that partition.
   */
  private static final Duration ELECTION_PERIOD = Duration.ofSeconds(10);

  /** The time after an election in which clients may still be reconnecting. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(2);

  /** A partition's highest term, and the node that leads in it, or 0. */
  private record Leadership(long term, int leaderId) {}

  private final SimulatedCluster cluster;
  private final Map<Integer, Leadership> settledLeaderships = new HashMap<>();
  private final Map<Integer, Long> electionPeriodEndsNanos = new HashMap<>();
  private final Set<Integer> heldNodeIds = new HashSet<>();
  private final Set<Integer> slowNodeIds = new HashSet<>();
  private Map<Integer, Leadership> leaderships = Map.of();
  private long lastUnsettledNanos;
  private Placement placement;

  HealthMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    placement = cluster.getPlacement();
  }

  void takeSample() {
    long nowNanos = cluster.getSimulator().getNowNanos();
    Map<Integer, Leadership> current = readLeaderships();
    boolean isReady = isClusterReady();
    if (!isReady || !current.equals(leaderships)) {
      lastUnsettledNanos = nowNanos;
    }
    leaderships = current;
    Set<Integer> previousSlowIds = Set.copyOf(slowNodeIds);
    updateSlowNodes();
    Placement previous = placement;
    placement = cluster.findNewestPlacement();
    for (Placement.Partition partition : placement.partitions()) {
      int id = partition.id();
      if (partition.isMoving()
          || !partition.equals(previous.findPartitionById(id))
          || partition.replicas().stream()
              .anyMatch(
                  nodeId -> slowNodeIds.contains(nodeId) != previousSlowIds.contains(nodeId))) {
        electionPeriodEndsNanos.remove(id);
      }
      if (isReady) {
        electionPeriodEndsNanos.putIfAbsent(id, nowNanos + ELECTION_PERIOD.toNanos());
      }
      if (nowNanos <= electionPeriodEndsNanos.getOrDefault(id, Long.MAX_VALUE)) {
        settledLeaderships.put(id, current.get(id));
      }
    }
  }

  /**
   * Small segments on a slow disk can saturate one node's log without a fault, so that it hands its
   * partitions over. A hold for any other cause explains no election.
   */
  private void updateSlowNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isReady() || !node.isHeldAsSlow()) {
        heldNodeIds.remove(node.getId());
        slowNodeIds.remove(node.getId());
      } else if (heldNodeIds.add(node.getId()) && node.hasSlowSyncWithin(Duration.ofSeconds(1))) {
        slowNodeIds.add(node.getId());
      }
    }
  }

  boolean isClusterReady() {
    return cluster.getNodes().stream().allMatch(node -> node.isReady() || node.isRemoved());
  }

  List<Placement.Partition> listMovingGroups() {
    return placement.listGroups().stream().filter(Placement.Partition::isMoving).toList();
  }

  List<Placement.Partition> listPendingPartitions() {
    return placement.partitions().stream().filter(Placement.Partition::isPending).toList();
  }

  long getHealthySinceNanos() {
    return lastUnsettledNanos + SETTLING_DURATION.toNanos();
  }

  /**
   * Describes an election after the election period, or returns null. One handover to the preferred
   * replica is allowed, because it waits until that replica keeps up with the load.
   */
  @Nullable String findNeedlessElection() {
    for (Placement.Partition partition : placement.partitions()) {
      Leadership settled = requireNonNull(settledLeaderships.get(partition.id()));
      Leadership last = requireNonNull(leaderships.get(partition.id()));
      int preferredId = partition.replicas().getFirst();
      if (last.term() != settled.term()
          && (settled.leaderId() == preferredId
              || !last.equals(new Leadership(settled.term() + 1, preferredId)))) {
        return "healthy partition %d went from %s to %s".formatted(partition.id(), settled, last);
      }
    }
    return null;
  }

  private Map<Integer, Leadership> readLeaderships() {
    Map<Integer, Leadership> result = new HashMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      for (PartitionStatus status : node.getStatus()) {
        result.merge(
            status.partition(),
            new Leadership(status.term(), status.leaderId() == node.getId() ? node.getId() : 0),
            BinaryOperator.maxBy(
                Comparator.comparingLong(Leadership::term).thenComparingInt(Leadership::leaderId)));
      }
    }
    return result;
  }
}
