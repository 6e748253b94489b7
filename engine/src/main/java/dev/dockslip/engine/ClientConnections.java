package dev.dockslip.engine;

import dev.dockslip.api.Application;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.control.ControlPlane;
import dev.dockslip.engine.deployment.Deployments;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.recovery.RecoveryCoordinator;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes the frames of a node's clients, and passes each request to the part that answers it. */
final class ClientConnections implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnections.class);

  private final int nodeId;
  private final Supplier<Application> application;
  private final Deployments deployments;
  private final LocalPartitions partitions;
  private final ControlPlane controlPlane;
  private final RecoveryCoordinator recovery;
  private final Previews previews;
  private final EventLoop eventLoop;
  private final BiConsumer<Integer, byte[]> peerSender;
  private final CallScheduler callScheduler;
  private final WriteScheduler writeScheduler;
  private final Map<Connection, ClientSession> sessions = new LinkedHashMap<>();

  ClientConnections(
      int nodeId,
      Supplier<Application> application,
      Deployments deployments,
      LocalPartitions partitions,
      ControlPlane controlPlane,
      RecoveryCoordinator recovery,
      CallScheduler callScheduler,
      Previews previews,
      EventLoop eventLoop,
      BiConsumer<Integer, byte[]> peerSender,
      int coreCount) {
    this.peerSender = peerSender;
    writeScheduler = new WriteScheduler(eventLoop, coreCount);
    this.callScheduler = callScheduler;
    this.nodeId = nodeId;
    this.application = application;
    this.deployments = deployments;
    this.partitions = partitions;
    this.controlPlane = controlPlane;
    this.recovery = recovery;
    this.previews = previews;
    this.eventLoop = eventLoop;
  }

  @Override
  public void onFrame(Connection connection, byte[] bytes) {
    if (partitions.getPlacement().version() == 0) {
      String reason = String.join("; ", controlPlane.getStatus().waitReasons());
      refuseConnection(connection, ErrorCode.NOT_LEADER, reason);
      return;
    }
    int certifiedId = connection.getCertifiedNodeId();
    if (certifiedId != Connection.UNCERTIFIED && partitions.getPlacement().isRemoved(certifiedId)) {
      refuseConnection(
          connection,
          ErrorCode.UNAUTHENTICATED,
          "node " + certifiedId + " was removed from the cluster");
      return;
    }
    ClientSession session =
        sessions.computeIfAbsent(connection, opened -> new ClientSession(opened, writeScheduler));
    if (!session.isOpen()) {
      return;
    }
    try {
      Frame frame = FrameCodec.decode(bytes);
      if (!(frame.message() instanceof Request request)) {
        throw new MalformedDataException(
            "expected a request, found " + frame.message().getClass().getSimpleName());
      }
      Caller caller = new Caller(session, frame.requestId());
      session.getResponses().recordRequest(request);
      if (request instanceof Request.ReportInputs report) {
        session.recordReport(report, eventLoop.getNanoTime());
      }
      switch (request) {
        case Request.RegisterInputs registration when registration.isRelayed() -> {
          relayRegistration(registration, bytes);
          caller.respond(new Response.Done());
        }
        case Request.ToPartition partitionRequest -> {
          Response.Failure refusal = DeletionGuard.findRefusal(application.get(), request);
          if (refusal == null) {
            partitions.routeRequest(caller, partitionRequest, bytes.length);
          } else {
            caller.respond(refusal);
          }
        }
        case Request.Ping ping -> {
          session.getClientClock().addSample(ping.clientNanos(), eventLoop.getNanoTime());
          caller.respond(new Response.Done());
        }
        case Request.GetWriteSchedule poll -> {
          session.getClientClock().addSample(poll.clientNanos(), eventLoop.getNanoTime());
          caller.respond(writeScheduler.getSchedule(poll.clientNanos()));
        }
        case Request.GetNodeStatus _ -> caller.respond(controlPlane.getStatus());
        case Request.ChangeMemberState command ->
            controlPlane.setMemberState(command, caller::respond);
        case Request.SplitPartition command ->
            controlPlane.splitPartition(command, caller::respond);
        case Request.SetDeployment command -> controlPlane.setDeployment(command, caller::respond);
        case Request.UploadBundle upload -> deployments.handleUpload(upload, caller::respond);
        case Request.CheckVersion check -> deployments.handleCheck(check, caller::respond);
        case Request.GetApplicationStatus _ -> caller.respond(deployments.getStatus());
        case Request.Recover command -> recovery.handleRequest(command, caller::respond);
        case Request.SkipArchiveCheck _ -> caller.respond(recovery.skipArchiveCheck());
        case Request.GetServices _ ->
            caller.respond(new Response.Services(callScheduler.sampleServices()));
        case Request.GetMetadata _ -> caller.respond(getMetadata());
        case Request.GetFullPlacement _ ->
            caller.respond(new Response.FullPlacement(partitions.getPlacement()));
        case Request.WatchPreviews watch ->
            caller.respond(
                application.get().outputs().containsKey(watch.output())
                    ? previews.updateWatch(session, watch)
                    : new Response.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "the application has no output '" + watch.output() + "'"));
      }
    } catch (MalformedDataException exception) {
      LOGGER.warn(
          "Closing a client connection after a malformed frame: {}", exception.getMessage());
      session.getResponses().flushFrames();
      connection.send(FrameCodec.encodeRefusal(bytes, exception));
      session.markClosed();
      connection.close();
    }
  }

  /** The client's pings wait behind its frame, so it needs another sign that the node is alive. */
  @Override
  public void onPartialFrame(Connection connection) {
    ClientSession session = sessions.get(connection);
    if (session != null) {
      session.offerFrame(FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.Done())));
    }
  }

  @Override
  public void onClose(Connection connection) {
    ClientSession session = sessions.remove(connection);
    if (session != null) {
      session.markClosed();
      previews.removeSession(session);
    }
  }

  /** Tells all clients of the splits that have finished since {@code previous}, if any. */
  void announceSplits(Placement previous) {
    if (countOwners(partitions.getPlacement()) != countOwners(previous)) {
      notifyClients(getMetadata());
    }
  }

  /** Tells all clients the key types and outputs of a new application. */
  void announceApplication() {
    if (!sessions.isEmpty()) {
      notifyClients(getMetadata());
    }
  }

  void notifyClients(Response notification) {
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, notification));
    sessions.values().forEach(session -> session.sendFrame(frame));
  }

  void close() {
    sessions.values().forEach(session -> session.getResponses().flushFrames());
    List.copyOf(sessions.keySet()).forEach(Connection::close);
  }

  private static long countOwners(Placement placement) {
    return placement.partitions().stream().filter(partition -> !partition.isPending()).count();
  }

  private static void refuseConnection(Connection connection, ErrorCode code, String reason) {
    connection.send(
        FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, new Response.Failure(code, reason))));
    connection.close();
  }

  private Response.Metadata getMetadata() {
    return new Response.Metadata(
        nodeId,
        partitions.getPlacement().withoutPendingPartitions(),
        partitions.listLeaders(),
        List.copyOf(application.get().keyTypes().keySet()),
        List.copyOf(application.get().outputs().keySet()));
  }

  private void relayRegistration(Request.RegisterInputs registration, byte[] frame) {
    Placement placement = partitions.getPlacement();
    Placement.Partition partition = placement.findPartitionById(registration.partition());
    if (partition != null
        && placement.formatVersion() >= Request.RegisterInputs.MIN_FORMAT_VERSION) {
      partition.replicas().forEach(replicaId -> peerSender.accept(replicaId, frame));
    }
  }
}
