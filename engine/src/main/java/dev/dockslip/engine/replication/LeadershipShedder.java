package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Hands a saturated node's partitions over in steps, the busier ones first. */
final class LeadershipShedder {
  /** The time in which a successor's reports show what the previous step has cost it. */
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final int PARTITIONS_PER_HANDOVER = 4;

  private final HostContext host;
  private long nextStepNanos;
  private int handoverCount;

  LeadershipShedder(HostContext host) {
    this.host = host;
    nextStepNanos = host.loop.getNanoTime();
  }

  /**
   * Starts the next step's handovers to nodes that satisfy {@code isTarget}, if it is due.
   *
   * @param isStarved if false, the busiest partition stays, since it may saturate any other node
   */
  void shedPartitions(IntPredicate isTarget, boolean isStarved, long nowNanos) {
    if (nowNanos - nextStepNanos < 0) {
      return;
    }
    List<PartitionReplica> leaders =
        host.replicas.values().stream()
            .filter(replica -> replica.getLeaderId() == host.nodeId)
            .filter(replica -> replica.getStatus().partition() != Placement.CONTROL_GROUP_ID)
            .sorted(Comparator.comparingLong(PartitionReplica::getRecentCommandBytes).reversed())
            .toList();
    int remainingCount = Math.ceilDiv(leaders.size(), PARTITIONS_PER_HANDOVER);
    for (int index = isStarved ? 0 : 1; index < leaders.size() && remainingCount > 0; index++) {
      PartitionReplica leader = leaders.get(index);
      List<Integer> targetIds =
          leader.listHealthyFollowers().stream().filter(isTarget::test).sorted().toList();
      // A handover would restart the copy, but a starved node is unlikely to finish it.
      boolean isCopying =
          leader.countOutgoingSnapshots() > 0 || host.isSplitting(leader.getStatus().partition());
      if (!targetIds.isEmpty() && (isStarved || !isCopying)) {
        leader.transferLeadership(targetIds.get(Math.floorMod(handoverCount++, targetIds.size())));
        remainingCount--;
        nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
      }
    }
  }
}
