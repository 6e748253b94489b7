package dev.dockslip.engine;

import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node that shuts down may exit: once its own handover is complete, and those of the
 * peers that shut down with it. They need its replicas to commit their last call results.
 */
public final class GracefulShutdown {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final byte[] REPORT =
      FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.HandoverPending()));

  private final int nodeId;
  private final ReplicationHost replication;
  private final EventLoop eventLoop;
  private final CallScheduler callScheduler;
  private long deadlineNanos;
  private boolean isStarted;
  private boolean isComplete;
  private long nextReportNanos;
  private long reportExpiryNanos;

  GracefulShutdown(
      int nodeId, ReplicationHost replication, EventLoop eventLoop, CallScheduler callScheduler) {
    this.callScheduler = callScheduler;
    this.nodeId = nodeId;
    this.replication = replication;
    this.eventLoop = eventLoop;
    nextReportNanos = eventLoop.getNanoTime();
    reportExpiryNanos = nextReportNanos;
  }

  /** Makes the node finish its call attempts and hand over its partitions, from now on. */
  public void start() {
    isStarted = true;
    deadlineNanos =
        eventLoop.getNanoTime() + callScheduler.getMaxTimeoutNanos() + HANDOVER_TIMEOUT_NANOS;
    replication.startHandover();
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the node should exit although the shutdown is not complete. */
  public boolean hasTimedOut() {
    return isStarted && isOverdue() && eventLoop.getNanoTime() - reportExpiryNanos >= 0;
  }

  /** Responses that have arrived are finite, so the wait for their commits ends. */
  private boolean isOverdue() {
    return eventLoop.getNanoTime() - deadlineNanos >= 0 && !callScheduler.hasRecentCommit();
  }

  void tick(long nowNanos, Placement placement) {
    if (!isStarted) {
      return;
    }
    boolean isHandoverComplete = replication.isHandoverComplete();
    isComplete = isHandoverComplete && nowNanos - reportExpiryNanos >= 0;
    if (!isHandoverComplete && !isOverdue() && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      placement.members().stream()
          .filter(member -> member.id() != nodeId)
          .forEach(member -> replication.sendToNode(member.id(), REPORT));
    }
  }

  void onReport() {
    reportExpiryNanos = eventLoop.getNanoTime() + REPORT_LIFETIME_NANOS;
  }
}
