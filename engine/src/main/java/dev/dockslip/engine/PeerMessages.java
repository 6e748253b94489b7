package dev.dockslip.engine;

import dev.dockslip.engine.call.ArchivedIntentGate;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.control.ControlPlane;
import dev.dockslip.engine.crash.CrashReporter;
import dev.dockslip.engine.deployment.Deployments;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.message.OutboxRoute;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.recovery.RecoveryCoordinator;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.message.ArchiveMessage;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.List;

/** Passes each message that another node sends outside of Raft to the part that handles it. */
record PeerMessages(
    ReplicationHost replication,
    LocalPartitions partitions,
    ControlPlane controlPlane,
    RecoveryCoordinator recovery,
    CallScheduler callScheduler,
    ArchivedIntentGate archivedIntents,
    EventLoop eventLoop,
    ShortageReports shortages,
    OutboxReports outboxReports,
    CrashReporter crashes,
    GracefulShutdown shutdown,
    Deployments deployments) {
  /** Handles a batch of messages between keys, a report to the control group, or their answers. */
  void handleMessage(int peerId, byte[] bytes) {
    Frame frame = FrameCodec.decode(bytes);
    if (frame.message() instanceof Request.ToPartition request
        && (request instanceof Request.Produce || request instanceof Request.GetLoss)) {
      partitions.routeRequest(
          new Caller(new PeerSession(replication, peerId), frame.requestId()),
          request,
          bytes.length);
    } else if (frame.message() instanceof Request.RegisterInputs registration) {
      partitions.routeRequest(
          new Caller(new RelayedSession(), Frame.NOTIFICATION_ID), registration, bytes.length);
    } else if (frame.message() instanceof Response.OutboxReport report) {
      outboxReports.handleReport(report);
    } else if (frame.message() instanceof Response.ShortageReport report) {
      shortages.onReport(peerId, report.shortage());
    } else if (frame.message() instanceof Response.CrashEvidence evidence) {
      crashes.handleEvidence(peerId, evidence, eventLoop.getNanoTime());
    } else if (frame.message() instanceof Response.HandoverPending) {
      shutdown.onReport(peerId);
    } else if (frame.message() instanceof Response.ArchiveQuery query) {
      replication.queryArchivePositions(positions -> sendProgress(peerId, query, positions));
    } else if (frame.message() instanceof Response.ArchiveProgress progress) {
      archivedIntents.handleProgress(progress, partitions.getPlacement(), eventLoop.getNanoTime());
    } else if (frame.message() instanceof ArchiveMessage message) {
      archivedIntents.handleMessage(
          peerId, message, partitions.getPlacement(), eventLoop.getNanoTime());
    } else if (frame.message() instanceof SplitMessage message) {
      Partition target = partitions.findPartition(message.targetId());
      if (target != null) {
        target.handleSplitMessage(peerId, message);
      }
    } else if (frame.message() instanceof BundleMessage message) {
      deployments.handleMessage(peerId, message);
    } else if (frame.message() instanceof PermitMessage message) {
      callScheduler.handlePermitMessage(peerId, message);
    } else if (frame.message() instanceof RecoveryMessage message) {
      recovery.handleMessage(peerId, message);
    } else if (frame.message() instanceof Response.NodeStatus report) {
      controlPlane.handleReport(peerId, report);
    } else if (frame.message() instanceof Response.DiskUsage usage) {
      controlPlane.handleDiskUsage(peerId, usage);
    } else if (frame.message() instanceof Response.Leader hint) {
      controlPlane.handleControllerHint(hint);
    } else if (frame.message() instanceof Response response) {
      OutboxRoute route = OutboxRoute.fromRequestId(frame.requestId());
      Partition source = partitions.findPartition(route.sourcePartition());
      if (source != null) {
        source.handleOutboxResponse(route, peerId, response);
      }
    }
  }

  /** Stands for a client that is connected to another node, and gets no answer from this one. */
  private record RelayedSession() implements Session {
    @Override
    public void sendFrame(byte[] frame) {}

    @Override
    public boolean isOpen() {
      return false;
    }

    @Override
    public boolean isPeer() {
      return false;
    }
  }

  private record PeerSession(ReplicationHost replication, int peerId) implements Session {
    @Override
    public void sendFrame(byte[] frame) {
      replication.sendToNode(peerId, frame);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isPeer() {
      return true;
    }
  }

  private void sendProgress(
      int peerId, Response.ArchiveQuery query, List<Response.ArchivePosition> positions) {
    var progress =
        new Response.ArchiveProgress(
            query.instanceId(),
            query.round(),
            replication.getPlacement().timelineId(),
            replication.getPlacement().partitions().size(),
            positions);
    Message answer = archivedIntents.addLocation(progress, replication.getPlacement());
    replication.sendToNode(peerId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, answer)));
  }
}
