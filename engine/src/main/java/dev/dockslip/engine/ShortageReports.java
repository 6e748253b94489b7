package dev.dockslip.engine;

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

  void onReport(int peerId, Shortage shortage) {
    expiryNanosByReport.put(
        new Report(peerId, shortage),
        environment.eventLoop().getNanoTime() + REPORT_LIFETIME_NANOS);
  }

  /**
   * Returns why {@code partition} must refuse input while this node leads it, or null.
   *
   * <p>A minority of followers may fill their disks: they then stop, like any failed node, instead
   * of making their partitions unavailable. One full row index suffices, because a node whose index
   * outgrows its heap cannot open its rows again.
   */
  @Nullable String describeShortage(Placement placement, int partition) {
    if (localShortages.isEmpty() && expiryNanosByReport.isEmpty()) {
      return null;
    }
    List<Integer> replicas = placement.getGroup(partition).replicas();
    List<Integer> lowDiskIds = listAffectedNodeIds(replicas, Shortage.DISK_SPACE);
    if (isDiskSpaceLow() || 2 * lowDiskIds.size() >= replicas.size()) {
      return "is low on disk space on nodes " + lowDiskIds;
    }
    List<Integer> fullIndexIds = listAffectedNodeIds(replicas, Shortage.ROW_INDEX_MEMORY);
    return fullIndexIds.isEmpty()
        ? null
        : "has reached limits.row-index on nodes %s, which need a larger heap or fewer keys"
            .formatted(fullIndexIds);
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
