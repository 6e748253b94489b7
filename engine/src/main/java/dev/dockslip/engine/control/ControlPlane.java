package dev.dockslip.engine.control;

import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.replication.GroupProgress;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.replication.ReplicaListener;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in the control plane. It reports to the leader of the control group, which is
 * also how a new node joins, and runs a replica of that group if the placement says so. Every
 * method is called on the event loop.
 */
public final class ControlPlane {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);

  private final Placement.Member self;
  private final ClusterSettings settings;
  private final NodeEnvironment environment;
  private final ReplicationHost replication;
  private final Supplier<List<Response.GroupStatus>> ledGroupsSupplier;
  private @Nullable ControlStateMachine stateMachine;
  private int controllerId;
  private int unansweredReportCount;
  private long nanosUntilReport;
  private long nextTickNanos;
  private boolean hasPlacement;
  private boolean isRemoved;
  private List<Integer> reportedSettledGroups = List.of();

  /** Creates the part of the node that is configured as {@code self}. */
  public ControlPlane(
      Placement.Member self,
      ClusterSettings settings,
      NodeEnvironment environment,
      ReplicationHost replication,
      Supplier<List<Response.GroupStatus>> ledGroupsSupplier) {
    this.self = self;
    this.settings = settings;
    this.environment = environment;
    this.replication = replication;
    this.ledGroupsSupplier = ledGroupsSupplier;
    nextTickNanos = environment.eventLoop().getNanoTime();
    hasPlacement = replication.getPlacement().version() > 0;
  }

  /** Creates the state machine of this node's replica of the control group. */
  public ReplicaListener createStateMachine(Replica replica) {
    stateMachine = new ControlStateMachine(replica, replication, settings, environment);
    return stateMachine;
  }

  /** Follows the placement. */
  public void onPlacementChanged(Placement placement) {
    Placement.Member member = placement.findMember(self.id());
    hasPlacement = true;
    if (!isRemoved && member != null && member.state() == Placement.MemberState.REMOVED) {
      isRemoved = true;
      LOGGER.warn(
          "Node {} was removed from the cluster and can be shut down. To join again, it needs an unused id",
          self.id());
    }
    if (!placement.controlGroup().replicas().contains(self.id())) {
      stateMachine = null;
    }
  }

  /** Reports and decides when either is due. Called more often than that. */
  public void tick(long nowNanos, Supplier<Set<Integer>> lowDiskIds) {
    if (nowNanos - nextTickNanos < 0 || !hasPlacement || isRemoved) {
      return;
    }
    nextTickNanos = nowNanos + Controller.TICK_NANOS;
    nanosUntilReport -= Controller.TICK_NANOS;
    Placement placement = replication.getPlacement();
    List<Integer> settledGroups =
        replication.listLedGroups().stream()
            .filter(
                progress -> progress.settled() && placement.getGroup(progress.group()).isMoving())
            .map(GroupProgress::group)
            .toList();
    if (nanosUntilReport <= 0 || !reportedSettledGroups.containsAll(settledGroups)) {
      nanosUntilReport = Controller.getReportIntervalNanos(placement);
      reportedSettledGroups = settledGroups;
      sendReport(placement);
      if (stateMachine != null) {
        // A node that returns with an old placement may know none of the running members.
        stateMachine.listSilentMemberIds().forEach(replication::exchangePlacement);
      }
    }
    if (stateMachine != null) {
      stateMachine.tick(lowDiskIds.get());
    }
  }

  public Response.NodeStatus getStatus() {
    return new Response.NodeStatus(
        self,
        replication.getPlacement().version(),
        settings.maxFormatVersion(),
        getControllerId(),
        ledGroupsSupplier.get(),
        replication.listWaitReasons());
  }

  /** Takes a node's report. Only a report that names the wrong controller is answered. */
  public void handleReport(int senderId, Response.NodeStatus report) {
    if (report.member().id() != senderId) {
      throw new MalformedDataException(
          "node %d sent the report of node %d".formatted(senderId, report.member().id()));
    }
    int leaderId = stateMachine == null ? 0 : stateMachine.getLeaderId();
    if (stateMachine != null) {
      stateMachine.handleReport(report);
    }
    if (leaderId == 0) {
      // The election may need this node, and only its winner can commit a new address.
      replication.offerAddress(report.member());
    }
    if (leaderId != report.controllerId()) {
      replication.sendToNode(
          senderId, encodeMessage(new Response.Leader(Placement.CONTROL_GROUP_ID, 0, leaderId)));
    }
  }

  /** Takes the disk usage of {@code senderId}, which only the controller needs. */
  public void handleDiskUsage(int senderId, Response.DiskUsage usage) {
    if (stateMachine != null) {
      stateMachine.handleDiskUsage(senderId, usage);
    }
  }

  /** Takes the answer to a report. */
  public void handleControllerHint(Response.Leader hint) {
    controllerId = hint.leaderId();
  }

  /** Runs an operator's command, or refuses it so that the client tries again. */
  public void setMemberState(Request.ChangeMemberState request, Consumer<Response> responder) {
    if (stateMachine == null || !stateMachine.setMemberState(request, responder)) {
      responder.accept(createRedirect());
    }
  }

  /** Like {@link #setMemberState}, for a split. */
  public void splitPartition(Request.SplitPartition request, Consumer<Response> responder) {
    if (stateMachine == null || !stateMachine.splitPartition(request, responder)) {
      responder.accept(createRedirect());
    }
  }

  /** Like {@link #setMemberState}, for a deployment. */
  public void setDeployment(Request.SetDeployment request, Consumer<Response> responder) {
    if (stateMachine == null || !stateMachine.setDeployment(request.deployment(), responder)) {
      responder.accept(createRedirect());
    }
  }

  private Response createRedirect() {
    return new Response.Failure(
        ErrorCode.NOT_LEADER,
        "node " + self.id() + " does not lead the control group, or is busy",
        getControllerId(),
        0);
  }

  private int getControllerId() {
    return stateMachine == null ? controllerId : stateMachine.getLeaderId();
  }

  private void sendReport(Placement placement) {
    // A removed node may stay connected, but its hint to the next controller is ignored.
    if (!replication.isConnected(controllerId) || placement.isRemoved(controllerId)) {
      controllerId = 0;
    }
    int receiverId = getControllerId();
    byte[] report = encodeMessage(getStatus());
    if (receiverId != 0) {
      unansweredReportCount = 0;
      environment
          .diskUsage()
          .get()
          .ifPresent(usage -> replication.sendToNode(receiverId, encodeMessage(usage)));
      replication.sendToNode(receiverId, report);
      return;
    }
    placement.controlGroup().replicas().forEach(nodeId -> replication.sendToNode(nodeId, report));
    // The whole control group may have moved while this node was away.
    if (unansweredReportCount++ > 1) {
      replication.fetchPlacement();
      announceAddressIfIsolated(placement, report);
    }
  }

  /** Control replicas that all have new addresses find each other only through other members. */
  private void announceAddressIfIsolated(Placement placement, byte[] report) {
    List<Integer> replicaIds = placement.controlGroup().replicas();
    if (replicaIds.stream().filter(replication::isConnected).toList().equals(List.of(self.id()))) {
      placement.members().stream()
          .map(Placement.Member::id)
          .filter(nodeId -> nodeId != self.id() && replication.isConnected(nodeId))
          .forEach(nodeId -> replication.sendToNode(nodeId, report));
    }
  }

  private static byte[] encodeMessage(Response message) {
    return FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message));
  }
}
