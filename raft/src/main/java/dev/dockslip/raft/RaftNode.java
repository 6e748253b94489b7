package dev.dockslip.raft;

import dev.dockslip.raft.Message.Append;
import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.Message.AppendRejected;
import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import dev.dockslip.raft.Message.TermOutdated;
import dev.dockslip.raft.Message.TimeoutNow;
import dev.dockslip.raft.Message.VoteKind;
import dev.dockslip.raft.Message.VoteRequest;
import dev.dockslip.raft.Message.VoteResponse;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. It is single-threaded and deterministic, and {@code now} is always
 * the host's monotonic time in nanoseconds.
 *
 * <p>The host calls {@link #tick} every {@link Timeouts#TICK}, {@link #handleMessage} for each
 * message, and {@link #onDurable} after each fsync. After any number of these calls and proposals,
 * it calls {@link #flush} and {@link #findReadyTransferTarget}, starts an fsync, and applies the
 * entries up to {@link #getCommitIndex}.
 */
public final class RaftNode {
  /**
   * A replica's identity and source of randomness.
   *
   * @param preferredLeaderId the node that should lead whenever it can, or 0
   */
  public record Options(int nodeId, int preferredLeaderId, RandomGenerator random) {}

  private record IgnoredRequest(int senderId, VoteRequest request) {}

  private final RaftContext context;
  private final RandomGenerator random;

  /** Present from the start of a recovery until its end is durable. */
  private @Nullable Recovery recovery;

  /** The latest pre-vote request that stickiness has made this replica ignore. */
  private @Nullable IgnoredRequest ignoredPreVote;

  /**
   * Starts as a follower. What {@code storage} holds must be durable.
   *
   * @param checkpoint the last entry that the state machine holds durably
   */
  public RaftNode(
      Options options, RaftStorage storage, RaftTransport transport, EntryId checkpoint, long now) {
    this.context = new RaftContext(options, storage, transport, now);
    this.random = options.random();
    // Without the entries between the checkpoint and the base, the whole log has to be replaced.
    if (context.getHardState().recovering() || checkpoint.index() < storage.getBaseIndex()) {
      startRecovery();
    }
    restoreSnapshot(checkpoint);
  }

  /** Sends heartbeats and checks timeouts. {@code health} is any value but {@code RECOVERING}. */
  public void tick(long now, Health health) {
    context.timer.advanceTo(now);
    context.setHostHealth(health);
    context.getRole().tick();
    if (recovery != null && context.getHardState().recovering()) {
      recovery.tick();
    }
  }

  /** Reports that the storage's writes up to {@code position} are durable. */
  public void onDurable(long now, long position) {
    context.timer.advanceTo(now);
    context.onDurable(position);
    if (!context.getHardState().recovering() && context.isHardStateDurable()) {
      recovery = null;
    }
  }

  /** Processes a message from another replica. */
  public void handleMessage(long now, int senderId, Message message) {
    context.timer.advanceTo(now);
    if (message instanceof VoteRequest request
        && (!isOpenTo(request) || awaitsPreferredLeader(senderId, request))) {
      if (request.kind() == VoteKind.PRE_VOTE) {
        ignoredPreVote = new IgnoredRequest(senderId, request);
      }
      return;
    }
    if (message.term() > getTerm() && !isTermHypothetical(message)) {
      context.becomeFollower(message.term());
    }
    Role role = context.getRole();
    boolean isCurrent = message.term() == getTerm();
    switch (message) {
      case Append append -> handleAppend(senderId, append);
      case AppendAccepted response -> {
        if (isCurrent && role instanceof Leader leader) {
          leader.handleAccepted(senderId, response);
        }
      }
      case AppendRejected response -> {
        if (isCurrent && role instanceof Leader leader) {
          leader.handleRejected(senderId, response);
        }
      }
      case VoteRequest request -> handleVoteRequest(senderId, request);
      case VoteResponse response -> {
        if (role instanceof Candidate candidate) {
          candidate.handleVoteResponse(senderId, response);
        }
      }
      case TermOutdated _ -> {}
      case TimeoutNow _ -> {
        if (isCurrent && context.canCampaign()) {
          context.becomeCandidate(VoteKind.TRANSFER);
        }
      }
      case RecoveryRequest request ->
          context.sendWhenDurable(
              senderId,
              new RecoveryResponse(
                  getTerm(),
                  request.nonce(),
                  context.log.getLastId(),
                  context.getHardState().recovering()));
      case RecoveryResponse response -> {
        if (recovery != null) {
          recovery.handleResponse(senderId, response);
        }
      }
    }
  }

  /**
   * Reports that the messages of {@code senderId} are queued behind a transfer that makes progress.
   * This renews no lease.
   *
   * @param postponesElection whether a follower of {@code senderId} keeps waiting for it
   */
  public void onMessagesDelayed(long now, int senderId, boolean postponesElection) {
    context.timer.advanceTo(now);
    context.repeatResponse(senderId);
    if (context.getRole() instanceof Leader leader) {
      Replicator replicator = leader.findReplicator(senderId);
      if (replicator != null) {
        replicator.recordContact();
      }
    } else if (postponesElection && getLeaderId() == senderId) {
      context.timer.onLeaderContact();
    }
  }

  /**
   * Reports that {@link RaftTransport#isDown} has become true of {@code nodeId}. If that node was
   * the leader, an election starts without a timeout. Its winner commits at once, but gets its
   * lease only once the previous one has ended.
   *
   * @param campaignsFirst true on one of the followers, so that the vote is not split
   */
  public void onPeerDown(long now, int nodeId, boolean campaignsFirst) {
    context.timer.advanceTo(now);
    if (nodeId != context.lastLeaderId) {
      return;
    }
    if (context.getRole() instanceof Follower follower && follower.getLeaderId() == nodeId) {
      follower.scheduleEarlyElection(
          context.getHealth() == Health.LAGGING ? 3 : campaignsFirst ? 0 : 1);
    }
    // The first follower may have noticed earlier, and repeats its request only at its next tick.
    IgnoredRequest ignored = ignoredPreVote;
    ignoredPreVote = null;
    if (ignored != null) {
      handleMessage(now, ignored.senderId(), ignored.request());
    }
  }

  /** Refuses to vote until any lease that the previous process has extended is over. */
  public void assumeExtendedLease() {
    context.timer.protectLease(Timeouts.MAX_LEASE_EXTENSION);
    context.timer.setDeadlineExtension(Timeouts.MAX_LEASE_EXTENSION);
  }

  /** Appends {@code command} if this replica leads in {@code term}, and returns whether it did. */
  public boolean propose(long term, byte[] command) {
    if (term == getTerm() && context.getRole() instanceof Leader leader) {
      leader.append(Entry.Type.COMMAND, command);
      return true;
    }
    return false;
  }

  /** Sends the entries that followers lack, without waiting for this replica's fsync. */
  public void flush(long now) {
    context.timer.advanceTo(now);
    if (context.getRole() instanceof Leader leader) {
      leader.flush();
    }
  }

  /**
   * Proposes {@code membership}. Returns false if this replica does not lead, has committed nothing
   * in its term, or has another change in progress.
   *
   * @throws IllegalArgumentException if more than one voter is added or removed
   */
  public boolean changeMembership(Membership membership) {
    return context.getRole() instanceof Leader leader && leader.changeMembership(membership);
  }

  /**
   * If this replica leads, takes the next step toward the voters {@code target}. The host calls
   * this after every tick. A {@code generation} below that of the membership is outdated, and is
   * ignored.
   */
  public void reconfigure(List<Integer> target, int generation) {
    if (context.getRole() instanceof Leader leader) {
      new Reconfiguration(context, leader).takeStep(target, generation);
    }
  }

  /**
   * Continues the group from this replica's log, in {@code term}, which starts a new recovery id
   * (see {@link Terms}). This replica becomes the only voter, and the others of {@code target}
   * learners. No other replica may do the same in that recovery.
   */
  public void continueAsSoleVoter(long term, List<Integer> target, int generation) {
    context.saveHardState(new HardState(term, 0, /* recovering= */ false));
    context.becomeFollower(term);
    recovery = null;
    Membership membership =
        new Membership(
            List.of(context.nodeId),
            target.stream().filter(id -> id != context.nodeId).toList(),
            generation);
    context.log.append(
        new Entry(
            context.log.getLastIndex() + 1, term, Entry.Type.MEMBERSHIP, membership.encode()));
  }

  /** Stops voting, and catches up with the replica that continues the group in {@code term}. */
  public void startRecovery(long term) {
    context.saveHardState(new HardState(term, 0, /* recovering= */ true));
    startRecovery();
  }

  /** Ends this replica's leadership, if it has one, without a successor. */
  public void stepDown() {
    if (isLeader()) {
      context.becomeFollower(context.getTerm());
    }
  }

  /** Returns whether this replica leads, and a learner has responded recently or is new. */
  public boolean hasRespondingLearner() {
    return context.getRole() instanceof Leader leader && leader.hasRespondingLearner();
  }

  /** Sets the node that should lead whenever it can, and how much longer than usual it waits. */
  public void setPreferredLeader(int nodeId, long extraDelayNanos) {
    context.preferredLeaderId = nodeId;
    context.preferredLeaderDelay = Timeouts.PREFERRED_LEADER_DELAY + extraDelayNanos;
  }

  /**
   * Returns a follower that a move or the return to the preferred leader waits for, and prefers one
   * that lags. Returns null if there is none that less input would help.
   *
   * @param moveTarget the voters at the end of the current move, or none
   */
  public @Nullable AwaitedFollower findAwaitedFollower(List<Integer> moveTarget) {
    return context.getRole() instanceof Leader leader
        ? leader.findAwaitedFollower(moveTarget)
        : null;
  }

  /**
   * Tells a leader whether its wait for an {@link AwaitedFollower} is overdue. The preferred leader
   * then takes over as soon as it has no backlog.
   */
  public void setOverdue(boolean isOverdue) {
    if (context.getRole() instanceof Leader leader) {
      leader.setOverdue(isOverdue);
    }
  }

  /** Sets the voter that takes over if this leader's disk stalls, unless another is healthier. */
  public void setFirstSuccessor(int nodeId) {
    context.firstSuccessorId = nodeId;
  }

  /**
   * Returns the other voters that have last reported to be healthy, or none unless this replica
   * leads. Unlike {@link #listSuccessors}, this ignores a lag, which a slow leader causes itself.
   */
  public List<Integer> listHealthyFollowers() {
    return context.getRole() instanceof Leader leader ? leader.listHealthyFollowers() : List.of();
  }

  /** Returns the voters that respond and keep up, with this one first, or none unless it leads. */
  public List<Integer> listInSyncVoters() {
    return context.getRole() instanceof Leader leader ? leader.listInSyncVoters() : List.of();
  }

  /** Returns the best voters to hand over to, or none unless this replica leads. */
  public List<Integer> listSuccessors() {
    return context.getRole() instanceof Leader leader ? leader.listSuccessors() : List.of();
  }

  public boolean isMembershipCommitted() {
    return context.log.isMembershipCommitted();
  }

  /**
   * If this replica leads, starts a transfer to the voter {@code targetId}. It is abandoned unless
   * that catches up and the host calls {@link #completeTransfer}.
   */
  public void transferLeadership(int targetId) {
    if (context.getRole() instanceof Leader leader) {
      leader.startTransfer(targetId);
    }
  }

  /** Returns the target of a transfer once it has been sent the whole log, and otherwise 0. */
  public int findReadyTransferTarget() {
    return context.getRole() instanceof Leader leader ? leader.findReadyTransferTarget() : 0;
  }

  /** If this replica leads, steps down, and tells a ready target to campaign at once. */
  public void completeTransfer() {
    if (context.getRole() instanceof Leader leader) {
      leader.completeTransfer();
    }
  }

  /**
   * Returns whether the host should install a snapshot sent by the leader of {@code leaderTerm}.
   */
  public boolean canInstallSnapshot(long leaderTerm, EntryId snapshot) {
    return leaderTerm == getTerm()
        && context.isHardStateDurable()
        && snapshot.index() > getCommitIndex();
  }

  /**
   * Continues after {@code snapshot}, which the state machine has installed durably. A replica that
   * was elected during the installation steps down, because its proposals derive from the replaced
   * state.
   */
  public void restoreSnapshot(EntryId snapshot) {
    if (isLeader()
        || snapshot.term() > getTerm()
        || !context.log.contains(snapshot.index(), snapshot.term())) {
      context.becomeFollower(Math.max(getTerm(), snapshot.term()));
    }
    context.log.restore(snapshot);
  }

  /**
   * Stops voting, because the storage turned out to be older than what other replicas have seen.
   */
  public void startRecovery() {
    context.becomeFollower(getTerm());
    context.saveHardState(context.getHardState().withRecovering(true));
    recovery = new Recovery(context, random);
  }

  /** Returns whether this replica is a non-voter that recovers, or would be one after a crash. */
  public boolean isRecovering() {
    return recovery != null;
  }

  /** Returns the voters that keep this replica from voting, or null if none does. */
  public @Nullable BlockingVoters findBlockingVoters() {
    return recovery == null ? null : recovery.findBlockingVoters();
  }

  /**
   * Returns whether this replica leads and no other holds a lease. A later leader may already
   * commit; see {@link #findConfirmationAge}.
   */
  public boolean hasLease(long now) {
    context.timer.advanceTo(now);
    return context.getRole() instanceof Leader leader && leader.hasLease();
  }

  /**
   * Returns how many nanoseconds ago no later leader had been elected yet, or -1 unless this
   * replica holds the lease.
   */
  public long findConfirmationAge(long now) {
    return hasLease(now) && context.getRole() instanceof Leader leader
        ? leader.getConfirmationAge()
        : -1;
  }

  public boolean isLeader() {
    return context.getRole() instanceof Leader;
  }

  /** Returns the node id of the known leader, or 0. */
  public int getLeaderId() {
    return context.getRole().getLeaderId();
  }

  public long getTerm() {
    return context.getTerm();
  }

  public Health getHealth() {
    return isRecovering() ? Health.RECOVERING : context.getHealth();
  }

  /**
   * Returns the last committed index that every voter has durably, or 0 unless this replica leads.
   */
  public long getIndexOnAllVoters() {
    return getMembership().voters().stream()
        .mapToLong(
            id ->
                id == context.nodeId && isLeader()
                    ? context.log.getDurableIndex()
                    : getFollowerIndex(id))
        .reduce(getCommitIndex(), Math::min);
  }

  public long getCommitIndex() {
    return context.log.getCommitIndex();
  }

  /** Returns the latest membership in the log, whether or not it is committed. */
  public Membership getMembership() {
    return context.log.getMembership();
  }

  /** Returns the index up to which a follower holds this leader's log durably, or 0 if unknown. */
  public long getFollowerIndex(int followerId) {
    Replicator replicator =
        context.getRole() instanceof Leader leader ? leader.findReplicator(followerId) : null;
    return replicator == null ? 0 : replicator.getDurableIndex();
  }

  private void handleAppend(int senderId, Append append) {
    if (append.term() < getTerm()) {
      context.transport.send(senderId, new TermOutdated(getTerm()));
      return;
    }
    Follower follower =
        switch (context.getRole()) {
          case Follower current -> current;
          case Candidate _ -> context.becomeFollower(getTerm());
          case Leader _ ->
              throw new IllegalStateException(
                  "nodes %d and %d both lead in term %d"
                      .formatted(context.nodeId, senderId, getTerm()));
        };
    follower.handleAppend(senderId, append);
  }

  /** A request that fails this test does not even raise the term, so it cannot disturb a leader. */
  private boolean isOpenTo(VoteRequest request) {
    return !context.getHardState().recovering()
        && (request.kind() == VoteKind.TRANSFER
            || (!isLeader() && (!context.timer.isSticky() || context.permitsEarlyElection())));
  }

  /**
   * After a start of all nodes, the timers of the first one have long expired. It would win every
   * election, and then replay every log while clients wait.
   */
  private boolean awaitsPreferredLeader(int senderId, VoteRequest request) {
    return request.kind() == VoteKind.PRE_VOTE
        && context.lastLeaderId == 0
        && context.preferredLeaderId != 0
        && senderId != context.preferredLeaderId
        && context.timer.getRunningTime() < Timeouts.MIN_ELECTION + Timeouts.ELECTION_PENALTY;
  }

  private static boolean isTermHypothetical(Message message) {
    return switch (message) {
      case VoteRequest request -> request.kind() == VoteKind.PRE_VOTE;
      case VoteResponse response -> response.kind() == VoteKind.PRE_VOTE && response.granted();
      default -> false;
    };
  }

  private void handleVoteRequest(int senderId, VoteRequest request) {

    boolean isPreVote = request.kind() == VoteKind.PRE_VOTE;
    int votedFor = context.getHardState().votedFor();
    boolean isVoteAvailable =
        isPreVote
            ? request.term() > getTerm()
            : request.term() == getTerm() && (votedFor == 0 || votedFor == senderId);
    int logOrder = request.last().compareTo(context.log.getLastId());
    if (logOrder < 0) {
      context.setBlockingElection(true);
    }
    if (!isVoteAvailable || logOrder < 0) {
      context.transport.send(senderId, new VoteResponse(getTerm(), request.kind(), false, 0));
      if (logOrder < 0
          && context.permitsEarlyElection()
          && context.getRole() instanceof Follower follower) {
        follower.scheduleEarlyElection(0);
      }
      return;
    }
    VoteResponse grant =
        new VoteResponse(
            request.term(), request.kind(), true, context.getLeaseDelay(request.kind()));
    if (isPreVote) {
      if (votedFor != 0 && votedFor != context.nodeId && !context.isHardStateDurable()) {
        return; // A new term would outdate the vote that is being written. The sender asks again.
      }
      context.transport.send(senderId, grant);
      // Of two simultaneous pre-candidates one withdraws, so that the vote is not split.
      // One that has the sender's vote does not, because a follower would ignore its late votes.
      if (context.getRole() instanceof Candidate candidate
          && candidate.isPreVote()
          && !candidate.hasPendingVoteOf(senderId)
          && (logOrder > 0 || senderId < context.nodeId)) {
        context.becomeFollower(getTerm());
      }
    } else {
      context.becomeFollower(getTerm());
      context.saveHardState(new HardState(getTerm(), senderId, false));
      context.sendWhenDurable(senderId, grant);
    }
  }
}
