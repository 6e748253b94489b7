package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that have completed the copy of a repair or drain, but do not keep up with its
 * log, as with a slow disk. The copy itself has no timeout: its receiver reports a wait reason.
 */
final class SlowReceivers {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowReceivers.class);
  private static final long PROMOTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long EXCLUSION_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A move that has left this many receivers keeps the next, since its leader may be the cause. */
  private static final int MAX_ABANDONED_RECEIVER_COUNT = 2;

  private record Learner(int partition, int generation, int nodeId) {}

  private final ReportTable reports;
  private final Map<Integer, Long> expiryNanosByNodeId = new HashMap<>();
  private Map<Learner, Long> waitNanosByLearner = Map.of();

  SlowReceivers(ReportTable reports) {
    this.reports = reports;
  }

  /**
   * Returns the nodes that should receive a replica only if no other can. Each call counts as
   * {@link Controller#TICK_NANOS}, and ignores reports before {@code minTimeNanos}.
   */
  Set<Integer> updateSlowIds(Placement placement, long nowNanos, long minTimeNanos) {
    expiryNanosByNodeId.values().removeIf(expiryNanos -> nowNanos >= expiryNanos);
    Map<Learner, Long> previous = waitNanosByLearner;
    waitNanosByLearner = new HashMap<>();
    for (Placement.Partition partition : placement.partitions()) {
      ReportTable.GroupReport report =
          partition.isMoving() ? reports.findGroupReport(partition.id(), minTimeNanos) : null;
      if (report == null || report.status().generation() != partition.generation()) {
        continue;
      }
      List<Integer> inSyncIds = report.status().inSyncReplicas();
      for (int nodeId : partition.joining()) {
        if (inSyncIds.contains(nodeId)) {
          expiryNanosByNodeId.remove(nodeId);
        } else if (canTimeOut(placement, partition, nodeId, inSyncIds)) {
          ReportTable.NodeReport receiver = reports.findNodeReport(nodeId, minTimeNanos);
          long addedNanos =
              receiver == null || receiver.hasWaitReasons() ? 0 : Controller.TICK_NANOS;
          Learner learner = new Learner(partition.id(), partition.generation(), nodeId);
          waitNanosByLearner.put(learner, previous.getOrDefault(learner, 0L) + addedNanos);
        }
      }
    }
    waitNanosByLearner.forEach(
        (learner, waitNanos) -> {
          if (waitNanos >= PROMOTION_TIMEOUT_NANOS) {
            expiryNanosByNodeId.put(learner.nodeId(), nowNanos + EXCLUSION_NANOS);
            if (previous.getOrDefault(learner, 0L) < PROMOTION_TIMEOUT_NANOS) {
              LOGGER.warn(
                  "Node {} has copied partition {}, but does not keep up with its log; check its disk and CPU",
                  learner.nodeId(),
                  learner.partition());
            }
          }
        });
    return Set.copyOf(expiryNanosByNodeId.keySet());
  }

  /** After one promotion, the next may wait for the removal of a voter instead of its learner. */
  private static boolean canTimeOut(
      Placement placement, Placement.Partition partition, int nodeId, List<Integer> inSyncIds) {
    return !partition.leaving().contains(nodeId)
        && ReplicaPlanner.blocksRepair(placement, partition, nodeId, Set.of(nodeId))
        && Collections.disjoint(partition.joining(), inSyncIds)
        && canAbandonReceiver(partition);
  }

  /** Returns whether the move of {@code partition} may be redirected from a slow receiver. */
  static boolean canAbandonReceiver(Placement.Partition partition) {
    return partition.joining().stream().filter(partition.leaving()::contains).count()
        < MAX_ABANDONED_RECEIVER_COUNT;
  }
}
