package dev.dockslip.server.cli;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Ends the wait for a drain that cannot finish without an operator. */
final class DrainProgress {
  /** Outlasts elections, and the restart of a node. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final int nodeId;
  private long progressNanos;

  DrainProgress(int nodeId, long nowNanos) {
    this.nodeId = nodeId;
    progressNanos = nowNanos;
  }

  /** Throws {@link DockslipException} once no replica has been able to move for too long. */
  void checkStatus(ClusterStatus status, long nowNanos) {
    boolean isDraining =
        status.nodes().stream()
            .noneMatch(node -> node.member().id() == nodeId && node.member().isEligible());
    // A drain waits for the end of a split whose replicas are unknown.
    if (isDraining
        && status.groups().getLast().leaderId() != 0
        && (status.pendingGroups().size() < status.pendingPartitions().size()
            || status.listAllGroups().stream().anyMatch(group -> canMove(group, status)))) {
      progressNanos = nowNanos;
    } else if (nowNanos - progressNanos >= STALL_TIMEOUT.toNanos()) {
      throw new DockslipException(
          DockslipException.Reason.CONFLICT,
          isDraining
              ? "node %d stays draining, but no replica could move for %d s. Each needs a leader and a further active node with disk space. %s"
                  .formatted(nodeId, STALL_TIMEOUT.toSeconds(), describeWaits(status))
              : "another command has activated node " + nodeId);
    }
  }

  /** A replica that works is removed only while all others work. */
  private static boolean canMove(ClusterStatus.GroupState group, ClusterStatus status) {
    Placement.Partition assignment = group.assignment();
    List<Integer> usableIds =
        status.nodes().stream()
            .filter(
                node ->
                    node.reachable()
                        && !node.waitReasons().contains(Response.NodeStatus.LOW_DISK_REASON))
            .map(node -> node.member().id())
            .toList();
    List<Integer> requiredIds =
        assignment.leaving().stream().anyMatch(usableIds::contains)
            ? assignment.getTarget()
            : assignment.getTarget().stream().filter(assignment.joining()::contains).toList();
    return assignment.isMoving() && group.leaderId() != 0 && usableIds.containsAll(requiredIds);
  }

  private static String describeWaits(ClusterStatus status) {
    List<String> waits = new ArrayList<>();
    for (ClusterStatus.NodeState node : status.nodes()) {
      node.waitReasons().forEach(reason -> waits.add("Node " + node.member().id() + ": " + reason));
    }
    return String.join(". ", waits);
  }
}
