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

  /** That of Raft's heartbeats, with which a leader's reported time advances. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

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
    lastReportNanos = nowNanos;
    Response.OutboxReport report = createReport();
    handleReport(report);
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, report));
    for (Placement.Member member : members) {
      if (member.id() != nodeId) {
        peerSender.accept(member.id(), frame);
      }
    }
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
