package dev.dockslip.engine;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Tracks which nodes are low on disk space. Such a node tells its peers so repeatedly, and a report
 * that is not repeated expires, so a cluster with enough space sends nothing.
 */
final class DiskSpaceReports {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final byte[] REPORT =
      FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.DiskSpaceLow()));

  private final int nodeId;
  private final NodeEnvironment environment;
  private final BiConsumer<Integer, byte[]> peerSender;
  private final Map<Integer, Long> expiryNanosByPeerId = new HashMap<>();
  private boolean isLow;
  private long nextReportNanos;

  DiskSpaceReports(
      int nodeId, NodeEnvironment environment, BiConsumer<Integer, byte[]> peerSender) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.peerSender = peerSender;
    nextReportNanos = environment.eventLoop().getNanoTime();
  }

  /** Samples the local disk, reports to the nodes that share a partition, and expires reports. */
  void tick(long nowNanos, Placement placement) {
    expiryNanosByPeerId.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    isLow = environment.isDiskSpaceLow().getAsBoolean();
    if (isLow && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      placement.partitions().stream()
          .filter(partition -> partition.replicas().contains(nodeId))
          .flatMap(partition -> partition.replicas().stream())
          .filter(peerId -> peerId != nodeId)
          .distinct()
          .forEach(peerId -> peerSender.accept(peerId, REPORT));
    }
  }

  boolean isLow() {
    return isLow;
  }

  void onReport(int peerId) {
    expiryNanosByPeerId.put(peerId, environment.eventLoop().getNanoTime() + REPORT_LIFETIME_NANOS);
  }

  /**
   * Returns the nodes because of which {@code partition} must refuse input while this node leads
   * it. The list is empty if this node and a majority of the replicas have space: one full follower
   * then stops, like any failed node, instead of making its partitions unavailable.
   */
  List<Integer> findLimitingNodeIds(Placement placement, int partition) {
    if (isLow) {
      return List.of(nodeId);
    }
    if (expiryNanosByPeerId.isEmpty()) {
      return List.of();
    }
    List<Integer> replicas = requireNonNull(placement.findPartitionById(partition)).replicas();
    List<Integer> lowIds = replicas.stream().filter(expiryNanosByPeerId::containsKey).toList();
    return 2 * lowIds.size() >= replicas.size() ? lowIds : List.of();
  }
}
