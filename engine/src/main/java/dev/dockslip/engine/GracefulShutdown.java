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
 * peers that shut down with it. They need its replicas to commit their last call results. A peer
 * that is signalled later does not extend the deadline.
 */
public final class GracefulShutdown {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The wait for a peer that has not reported ends this long before the deadline. */
  private static final long EXIT_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final byte[] REPORT =
      FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.HandoverPending()));

  private final int nodeId;
  private final ReplicationHost replication;
  private final EventLoop eventLoop;
  private final CallScheduler callScheduler;
  private final PeerHandovers peerHandovers;
  private long startNanos;
  private long deadlineNanos;
  private boolean isStarted;
  private boolean isComplete;
  private long nextReportNanos;

  GracefulShutdown(
      int nodeId, ReplicationHost replication, EventLoop eventLoop, CallScheduler callScheduler) {
    this.callScheduler = callScheduler;
    this.nodeId = nodeId;
    this.replication = replication;
    this.eventLoop = eventLoop;
    nextReportNanos = eventLoop.getNanoTime();
    peerHandovers = new PeerHandovers(replication);
  }

  /** Makes the node finish its call attempts and hand over its partitions, from now on. */
  public void start() {
    isStarted = true;
    startNanos = eventLoop.getNanoTime();
    deadlineNanos = startNanos + callScheduler.getMaxTimeoutNanos() + HANDOVER_TIMEOUT_NANOS;
    peerHandovers.tick(startNanos, startNanos, replication.getPlacement());
    replication.startHandover();
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the node should exit although the shutdown is not complete. */
  public boolean hasTimedOut() {
    return isStarted
        && isOverdue()
        && !peerHandovers.hasCommittingConcurrentHandover(eventLoop.getNanoTime());
  }

  /** Responses that have arrived are finite, so the wait for their commits ends. */
  private boolean isOverdue() {
    return eventLoop.getNanoTime() - deadlineNanos >= 0 && !callScheduler.hasResultProgress();
  }

  void tick(long nowNanos, Placement placement) {
    if (!isStarted) {
      return;
    }
    replication.setCommittingResults(callScheduler.hasUncommittedResult());
    boolean isHandoverComplete = replication.isHandoverComplete();
    peerHandovers.tick(nowNanos, startNanos, placement);
    isComplete = isHandoverComplete && !isAwaitingPeers(nowNanos);
    if (!isHandoverComplete && !isOverdue() && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      placement.members().stream()
          .filter(member -> member.id() != nodeId)
          .forEach(member -> replication.sendNoticeToNode(member.id(), REPORT));
    }
  }

  void onReport(int peerId) {
    peerHandovers.addReport(peerId, eventLoop.getNanoTime());
  }

  private boolean isAwaitingPeers(long nowNanos) {
    boolean hasServices = callScheduler.getMaxTimeoutNanos() > 0;
    return peerHandovers.hasPendingHandover()
        || (hasServices
            && peerHandovers.mayHaveUnreportedHandover()
            && deadlineNanos - nowNanos > EXIT_MARGIN_NANOS);
  }
}
