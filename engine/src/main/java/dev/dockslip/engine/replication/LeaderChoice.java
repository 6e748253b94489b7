package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Health;
import dev.dockslip.raft.RaftNode;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells one replica's Raft group which node should lead it, and carries out the transfers.
 *
 * <p>Once the target is ready, the state machine finishes the work that a successor would repeat.
 * Then the replica <em>resigns</em>: its state machine steps down while Raft still leads. The last
 * proposals therefore reach the target, and the state machine keeps its rows instead of rebuilding
 * them from a checkpoint.
 */
final class LeaderChoice {
  private static final long LEADERSHIP_RAMP_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** How long a transfer waits for the last proposals, and for the target to be sent them. */
  private static final long RESIGNATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A preparation is cancelled once its transfer has had no ready target for this long. */
  private static final long TARGET_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Half a second, in which a leader whose read blocks may still commit the results of its calls.
   */
  private static final int MAX_STALLED_PREPARATION_TICKS = 10;

  /**
   * How long a leader with an expired certificate waits for its followers to report theirs. Those
   * of one setup expire together, and the last node to notice would get every partition.
   */
  private static final long EXPIRY_HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final HostContext host;
  private final int group;
  private final RaftNode raft;
  private List<Integer> replicaIds = List.of();

  /** The index of this partition among those that have the same preferred leader. */
  private int rank;

  /** How much later than the first of those this partition returns to the preferred leader. */
  private long rampDelayNanos;

  private boolean isSplitting;
  private int ticksWithoutSuccessor;
  private int stalledTickCount;
  private boolean hasStartedHandover;
  private boolean isPrepared;
  private long targetDeadlineNanos;
  private long resignedTerm;
  private long resignationDeadlineNanos;

  /** The latest term whose proposals are all in the log. */
  private long drainedTerm;

  LeaderChoice(HostContext host, int group, RaftNode raft) {
    this.host = host;
    this.group = group;
    this.raft = raft;
    targetDeadlineNanos = host.loop.getNanoTime();
  }

  /** A node that has just started runs cold code, so it takes its partitions one after another. */
  void setAssignment(Placement.Partition assignment) {
    int preferredId = assignment.replicas().getFirst();
    List<Integer> preferredPartitions =
        host.placement.partitions().stream()
            .filter(other -> other.replicas().getFirst() == preferredId)
            .map(Placement.Partition::id)
            .toList();
    replicaIds = assignment.replicas();
    isSplitting = host.isSplitting(group);
    rank = Math.max(0, preferredPartitions.indexOf(group));
    rampDelayNanos = rank == 0 ? 0 : LEADERSHIP_RAMP_NANOS * rank / preferredPartitions.size();
    raft.setPreferredLeader(preferredId, rampDelayNanos);
    raft.setFirstSuccessor(findFirstSuccessor(host.nodeId));
  }

  /**
   * Returns whether {@code nodeId} should not be given this partition. A slow node stays in sync
   * during its hold, so its ramp starts when it stops declining. The return is optional, and waits
   * for a split.
   */
  boolean isDeclinedBy(int nodeId) {
    boolean isPreferred = nodeId == replicaIds.getFirst();
    return (isPreferred && isSplitting)
        || host.slowNodeDetector.hasPeerDeclined(nodeId, isPreferred ? rampDelayNanos : 0);
  }

  /** See {@link QueueingLimit#isDegraded}. A ramp follows the end of that period too. */
  boolean isDegraded(int nodeId) {
    long delayNanos = nodeId == replicaIds.getFirst() ? rampDelayNanos : 0;
    return host.queueingLimit.isDegraded(nodeId, host.loop.getNanoTime() - delayNanos);
  }

  /** Returns whether this replica campaigns first when {@code leaderId} is down. */
  boolean isFirstSuccessorOf(int leaderId) {
    return host.nodeId == findFirstSuccessor(leaderId);
  }

  /**
   * Returns the preferred leader, unless that is {@code leaderId}. The followers then take turns,
   * which divides a node's partitions.
   */
  private int findFirstSuccessor(int leaderId) {
    List<Integer> followerIds = replicaIds.stream().filter(id -> id != leaderId).sorted().toList();
    int preferredId = replicaIds.getFirst();
    return preferredId == leaderId && !followerIds.isEmpty()
        ? followerIds.get(rank % followerIds.size())
        : preferredId;
  }

  /** A slow node stays in sync while its group has a leader, so that moves do not wait for it. */
  boolean avoidsLeadership(ReplicaListener stateMachine) {
    return cannotServe(stateMachine)
        || (host.slowNodeDetector.isSlow() && (raft.isLeader() || raft.getLeaderId() == 0));
  }

  private boolean cannotServe(ReplicaListener stateMachine) {
    return host.isHandingOver
        || host.isDiskSpaceLow
        || isUnreachableForNewClients()
        || isStalled(stateMachine);
  }

  private boolean isUnreachableForNewClients() {
    return host.isCertificateExpired
        && (!raft.isLeader()
            || host.loop.getNanoTime() - host.certificateExpiryNanos
                >= EXPIRY_HANDOVER_DELAY_NANOS);
  }

  private boolean isStalled(ReplicaListener stateMachine) {
    return host.hasStalledRead() || stateMachine.isStalled();
  }

  /** {@code isReplaying} tells whether this leader advances through its log after a start. */
  void tick(ReplicaListener stateMachine, boolean isReplaying) {
    // A leader that waits for a checkpoint, or beside a blocked read, can still commit results.
    boolean isBlocked = raft.isLeader() && host.hasStalledRead() && !stateMachine.probeProgress();
    stalledTickCount = isBlocked ? stalledTickCount + 1 : 0;
    if (host.slowNodeDetector.hasSteppedDown()) {
      raft.stepDown();
    }
    if (!raft.isLeader() || !avoidsLeadership(stateMachine)) {
      ticksWithoutSuccessor = 0;
      return;
    }
    List<Integer> successors = raft.listSuccessors();
    ticksWithoutSuccessor = successors.isEmpty() ? ticksWithoutSuccessor + 1 : 0;
    // Two slow nodes would pass the partition back and forth. After a start of all nodes, one that
    // still replays other logs is slow too, and unless it is preferred, it would have to return the
    // partition under load.
    boolean acceptsSlowTarget =
        host.isHandingOver
            || host.isDiskSpaceLow
            || host.isCertificateExpired
            || host.hasStalledRead()
            || (stateMachine.isStalled() && !isReplaying);
    List<Integer> targets =
        successors.stream()
            .filter(
                id ->
                    acceptsSlowTarget
                        || (isReplaying
                            && id.equals(replicaIds.getFirst())
                            && stateMachine.isStalled())
                        || !host.slowNodeDetector.getPeerReport(id).isSlow())
            .toList();
    if (!targets.isEmpty()) {
      raft.transferLeadership(targets.get(group % targets.size()));
      hasStartedHandover = host.isHandingOver;
    } else if (successors.isEmpty()
        && raft.listHealthyFollowers().size() >= raft.getMembership().getQuorumSize()) {
      host.slowNodeDetector.onSuccessorMissing(ticksWithoutSuccessor);
    } else if (successors.isEmpty() && host.slowNodeDetector.isSlow()) {
      // This node's late sending makes the follower lag, and it cannot win without this node's log.
      raft.listHealthyFollowers().stream()
          .filter(id -> !host.slowNodeDetector.getPeerReport(id).isSlow())
          .findFirst()
          .ifPresent(raft::transferLeadership);
    }
  }

  /** Takes the next step of a transfer. Called after each flush of Raft. */
  void advanceTransfer(long nowNanos, ReplicaListener stateMachine) {
    int targetId = raft.findReadyTransferTarget();
    if (hasResigned()) {
      if ((targetId != 0 && drainedTerm == resignedTerm)
          || nowNanos - resignationDeadlineNanos >= 0) {
        raft.completeTransfer();
      }
      return;
    }
    if (targetId != 0) {
      targetDeadlineNanos = nowNanos + TARGET_TIMEOUT_NANOS;
      raft.transferLeadership(targetId); // Restarts the timeout of the transfer.
    }
    if (host.isHandingOver || nowNanos - targetDeadlineNanos < 0) {
      // A stalled disk is a failure, and the transfer is its failover.
      isPrepared =
          stateMachine.prepareHandover(host.isHandingOver)
              || raft.getHealth() == Health.STALLED
              || stalledTickCount > MAX_STALLED_PREPARATION_TICKS;
    } else {
      isPrepared = false;
      stateMachine.cancelHandover();
    }
    if (targetId != 0 && isPrepared) {
      resignedTerm = raft.getTerm();
      resignationDeadlineNanos = nowNanos + RESIGNATION_TIMEOUT_NANOS;
      targetDeadlineNanos = nowNanos;
    }
  }

  boolean hasResigned() {
    return raft.isLeader() && raft.getTerm() == resignedTerm;
  }

  /** Reports that the state machine's last proposal of {@code term} is in the log. */
  void onProposalsDrained(long term) {
    drainedTerm = term;
  }

  /**
   * Returns whether a successor leads, or none can and the state machine is prepared to stop. Until
   * then, the successor's election may need this vote.
   */
  boolean isHandoverComplete() {
    return raft.listSuccessors().isEmpty()
        && (isPrepared || !raft.isLeader())
        && !(hasStartedHandover && raft.getLeaderId() == 0);
  }
}
