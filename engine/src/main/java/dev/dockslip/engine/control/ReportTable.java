package dev.dockslip.engine.control;

import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the nodes have reported to the current controller. */
final class ReportTable {
  /** A new leader's first measurements include time in which it did not lead. */
  private static final long LOAD_WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The weight of the latest measurement in a partition's moving average. */
  private static final double LOAD_SMOOTHING = 0.25;

  /** These describe a node that is slow, and not one that waits for something. */
  private static final Set<String> SLOWNESS_REASONS =
      Set.of(ReplicationHost.SLOW_NODE_REASON, ReplicationHost.LOG_STALL_REASON);

  record NodeReport(
      Placement.Member member,
      long placementVersion,
      int maxFormatVersion,
      boolean hasDivergedCopy,
      boolean isSlow,
      boolean hasWaitReasons,
      long timeNanos) {}

  /**
   * The latest report of a group's latest leader.
   *
   * @param termStartNanos the time of the first report in that term
   * @param inSyncChangeNanos the time of the first report with the current replicas in sync
   * @param runsPerSecond a moving average, across leaders
   */
  record GroupReport(
      int leaderId,
      Response.GroupStatus status,
      long timeNanos,
      long termStartNanos,
      long inSyncChangeNanos,
      double runsPerSecond) {}

  private final Map<Integer, NodeReport> nodes = new TreeMap<>();
  private final Map<Integer, GroupReport> groups = new HashMap<>();

  void addReport(Response.NodeStatus report, long nowNanos) {
    int nodeId = report.member().id();
    nodes.put(
        nodeId,
        new NodeReport(
            report.member(),
            report.placementVersion(),
            report.maxFormatVersion(),
            report.waitReasons().contains(ReplicationHost.DIVERGED_COPY_REASON),
            report.waitReasons().contains(ReplicationHost.SLOW_NODE_REASON),
            !SLOWNESS_REASONS.containsAll(report.waitReasons()),
            nowNanos));
    for (Response.GroupStatus status : report.ledGroups()) {
      GroupReport previous = groups.get(status.group());
      if (previous == null) {
        groups.put(
            status.group(),
            new GroupReport(nodeId, status, nowNanos, nowNanos, nowNanos, status.runsPerSecond()));
      } else if (status.term() >= previous.status().term()) {
        long termStartNanos =
            status.term() == previous.status().term() ? previous.termStartNanos() : nowNanos;
        long inSyncChangeNanos =
            status.inSyncReplicas().equals(previous.status().inSyncReplicas())
                ? previous.inSyncChangeNanos()
                : nowNanos;
        double weight = nowNanos - termStartNanos < LOAD_WARM_UP_NANOS ? 0 : LOAD_SMOOTHING;
        double runsPerSecond =
            weight * status.runsPerSecond() + (1 - weight) * previous.runsPerSecond();
        groups.put(
            status.group(),
            new GroupReport(
                nodeId, status, nowNanos, termStartNanos, inSyncChangeNanos, runsPerSecond));
      }
    }
  }

  Collection<NodeReport> getNodeReports() {
    return nodes.values();
  }

  /** Returns the node's report, or null if it has sent none since {@code minTimeNanos}. */
  @Nullable NodeReport findNodeReport(int nodeId, long minTimeNanos) {
    NodeReport report = nodes.get(nodeId);
    return report != null && report.timeNanos() >= minTimeNanos ? report : null;
  }

  /** Returns the group's report, or null if no leader has sent one since {@code minTimeNanos}. */
  @Nullable GroupReport findGroupReport(int group, long minTimeNanos) {
    GroupReport report = groups.get(group);
    return report != null && report.timeNanos() >= minTimeNanos ? report : null;
  }

  /**
   * Returns, for each leader since {@code minTimeNanos}, the latencies of its groups with input.
   */
  Map<Integer, List<Long>> getCommitLatencyMicros(long minTimeNanos) {
    Map<Integer, List<Long>> latencyMicrosByNodeId = new HashMap<>();
    for (GroupReport report : groups.values()) {
      if (report.timeNanos() >= minTimeNanos) {
        List<Long> latencyMicros =
            latencyMicrosByNodeId.computeIfAbsent(report.leaderId(), _ -> new ArrayList<>());
        if (report.status().commitLatencyMicros() > 0) {
          latencyMicros.add(report.status().commitLatencyMicros());
        }
      }
    }
    return latencyMicrosByNodeId;
  }

  /** Returns the size of the rows and the log of {@code group}, or 0 if it is unknown. */
  long getCopyBytes(int group) {
    GroupReport report = groups.get(group);
    return report == null ? 0 : report.status().storedBytes();
  }

  double getBusyShare(int group) {
    GroupReport report = groups.get(group);
    return report == null ? 0 : report.status().busyShare();
  }

  double getRunsPerSecond(int group) {
    GroupReport report = groups.get(group);
    return report == null ? 0 : report.runsPerSecond();
  }
}
