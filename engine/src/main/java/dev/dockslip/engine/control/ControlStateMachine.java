package dev.dockslip.engine.control;

import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.replication.ReplicaListener;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.PlacementFormat;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowChanges;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica of the control group. Each command is a complete placement, so the state is the latest
 * one, checkpointed as a single row. While the replica leads, it runs a {@link Controller} and has
 * at most one proposal open, so each placement derives from its predecessor.
 */
final class ControlStateMachine implements ReplicaListener {

  private static final byte[] ROW_KEY = {1};

  private final Replica replica;
  private final ReplicationHost replication;
  private final ClusterSettings settings;
  private final NodeEnvironment environment;
  private @Nullable PartitionStore store;
  private Checkpoint applied = Checkpoint.EMPTY;
  private byte @Nullable [] appliedCommand;
  private @Nullable Placement appliedPlacement;
  private boolean isWritingCheckpoint;
  private long requestedCheckpointIndex;
  private long electedTerm;
  private @Nullable Controller controller;

  /** What runs when the open proposal commits, or null if none is open. */
  private @Nullable Runnable commitAction;

  ControlStateMachine(
      Replica replica,
      ReplicationHost replication,
      ClusterSettings settings,
      NodeEnvironment environment) {
    this.replica = replica;
    this.replication = replication;
    this.settings = settings;
    this.environment = environment;
  }

  /** Returns the known leader of the control group, or 0. */
  int getLeaderId() {
    return replica.getLeaderId();
  }

  void handleReport(Response.NodeStatus report) {
    if (controller != null) {
      controller.handleReport(report);
    }
  }

  void handleDiskUsage(int nodeId, Response.DiskUsage usage) {
    if (controller != null) {
      controller.handleDiskUsage(nodeId, usage);
    }
  }

  /** Returns the members without a current report, or none unless this replica leads. */
  List<Integer> listSilentMemberIds() {
    return controller == null ? List.of() : controller.listSilentMemberIds(getPlacement());
  }

  /** Lets the controller decide. Called every {@link Controller#TICK_NANOS}. */
  void tick(Set<Integer> lowDiskIds) {
    if (controller != null) {
      controller.setLowDiskIds(lowDiskIds);
    }
    Placement next =
        controller == null || commitAction != null
            ? null
            : controller.decideNextPlacement(getPlacement());
    if (next != null) {
      proposePlacement(next, () -> {});
    }
  }

  /** Starts an operator's command. Returns false if this replica cannot propose now. */
  boolean setMemberState(Request.ChangeMemberState request, Consumer<Response> responder) {
    if (controller == null || commitAction != null) {
      return false;
    }
    long version = getPlacement().version();
    if (request.placementVersion() < controller.getCommandVersion(request.nodeId())
        || request.placementVersion() > version) {
      responder.accept(new Response.CommandResult(/* applied= */ false, version));
      return true;
    }
    Placement next;
    try {
      next = Controller.setMemberState(getPlacement(), request.nodeId(), request.state());
    } catch (IllegalStateException refusal) {
      responder.accept(
          new Response.Failure(ErrorCode.CONFLICT, String.valueOf(refusal.getMessage())));
      return true;
    }
    controller.recordCommand(request.nodeId(), next.version());
    proposePlacement(next, () -> responder.accept(Response.CommandResult.APPLIED));
    return true;
  }

  /** Like {@link #setMemberState}, for a split. */
  boolean splitPartition(Request.SplitPartition request, Consumer<Response> responder) {
    if (controller == null || commitAction != null) {
      return false;
    }
    long firstHash = request.firstHash();
    if (firstHash < 0) {
      responder.accept(
          new Response.Failure(
              ErrorCode.INVALID_REQUEST, "firstHash " + firstHash + " is negative"));
    } else if (getPlacement().partitions().stream()
        .anyMatch(partition -> partition.firstHash() == firstHash)) {
      responder.accept(Response.CommandResult.APPLIED);
    } else {
      Placement next;
      try {
        next = controller.startSplit(getPlacement(), firstHash);
      } catch (IllegalStateException refusal) {
        responder.accept(
            new Response.Failure(ErrorCode.CONFLICT, String.valueOf(refusal.getMessage())));
        return true;
      }
      proposePlacement(next, () -> responder.accept(Response.CommandResult.APPLIED));
    }
    return true;
  }

  /** Like {@link #setMemberState}, for a deployment. A repetition counts as applied. */
  boolean setDeployment(Deployment next, Consumer<Response> responder) {
    Placement placement = getPlacement();
    long sequence = placement.deployment().sequence();
    // A later sequence shows that another replica has taken over.
    if (controller == null || commitAction != null || next.sequence() > sequence + 1) {
      return false;
    }
    try {
      next.checkVersions();
    } catch (IllegalArgumentException refusal) {
      responder.accept(
          new Response.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(refusal.getMessage())));
      return true;
    }
    if (next.equals(placement.deployment())) {
      responder.accept(Response.CommandResult.APPLIED);
    } else if (next.sequence() <= sequence) {
      responder.accept(
          new Response.Failure(
              ErrorCode.CONFLICT, "another command has changed the deployment meanwhile"));
    } else {
      proposePlacement(
          placement.withDeployment(next).withVersion(placement.version() + 1),
          () -> responder.accept(Response.CommandResult.APPLIED));
    }
    return true;
  }

  @Override
  public void onStoreOpened(PartitionStore newStore) {
    closeStore();
    store = newStore;
    applied = newStore.getCheckpoint();
    byte[] command = newStore.get(ROW_KEY);
    if (command != null) {
      applyCommand(command);
    }
  }

  @Override
  public void onCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      applied = applied.advanceTo(entry);
      if (entry.type() == Entry.Type.COMMAND) {
        applyCommand(entry.payload());
      }
    }
    replica.acknowledgeApplied(applied.index());
    if (controller == null && electedTerm != 0 && applied.term() == electedTerm) {
      controller = new Controller(settings, getPlacement());
    }
    startCheckpointIfRequested();
  }

  @Override
  public void onElected(long term) {
    electedTerm = term;
  }

  @Override
  public void onSteppedDown() {
    electedTerm = 0;
    controller = null;
    commitAction = null;
  }

  @Override
  public void onCheckpointNeeded(long index) {
    requestedCheckpointIndex = Math.max(requestedCheckpointIndex, index);
    startCheckpointIfRequested();
  }

  @Override
  public void onClockUpdated(ClockBounds bounds) {}

  @Override
  public void onRemoved() {
    onSteppedDown();
    closeStore();
  }

  /** After a forced recovery, other nodes may have seen a version that the log has lost. */
  private Placement getPlacement() {
    Placement seen = replication.getPlacement();
    return appliedPlacement != null && appliedPlacement.version() > seen.version()
        ? appliedPlacement
        : seen;
  }

  private void proposePlacement(Placement next, Runnable action) {
    Placement previous = getPlacement();
    commitAction =
        () -> {
          action.run();
          environment
              .eventLoop()
              .execute(() -> listAffectedNodes(previous, next).forEach(replication::sendPlacement));
        };
    replica.propose(electedTerm, PlacementFormat.encodePlacement(next));
  }

  private void applyCommand(byte[] command) {
    appliedCommand = command;
    appliedPlacement = PlacementFormat.decodePlacement(command, settings.maxFormatVersion());
    replication.offerPlacement(appliedPlacement);
    Runnable action = commitAction;
    commitAction = null;
    if (action != null) {
      action.run();
    }
  }

  /** Returns the nodes that must act on a change. The others learn of it with their next ping. */
  private static Set<Integer> listAffectedNodes(Placement previous, Placement next) {
    Set<Integer> nodeIds = new TreeSet<>();
    boolean hasNewDeployment = !next.deployment().equals(previous.deployment());
    Set<Placement.Member> previousMembers = new HashSet<>(previous.members());
    next.members().stream()
        .filter(
            member ->
                !previousMembers.contains(member) || (hasNewDeployment && member.isEligible()))
        .forEach(member -> nodeIds.add(member.id()));
    for (Placement.Partition group : next.listGroups()) {
      if (group.origin() != null && previous.findPartitionById(group.id()) == null) {
        // Any node may send messages to a child, and the parent's leader copies its rows.
        next.members().stream()
            .filter(member -> member.state() != Placement.MemberState.REMOVED)
            .forEach(member -> nodeIds.add(member.id()));
      } else if (!group.equals(previous.getGroup(group.id()))) {
        nodeIds.addAll(group.replicas());
        nodeIds.addAll(previous.getGroup(group.id()).replicas());
      }
    }
    return nodeIds;
  }

  private void startCheckpointIfRequested() {
    PartitionStore target = store;
    if (target == null
        || isWritingCheckpoint
        || target.getCheckpoint().index() >= Math.min(requestedCheckpointIndex, applied.index())) {
      return;
    }
    isWritingCheckpoint = true;
    Checkpoint checkpoint = applied;
    RowCache rows = new RowCache(target);
    if (appliedCommand != null) {
      rows.put(ROW_KEY, appliedCommand);
    }
    RowChanges changes = rows.freezeChanges();
    environment
        .backgroundExecutor()
        .execute(
            () -> {
              try {
                target.writeCheckpoint(checkpoint, changes);
                environment.eventLoop().execute(() -> onCheckpointWritten(target));
              } catch (RuntimeException | Error failure) {
                environment.fatalErrorHandler().accept(failure);
              }
            });
  }

  private void onCheckpointWritten(PartitionStore target) {
    if (target.equals(store)) {
      isWritingCheckpoint = false;
      replica.onCheckpointWritten(target);
      startCheckpointIfRequested();
    } else {
      target.close();
    }
  }

  /** A store whose checkpoint is being written is closed after that. */
  private void closeStore() {
    if (store != null && !isWritingCheckpoint) {
      store.close();
    }
    store = null;
    isWritingCheckpoint = false;
  }
}
