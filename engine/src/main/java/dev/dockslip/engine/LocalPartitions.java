package dev.dockslip.engine;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.partition.LoadSampler;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.replication.GroupProgress;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The partitions that have a replica on this node, and the placement that assigns them. */
final class LocalPartitions {
  private final int nodeId;
  private final Map<Integer, Partition> partitions = new LinkedHashMap<>();
  private volatile Placement placement;
  private long shareCount;

  LocalPartitions(int nodeId, Placement placement) {
    this.nodeId = nodeId;
    this.placement = placement;
    shareCount = countShares(placement, nodeId);
  }

  /**
   * Returns the current placement, with the addresses of this node's configuration. Thread-safe.
   */
  Placement getPlacement() {
    return placement;
  }

  /**
   * Returns a thread-safe supplier of the current placement, or of an earlier one once a timeline
   * lacks {@code partition}. Its engine may still take a step before it is closed.
   */
  Supplier<Placement> createPlacementSupplier(int partition) {
    AtomicReference<Placement> supplied = new AtomicReference<>(placement);
    return () -> {
      Placement latest = placement;
      Placement previous = requireNonNull(supplied.get());
      if (latest.timelineId() != previous.timelineId()) {
        if (!previous.getGroup(partition).isSameSplit(latest.findPartitionById(partition))) {
          return previous;
        }
        supplied.set(latest);
      }
      return latest;
    };
  }

  /** Adopts {@code newPlacement}, and forgets the partitions that have left this node. */
  void setPlacement(Placement newPlacement) {
    placement = newPlacement.finishSplitsOf(placement);
    shareCount = countShares(newPlacement, nodeId);
    partitions
        .keySet()
        .removeIf(
            id -> {
              Placement.Partition partition = newPlacement.findPartitionById(id);
              return partition == null || !partition.replicas().contains(nodeId);
            });
  }

  /**
   * Anticipates the control group: a local leader has seen that {@code childIds} own their ranges.
   */
  void finishSplits(List<Integer> childIds) {
    placement = placement.finishSplits(childIds);
  }

  void addPartition(int id, Partition partition) {
    partitions.put(id, partition);
  }

  void removePartition(int id) {
    partitions.remove(id);
  }

  @Nullable Partition findPartition(int id) {
    return partitions.get(id);
  }

  void routeRequest(Caller caller, Request.ToPartition request, int byteCount) {
    Partition partition = partitions.get(request.partition());
    if (partition != null) {
      partition.handleRequest(caller, request, byteCount);
    } else {
      // An id above all known ones may be that of a child whose split this node has not seen yet.
      boolean mayExist =
          placement.findPartitionById(request.partition()) != null
              || (request.partition() < Placement.CONTROL_GROUP_ID
                  && placement.partitions().stream()
                      .allMatch(known -> known.id() < request.partition()));
      ErrorCode code = mayExist ? ErrorCode.NOT_LEADER : ErrorCode.INVALID_REQUEST;
      caller.respond(
          new Response.Failure(
              code, "node " + nodeId + " has no replica of partition " + request.partition()));
    }
  }

  /** Returns one replica's share of {@code maxRowBytes}. */
  long computeShare(long maxRowBytes) {
    return Math.ceilDiv(maxRowBytes, shareCount);
  }

  void tick(long nowNanos, ShortageReports shortages, long maxRowBytes) {
    long shareBytes = computeShare(maxRowBytes);
    partitions.forEach(
        (id, partition) -> {
          partition.setMaxDirtyBytes(shareBytes);
          partition.tick(nowNanos, shortages.findShortage(placement, id, partition.listVoters()));
        });
    // Deletions end a shortage only once they are checkpointed.
    if (shortages.hasLocalShortage()) {
      partitions.values().forEach(partition -> partition.reclaimSpaceIfDue(nowNanos));
    }
  }

  boolean haveLeadersSwitched() {
    return partitions.values().stream().noneMatch(Partition::hasOutdatedLeader);
  }

  /** Returns whether each partition has a leader that serves, unless it is moving or pending. */
  boolean areReady() {
    return partitions.entrySet().stream()
        .allMatch(
            entry ->
                entry.getValue().isReady()
                    || placement.getGroup(entry.getKey()).isMoving()
                    || placement.getGroup(entry.getKey()).isPending());
  }

  List<Response.Leader> listLeaders() {
    return partitions.entrySet().stream()
        .filter(entry -> !placement.getGroup(entry.getKey()).isPending())
        .map(entry -> entry.getValue().getLeader())
        .toList();
  }

  Response.GroupStatus createGroupStatus(GroupProgress progress) {
    Partition partition = partitions.get(progress.group());
    LoadSampler.Load load = partition == null ? LoadSampler.Load.NONE : partition.getLoad();
    return new Response.GroupStatus(
        progress.group(),
        progress.term(),
        progress.generation(),
        progress.settled(),
        progress.inSyncReplicas(),
        progress.maxLagEntries(),
        load.runsPerSecond(),
        load.commitLatencyMicros(),
        load.hotKeys(),
        partition != null && partition.areCallsSuspended(),
        placement.getGroup(progress.group()).isPending(),
        load.busyShare(),
        partition == null ? 0 : partition.getStoredBytes() + progress.logBytes(),
        partition == null ? 0 : partition.getDivisibleBytes());
  }

  void close() {
    partitions.values().forEach(Partition::close);
  }

  /** A node that is still being filled will end up with about the average number of replicas. */
  private static long countShares(Placement placement, int nodeId) {
    long localCount =
        placement.partitions().stream()
            .filter(partition -> partition.replicas().contains(nodeId))
            .count();
    if (localCount == 0) {
      return 1;
    }
    int replicaCount = placement.partitions().size() * placement.getReplicaCount();
    long eligibleCount = placement.members().stream().filter(Placement.Member::isEligible).count();
    return Math.max(localCount, replicaCount / Math.max(1, eligibleCount));
  }
}
