package dev.dockslip.engine.message;

import dev.dockslip.engine.message.DeliveryTimes.SenderReport;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells all nodes up to when the messages of the partitions that this node leads have been
 * accepted, and collects their reports. A node starts once it has an outbox or has received a
 * report, so a cluster that has never had a message sends nothing. Runs on the event loop. See
 * journal/message-watermark.md.
 */
public final class OutboxReports {
  /** The format from which nodes send reports, and messages have their commit times. */
  public static final int FORMAT_VERSION = 5;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A report without news is repeated, because the last one may have been lost. */
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A leader's time advances with each heartbeat. A smaller step is the jitter of its clock. */
  private static final long MIN_PROGRESS_MILLIS = 5;

  /** Leaves most of a timer's longest wait for the delivery. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Between those bounds, a node sends one report per this time on average. */
  private static final long REPORT_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final int nodeId;
  private final BiConsumer<Integer, byte[]> peerSender;
  private final Map<Integer, OutboxProgress> leadersByPartition = new ConcurrentSkipListMap<>();
  private final Map<Integer, SenderReport> reportsByPartition = new HashMap<>();
  private volatile boolean isActive;
  private volatile DeliveryTimes deliveryTimes = DeliveryTimes.UNKNOWN;
  private @Nullable Long lastReportNanos;
  private Response.OutboxReport lastReport = new Response.OutboxReport(List.of(), List.of());
  private boolean hasNewReport;

  public OutboxReports(int nodeId, BiConsumer<Integer, byte[]> peerSender) {
    this.nodeId = nodeId;
    this.peerSender = peerSender;
  }

  /** Records that the cluster has, or has had, messages between keys. Thread-safe. */
  public void activate() {
    isActive = true;
  }

  /** Thread-safe. */
  public boolean isActive() {
    return isActive;
  }

  /** Returns whether this node has started to send reports. */
  public boolean isReporting() {
    return lastReportNanos != null;
  }

  /** Thread-safe. */
  public DeliveryTimes getDeliveryTimes() {
    return deliveryTimes;
  }

  /** Reports {@code progress}, which must have all outboxes, until its term ends. Thread-safe. */
  public void addLeader(OutboxProgress progress) {
    leadersByPartition.put(progress.getPartition(), progress);
  }

  public void handleReport(Response.OutboxReport report) {
    isActive = true;
    hasNewReport = true;
    Map<Integer, Long> pendingTimes = new HashMap<>();
    report.targets().forEach(target -> pendingTimes.put(target.partition(), target.pendingTime()));
    for (Response.OutboxReport.Sender sender : report.senders()) {
      reportsByPartition.put(sender.partition(), new SenderReport(sender, pendingTimes));
    }
  }

  public void tick(long nowNanos, Placement placement) {
    if (!isActive || placement.formatVersion() < FORMAT_VERSION) {
      return;
    }
    if (lastReportNanos == null || nowNanos - lastReportNanos >= MIN_INTERVAL_NANOS) {
      sendReportsIfDue(nowNanos, placement);
    }
    if (hasNewReport) {
      hasNewReport = false;
      deliveryTimes = DeliveryTimes.combineReports(placement, reportsByPartition);
    }
  }

  /** Forgets the leader of {@code progress}, whose term has ended. Thread-safe. */
  public void removeLeader(OutboxProgress progress) {
    leadersByPartition.remove(progress.getPartition(), progress);
  }

  private void sendReportsIfDue(long nowNanos, Placement placement) {
    List<Placement.Member> members =
        placement.members().stream()
            .filter(member -> member.state() != Placement.MemberState.REMOVED)
            .toList();
    long intervalNanos = Math.min(members.size() * REPORT_SPACING_NANOS, MAX_INTERVAL_NANOS);
    if (lastReportNanos != null && nowNanos - lastReportNanos < intervalNanos) {
      return;
    }
    Response.OutboxReport report = createReport();
    if (lastReportNanos != null
        && nowNanos - lastReportNanos < REPEAT_INTERVAL_NANOS
        && !hasNews(report)) {
      return;
    }
    lastReportNanos = nowNanos;
    lastReport = report;
    handleReport(report);
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, report));
    for (Placement.Member member : members) {
      if (member.id() != nodeId) {
        peerSender.accept(member.id(), frame);
      }
    }
  }

  private boolean hasNews(Response.OutboxReport report) {
    return findEarliestTime(report) - findEarliestTime(lastReport) >= MIN_PROGRESS_MILLIS
        || !report.targets().equals(lastReport.targets());
  }

  private static long findEarliestTime(Response.OutboxReport report) {
    return report.senders().stream().mapToLong(Response.OutboxReport.Sender::time).min().orElse(0);
  }

  private Response.OutboxReport createReport() {
    List<Response.OutboxReport.Sender> senders = new ArrayList<>();
    Map<Integer, Long> pendingTimesByTarget = new TreeMap<>();
    for (OutboxProgress progress : leadersByPartition.values()) {
      Response.OutboxReport.Sender sender = progress.describeSender(pendingTimesByTarget);
      if (sender != null) {
        senders.add(sender);
      }
    }
    return new Response.OutboxReport(
        senders,
        pendingTimesByTarget.entrySet().stream()
            .map(entry -> new Response.OutboxReport.Target(entry.getKey(), entry.getValue()))
            .toList());
  }
}
