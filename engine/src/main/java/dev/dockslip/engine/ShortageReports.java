package dev.dockslip.engine;

import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.limit.PartitionShortage.Restriction;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.Shortage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which nodes have a {@link Shortage}. Such a node tells its peers so repeatedly, and a
 * report that is not repeated expires, so a healthy cluster sends nothing.
 */
final class ShortageReports {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final List<Shortage> MOST_RESTRICTIVE_FIRST =
      List.of(Shortage.DISK_RESERVE, Shortage.DISK_SPACE);

  private record Report(int peerId, Shortage shortage) {}

  private final int nodeId;
  private final NodeEnvironment environment;
  private final BiConsumer<Integer, byte[]> peerSender;
  private final Map<Report, Long> expiryNanosByReport = new HashMap<>();
  private Set<Shortage> localShortages = Set.of();
  private long nextReportNanos;

  ShortageReports(int nodeId, NodeEnvironment environment, BiConsumer<Integer, byte[]> peerSender) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.peerSender = peerSender;
    nextReportNanos = environment.eventLoop().getNanoTime();
  }

  /** Samples the local shortages, reports them, and expires the reports of peers. */
  void tick(long nowNanos, Placement placement) {
    expiryNanosByReport.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    localShortages = environment.shortages().get();
    if (!localShortages.isEmpty() && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      localShortages.forEach(shortage -> sendReports(placement, shortage));
    }
  }

  boolean hasLocalShortage() {
    return !localShortages.isEmpty();
  }

  boolean isDiskSpaceLow() {
    return localShortages.contains(Shortage.DISK_SPACE);
  }

  /** Returns the nodes, among this one and those that report to it, that are low on disk space. */
  Set<Integer> findLowDiskIds() {
    Set<Integer> nodeIds = new TreeSet<>(isDiskSpaceLow() ? Set.of(nodeId) : Set.of());
    expiryNanosByReport.keySet().stream()
        .filter(report -> report.shortage() == Shortage.DISK_SPACE)
        .forEach(report -> nodeIds.add(report.peerId()));
    return nodeIds;
  }

  boolean isDiskReserveExhausted() {
    return localShortages.contains(Shortage.DISK_RESERVE);
  }

  void onReport(int peerId, Shortage shortage) {
    expiryNanosByReport.put(
        new Report(peerId, shortage),
        environment.eventLoop().getNanoTime() + REPORT_LIFETIME_NANOS);
  }

  /**
   * Returns what restricts {@code partition} while this node leads it, or null.
   *
   * <p>Learners, and followers that are a minority of {@code voters}, may fill their disks: they
   * then stop, like any failed node, instead of making their partitions unavailable.
   */
  @Nullable PartitionShortage findShortage(
      Placement placement, int partition, List<Integer> voters) {
    if (localShortages.isEmpty() && expiryNanosByReport.isEmpty()) {
      return null;
    }
    List<Integer> replicas = placement.getGroup(partition).replicas();
    for (Shortage shortage : MOST_RESTRICTIVE_FIRST) {
      List<Integer> nodeIds = listAffectedNodeIds(replicas, shortage);
      boolean isTolerated =
          !localShortages.contains(shortage)
              && 2 * nodeIds.stream().filter(voters::contains).count() < voters.size();
      if (!nodeIds.isEmpty() && !isTolerated) {
        return describeShortage(shortage, nodeIds);
      }
    }
    return null;
  }

  private static PartitionShortage describeShortage(Shortage shortage, List<Integer> nodeIds) {
    return switch (shortage) {
      case DISK_RESERVE ->
          new PartitionShortage(
              Restriction.HANDLERS,
              "is low on disk space on nodes %s, and runs no handler until space is freed"
                  .formatted(nodeIds));
      case DISK_SPACE ->
          new PartitionShortage(Restriction.INPUT, "is low on disk space on nodes " + nodeIds);
    };
  }

  private List<Integer> listAffectedNodeIds(List<Integer> nodeIds, Shortage shortage) {
    return nodeIds.stream()
        .filter(
            id ->
                id == nodeId
                    ? localShortages.contains(shortage)
                    : expiryNanosByReport.containsKey(new Report(id, shortage)))
        .toList();
  }

  /** Reports to the nodes that share a partition with this one, and to the control group. */
  private void sendReports(Placement placement, Shortage shortage) {
    byte[] report =
        FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.ShortageReport(shortage)));
    placement.listGroups().stream()
        .filter(
            group -> group.id() == Placement.CONTROL_GROUP_ID || group.replicas().contains(nodeId))
        .flatMap(group -> group.replicas().stream())
        .filter(peerId -> peerId != nodeId)
        .distinct()
        .forEach(peerId -> peerSender.accept(peerId, report));
  }
}
