package dev.dockslip.engine.message;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Up to when the messages of all partitions have been accepted, by their reports. Immutable. */
public final class DeliveryTimes {
  static final DeliveryTimes UNKNOWN = new DeliveryTimes(CommitTimes.UNKNOWN_TIME, List.of());

  /** The latest report of one partition, with the pending times of its leader's node. */
  record SenderReport(Response.OutboxReport.Sender sender, Map<Integer, Long> pendingTimes) {}

  private final long time;
  private final List<Map<Integer, Long>> pendingTimes;

  private DeliveryTimes(long time, List<Map<Integer, Long>> pendingTimes) {
    this.time = time;
    this.pendingTimes = pendingTimes;
  }

  /**
   * Combines the reports of all partitions that own keys. A parent's report names its children, so
   * that one counts from its cutover, even if {@code placement} does not show that yet.
   */
  static DeliveryTimes combineReports(
      Placement placement, Map<Integer, SenderReport> reportsByPartition) {
    long time = Long.MAX_VALUE;
    Set<Map<Integer, Long>> pendingTimes = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Integer> senderIds = new HashSet<>();
    List<Integer> lastChildIds = new ArrayList<>();
    for (Placement.Partition partition : placement.partitions()) {
      Placement.Origin origin = partition.origin();
      SenderReport parent = origin == null ? null : reportsByPartition.get(origin.parentId());
      if (partition.isPending()
          && (parent == null || partition.id() > parent.sender().lastChildId())) {
        continue;
      }
      SenderReport report = reportsByPartition.get(partition.id());
      if (report == null) {
        return UNKNOWN;
      }
      senderIds.add(partition.id());
      if (report.sender().lastChildId() != 0) {
        lastChildIds.add(report.sender().lastChildId());
      }
      time = Math.min(time, report.sender().time());
      pendingTimes.add(report.pendingTimes());
    }
    return senderIds.isEmpty() || !senderIds.containsAll(lastChildIds)
        ? UNKNOWN
        : new DeliveryTimes(time, List.copyOf(pendingTimes));
  }

  /**
   * Returns the time before which every committed message to the range of {@code foundingPartition}
   * has been accepted.
   */
  public long computeTime(int foundingPartition) {
    long earliestTime = time;
    for (Map<Integer, Long> timesByTarget : pendingTimes) {
      earliestTime = Math.min(earliestTime, timesByTarget.getOrDefault(foundingPartition, time));
    }
    return earliestTime;
  }
}
