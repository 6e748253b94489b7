package dev.dockslip.engine;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.control.ControlPlane;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.leader.Caller;
import dev.dockslip.engine.leader.Leader;
import dev.dockslip.engine.leader.OutboxRoute;
import dev.dockslip.engine.leader.Session;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.ServiceSample;
import dev.dockslip.engine.partition.LoadSampler;
import dev.dockslip.engine.partition.NodeServices;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.replication.GroupProgress;
import dev.dockslip.engine.replication.HostListener;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.replication.ReplicaListener;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.engine.replication.SerialExecutor;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a cluster. Every method is called on the environment's event loop.
 *
 * <p>An event passes from here through {@link Partition} to its partition's {@link Leader}, which
 * runs the handler and proposes the record. {@link ReplicationHost} replicates it, and its commit
 * releases the acknowledgement and the emits.
 */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final int nodeId;
  private final Placement configuredPlacement;
  private final NodeSettings settings;
  private final Application application;
  private final NodeEnvironment environment;
  private final ReplicationHost replication;
  private final ControlPlane controlPlane;
  private final CallScheduler callScheduler;
  private final Previews previews;
  private final DiskSpaceReports diskSpace;
  private final Executor checkpointExecutor;
  private final EngineMetrics metrics = new EngineMetrics();
  private final Map<Integer, Partition> partitions = new LinkedHashMap<>();
  private final Map<Connection, ClientSession> sessions = new LinkedHashMap<>();
  private final AtomicInteger leaderCount = new AtomicInteger();
  private boolean isClosed;

  /** The current placement, with the addresses of this node's configuration. */
  private volatile Placement placement;

  /**
   * Creates a node that continues from the placement in its log, or else fetches one.
   *
   * @param configuredPlacement the founding placement or, for a node that joins later, an empty
   *     one; its members include this node
   */
  public Node(
      int nodeId,
      Placement configuredPlacement,
      Application application,
      NodeSettings settings,
      ClusterSettings clusterSettings,
      NodeEnvironment environment) {
    this.nodeId = nodeId;
    this.configuredPlacement = configuredPlacement;
    this.settings = settings;
    this.application = application;
    this.environment = environment;
    replication =
        new ReplicationHost(
            nodeId,
            configuredPlacement,
            clusterSettings.seeds(),
            new ReplicationHost.Environment(
                environment.eventLoop(),
                environment.network(),
                environment.wallClockNanos(),
                environment.random(),
                environment.logStore(),
                environment.stateStore(),
                environment.backgroundExecutor(),
                environment.fatalErrorHandler()),
            new ReplicationListener());
    placement = replication.getPlacement();
    controlPlane =
        new ControlPlane(
            requireNonNull(configuredPlacement.findMember(nodeId)),
            clusterSettings,
            environment,
            replication,
            this::listLedGroups);
    callScheduler =
        new CallScheduler(
            application,
            new NodePermitNetwork(() -> placement, partitions::get, replication),
            environment.eventLoop(),
            environment.serviceTransport(),
            environment.random());
    previews = new Previews(environment.eventLoop());
    diskSpace = new DiskSpaceReports(nodeId, environment, replication::sendToNode);
    checkpointExecutor =
        new SerialExecutor(environment.backgroundExecutor(), environment.fatalErrorHandler());
  }

  /** Starts replication and recovery. */
  public void start() {
    replication.start();
    tick();
  }

  /** Returns the listener for connections that clients open. */
  public ConnectionListener getClientListener() {
    return new ConnectionListener() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        handleClientFrame(connection, frame);
      }

      @Override
      public void onClose(Connection connection) {
        ClientSession session = sessions.remove(connection);
        if (session != null) {
          session.markClosed();
          previews.removeSession(session);
        }
      }
    };
  }

  /** Returns the listener for connections that other nodes open. */
  public ConnectionListener getPeerListener() {
    return replication.getPeerListener();
  }

  /**
   * Returns whether every local replica votes and has a leader that serves, unless it is moving.
   */
  public boolean isReady() {
    return replication.isCaughtUp()
        && partitions.entrySet().stream()
            .allMatch(
                entry ->
                    entry.getValue().isReady() || placement.getGroup(entry.getKey()).isMoving());
  }

  /** Returns the replication layer, for its status and for leadership transfers. */
  public ReplicationHost getReplication() {
    return replication;
  }

  /** Returns the node's counters. Unlike the other methods, this one is thread-safe. */
  public EngineMetrics getMetrics() {
    return metrics;
  }

  public List<ServiceSample> sampleServices() {
    return callScheduler.sampleServices();
  }

  /** Stops the node. The caller then stops its executors and closes the stores. */
  public void close() {
    isClosed = true;
    replication.close();
    partitions.values().forEach(Partition::close);
    List.copyOf(sessions.keySet()).forEach(Connection::close);
  }

  private void tick() {
    if (isClosed) {
      return;
    }
    long nowNanos = environment.eventLoop().getNanoTime();
    diskSpace.tick(nowNanos, placement);
    replication.setDiskSpaceLow(diskSpace.isLow());
    partitions.forEach(
        (id, partition) -> partition.tick(nowNanos, diskSpace.findLimitingNodeIds(placement, id)));
    callScheduler.tick();
    controlPlane.tick(nowNanos);
    environment.eventLoop().schedule(TICK_NANOS, this::tick);
  }

  private void handleClientFrame(Connection connection, byte[] bytes) {
    if (placement.version() == 0) {
      connection.close();
      return;
    }
    ClientSession session = sessions.computeIfAbsent(connection, ClientSession::new);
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
      switch (request) {
        case Request.ToPartition partitionRequest ->
            routeRequest(caller, partitionRequest, bytes.length);
        case Request.Ping _ -> caller.respond(new Response.Done());
        case Request.GetNodeStatus _ -> caller.respond(controlPlane.getStatus());
        case Request.SetMemberState command ->
            controlPlane.setMemberState(command, caller::respond);
        case Request.GetMetadata _ -> caller.respond(getMetadata());
        case Request.WatchPreviews watch ->
            caller.respond(
                application.outputs().containsKey(watch.output())
                    ? previews.updateWatch(session, watch)
                    : new Response.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "the application has no output '" + watch.output() + "'"));
      }
    } catch (MalformedDataException exception) {
      String message = "malformed frame: " + exception.getMessage();
      LOGGER.warn("Closing a client connection after a {}", message);
      new Caller(session, Frame.NOTIFICATION_ID)
          .respond(new Response.Failure(ErrorCode.INVALID_REQUEST, message));
      session.markClosed();
      connection.close();
    }
  }

  /** Handles a batch of messages between keys, a report to the control group, or their answers. */
  private void handlePeerMessage(int peerId, byte[] bytes) {
    Frame frame = FrameCodec.decode(bytes);
    if (frame.message() instanceof Request.Produce batch) {
      routeRequest(
          new Caller(new PeerSession(replication, peerId), frame.requestId()), batch, bytes.length);
    } else if (frame.message() instanceof Response.DiskSpaceLow) {
      diskSpace.onReport(peerId);
    } else if (frame.message() instanceof PermitMessage message) {
      callScheduler.handlePermitMessage(peerId, message);
    } else if (frame.message() instanceof Response.NodeStatus report) {
      controlPlane.handleReport(peerId, report);
    } else if (frame.message() instanceof Response.Leader hint) {
      controlPlane.handleControllerHint(hint);
    } else if (frame.message() instanceof Response response) {
      OutboxRoute route = OutboxRoute.fromRequestId(frame.requestId());
      Partition source = partitions.get(route.sourcePartition());
      if (source != null) {
        source.handleOutboxResponse(route, peerId, response);
      }
    }
  }

  private void routeRequest(Caller caller, Request.ToPartition request, int byteCount) {
    Partition partition = partitions.get(request.partition());
    if (partition != null) {
      partition.handleRequest(caller, request, byteCount);
    } else {
      ErrorCode code =
          placement.findPartitionById(request.partition()) == null
              ? ErrorCode.INVALID_REQUEST
              : ErrorCode.NOT_LEADER;
      caller.respond(
          new Response.Failure(
              code, "node " + nodeId + " has no replica of partition " + request.partition()));
    }
  }

  private Response.Metadata getMetadata() {
    return new Response.Metadata(
        nodeId,
        placement,
        partitions.values().stream().map(Partition::getLeader).toList(),
        List.copyOf(application.keyTypes().keySet()),
        List.copyOf(application.outputs().keySet()));
  }

  private List<Response.GroupStatus> listLedGroups() {
    return replication.listLedGroups().stream().map(this::createGroupStatus).toList();
  }

  private Response.GroupStatus createGroupStatus(GroupProgress progress) {
    Partition partition = partitions.get(progress.group());
    LoadSampler.Load load = partition == null ? LoadSampler.Load.NONE : partition.getLoad();
    return new Response.GroupStatus(
        progress.group(),
        progress.term(),
        progress.generation(),
        progress.settled(),
        progress.inSyncReplicas(),
        progress.maxLagEntries(),
        load.runsPerSecond(),
        load.hotKeys(),
        partition != null && partition.areCallsSuspended());
  }

  private NodeServices createServices() {
    // A node that is still being filled will end up with about the average number of replicas.
    int replicaCount = placement.partitions().size() * placement.getGroup(0).getTarget().size();
    long eligibleCount = placement.members().stream().filter(Placement.Member::isEligible).count();
    long partitionCount =
        Math.max(
            placement.partitions().stream()
                .filter(partition -> partition.replicas().contains(nodeId))
                .count(),
            replicaCount / Math.max(1, eligibleCount));
    return new NodeServices(
        nodeId,
        () -> placement,
        settings,
        Math.ceilDiv(settings.maxDirtyBytes(), partitionCount),
        environment,
        checkpointExecutor,
        leaderCount,
        new InvocationEnvironment(placement.clusterId(), application, previews),
        callScheduler,
        metrics,
        replication::sendToNode,
        this::notifyClients);
  }

  private void notifyClients(Response notification) {
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, notification));
    sessions.values().forEach(session -> session.sendFrame(frame));
  }

  private final class ReplicationListener implements HostListener {
    @Override
    public ReplicaListener createStateMachine(int group, Replica replica) {
      if (group == Placement.CONTROL_GROUP_ID) {
        return controlPlane.createStateMachine(replica);
      }
      Partition partition = new Partition(group, replica, createServices());
      partitions.put(group, partition);
      return partition;
    }

    @Override
    public void onPlacementChanged(Placement newPlacement) {
      controlPlane.onPlacementChanged(newPlacement);
      placement = newPlacement.withAddressesOf(configuredPlacement);
      partitions.keySet().removeIf(id -> !placement.getGroup(id).replicas().contains(nodeId));
      notifyClients(new Response.PlacementChanged(placement.version()));
    }

    @Override
    public void onNodeMessage(int senderId, byte[] message) {
      handlePeerMessage(senderId, message);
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
}
