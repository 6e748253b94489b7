package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response.DiskUsage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/**
 * Decides, for one plan, which nodes have the disk space to receive a replica. A node that a copy
 * takes below {@code limits.min-free-disk} stays there, and two such nodes make the partitions that
 * they share refuse input.
 *
 * <p>The safety factor is generous. While no disk is low, one node may therefore receive more than
 * seems to fit.
 */
final class ReceiverCapacity {
  /** A receiver needs this multiple of a copy's size, since it also stores the rows of the log. */
  private static final int SAFETY_FACTOR = 2;

  private final IntToLongFunction partitionBytes;
  private final Map<Integer, DiskUsage> diskUsages;
  private final Map<Integer, Integer> partitionCounts = new HashMap<>();
  private final Map<Integer, Long> reservedBytes = new HashMap<>();

  /** The nodes that are low on disk space, or receive more than seems to fit. */
  private final Set<Integer> overcommittedIds;

  private boolean isRepairBlocked;
  private boolean hasFoundShortage;

  /**
   * {@code diskUsages} lacks the nodes that have reported none, and {@code partitionBytes} returns
   * 0 for such a partition id.
   */
  ReceiverCapacity(
      Placement placement,
      Set<Integer> lowDiskIds,
      Map<Integer, DiskUsage> diskUsages,
      IntToLongFunction partitionBytes) {
    this.partitionBytes = partitionBytes;
    this.diskUsages = diskUsages;
    overcommittedIds = new HashSet<>(lowDiskIds);
    for (Placement.Partition partition : placement.partitions()) {
      for (int nodeId : partition.replicas()) {
        partitionCounts.merge(nodeId, partition.joining().contains(nodeId) ? 0 : 1, Integer::sum);
        isRepairBlocked |= ReplicaPlanner.blocksRepair(placement, partition, nodeId, lowDiskIds);
      }
    }
    for (Placement.Partition partition : placement.partitions()) {
      partition.getTarget().stream()
          .filter(partition.joining()::contains)
          .forEach(nodeId -> reserveSpace(partition, nodeId));
    }
  }

  /** Returns whether a move may copy {@code group} to {@code nodeId}. */
  boolean canReceive(Placement.Partition group, int nodeId) {
    if (group.replicas().contains(nodeId) || hasSpace(group, nodeId)) {
      return true;
    }
    hasFoundShortage = true;
    return Set.of(nodeId).containsAll(overcommittedIds);
  }

  /** Records a running or planned copy of {@code group} to {@code nodeId}. */
  void reserveSpace(Placement.Partition group, int nodeId) {
    if (!hasSpace(group, nodeId)) {
      overcommittedIds.add(nodeId);
    }
    reservedBytes.merge(nodeId, estimateCopyBytes(group).orElse(0), Long::sum);
  }

  /** Returns whether a candidate has lacked space, so that later reports can change the plan. */
  boolean hasFoundShortage() {
    return hasFoundShortage;
  }

  /** Returns whether {@code nodeId} has space for {@code group}, with the safety factor. */
  boolean hasSpace(Placement.Partition group, int nodeId) {
    if (group.id() == Placement.CONTROL_GROUP_ID) {
      return true;
    }
    DiskUsage usage = diskUsages.get(nodeId);
    OptionalLong copyBytes = estimateCopyBytes(group);
    if (usage == null || copyBytes.isEmpty()) {
      // The low disk of a node without partitions restricts no input.
      return !isRepairBlocked || partitionCounts.getOrDefault(nodeId, 0) == 0;
    }
    return usage.availableBytes() - reservedBytes.getOrDefault(nodeId, 0L)
        >= SAFETY_FACTOR * copyBytes.getAsLong();
  }

  private OptionalLong estimateCopyBytes(Placement.Partition group) {
    if (group.id() == Placement.CONTROL_GROUP_ID) {
      return OptionalLong.of(0);
    }
    long reportedBytes = partitionBytes.applyAsLong(group.id());
    return reportedBytes > 0 ? OptionalLong.of(reportedBytes) : estimateAverageBytes(group);
  }

  /** Returns the size of a replica's average partition, while the leader has not reported. */
  private OptionalLong estimateAverageBytes(Placement.Partition group) {
    LongStream.Builder estimates = LongStream.builder();
    for (int nodeId : group.replicas()) {
      DiskUsage usage = diskUsages.get(nodeId);
      if (usage != null && !group.joining().contains(nodeId)) {
        estimates.add(usage.dataBytes() / partitionCounts.getOrDefault(nodeId, 1));
      }
    }
    return estimates.build().min();
  }
}
