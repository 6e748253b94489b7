package dev.dockslip.raft;

import dev.dockslip.raft.Message.VoteKind;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The state that a replica keeps across roles, and the transitions between roles. */
final class RaftContext {
  /** Bounds the messages that wait for a stalled disk. Their receivers ask again. */
  private static final int MAX_DEFERRED_MESSAGES = 64;

  private record DeferredMessage(long position, int nodeId, Message message) {}

  final int nodeId;

  final RaftStorage storage;
  final RaftTransport transport;
  final RaftLog log;
  final ElectionTimer timer;

  private final ArrayDeque<DeferredMessage> deferredMessages = new ArrayDeque<>();
  int preferredLeaderId;
  int firstSuccessorId;
  long preferredLeaderDelay = Timeouts.PREFERRED_LEADER_DELAY;

  /** The sender of the latest append, unless this replica has led since. */
  int lastLeaderId;

  private HardState hardState;
  private long hardStatePosition;
  private long recoveryEndPosition;
  private long durablePosition;
  private Health hostHealth = Health.HEALTHY;
  private boolean isBlockingElection;
  private Role role;
  private int lastResponseReceiverId;
  private @Nullable Message lastResponse;

  RaftContext(RaftNode.Options options, RaftStorage storage, RaftTransport transport, long now) {
    this.nodeId = options.nodeId();
    this.preferredLeaderId = options.preferredLeaderId();
    this.storage = storage;
    this.transport = transport;
    this.hardState = storage.getHardState();
    this.log = new RaftLog(storage);
    this.timer = new ElectionTimer(options.random(), now, nodeId == preferredLeaderId);
    this.durablePosition = storage.getWrittenPosition();
    this.role = new Follower(this);
  }

  Role getRole() {
    return role;
  }

  long getTerm() {
    return hardState.term();
  }

  HardState getHardState() {
    return hardState;
  }

  void saveHardState(HardState newState) {
    if (!newState.equals(hardState)) {
      boolean endsRecovery = hardState.recovering() && !newState.recovering();
      hardState = newState;
      storage.saveHardState(newState);
      hardStatePosition = storage.getWrittenPosition();
      if (endsRecovery) {
        recoveryEndPosition = hardStatePosition;
      }
    }
  }

  boolean isHardStateDurable() {
    return hardStatePosition <= durablePosition;
  }

  /**
   * A recovery counts until its end is durable. Otherwise a leader could promote a replica that is
   * unable to vote after a restart.
   */
  Health getHealth() {
    return hardState.recovering() || recoveryEndPosition > durablePosition
        ? Health.RECOVERING
        : hostHealth;
  }

  void setHostHealth(Health health) {
    hostHealth = health;
  }

  /** Answers an append of {@code leaderId}. */
  void sendResponse(int leaderId, Message response) {
    lastResponseReceiverId = leaderId;
    lastResponse = response;
    transport.send(leaderId, response);
  }

  /** Shows {@code leaderId} that this replica still responds. It renews no lease. */
  void repeatResponse(int leaderId) {
    if (lastResponse != null
        && lastResponse.term() == getTerm()
        && leaderId == lastResponseReceiverId) {
      transport.send(leaderId, lastResponse);
    }
  }

  /** Returns by how much the round trip to {@code peerId} extends timeouts. */
  long getTimeoutExtension(int peerId) {
    return Math.clamp(
        transport.getRoundTripNanos(peerId) - Timeouts.BASE_ROUND_TRIP,
        0,
        Timeouts.MAX_ELECTION_EXTENSION);
  }

  /** Returns the extension of the farthest voter, which a quorum may need. */
  long getMaxTimeoutExtension() {
    return log.getMembership().voters().stream()
        .mapToLong(this::getTimeoutExtension)
        .max()
        .orElse(0);
  }

  /** Sends {@code message} once everything written so far is durable. */
  void sendWhenDurable(int receiverId, Message message) {
    long position = storage.getWrittenPosition();
    if (position <= durablePosition) {
      transport.send(receiverId, message);
    } else if (deferredMessages.size() < MAX_DEFERRED_MESSAGES) {
      deferredMessages.addLast(new DeferredMessage(position, receiverId, message));
    }
  }

  void onDurable(long position) {
    if (!isHardStateDurable() && position >= hardStatePosition) {
      // A vote leaves only now, so the time spent on its fsync must not count against the election.
      timer.restart(0);
    }
    durablePosition = Math.max(durablePosition, position);
    log.onDurable(position);
    while (!deferredMessages.isEmpty() && deferredMessages.getFirst().position() <= position) {
      DeferredMessage deferred = deferredMessages.removeFirst();
      transport.send(deferred.nodeId(), deferred.message());
    }
    role.onDurable();
  }

  /**
   * Records whether this replica has refused a candidate for its log since it last knew a leader.
   * During a membership change, a non-voter can hold the only log that a candidate's voters accept.
   * It then campaigns itself, and steps down once it has committed that log.
   */
  void setBlockingElection(boolean isBlocking) {
    isBlockingElection = isBlocking;
  }

  /** Returns whether this replica knows a leader, and a commit in that leader's term. */
  boolean hasCurrentCommit() {
    return role.getLeaderId() != 0
        && log.getCommitIndex() >= log.getBaseIndex()
        && log.getId(log.getCommitIndex()).term() == getTerm();
  }

  /**
   * Returns whether this replica ignores its stickiness, because the leader is down. It still keeps
   * the part that extends a lease, on which {@link Leader#getConfirmationAge} relies.
   */
  boolean permitsEarlyElection() {
    return lastLeaderId != 0
        && transport.isDown(lastLeaderId)
        && timer.getRemainingStickiness() <= Timeouts.MAX_LEASE_DELAY;
  }

  /** Returns how long the winner of an election with this replica's vote must wait for a lease. */
  long getLeaseDelay(VoteKind kind) {
    // A leader transfers only after its own lease has started, and ends that lease first.
    return kind == VoteKind.ELECTION ? timer.getRemainingStickiness() : 0;
  }

  boolean canCampaign() {
    return getHealth().compareTo(Health.STALLED) < 0
        && (isBlockingElection || log.getMembership().isVoter(nodeId))
        && transport.permitsCampaign();
  }

  /** Becomes a follower in {@code term}, which is at least the current term. */
  Follower becomeFollower(long term) {
    if (term > getTerm()) {
      saveHardState(hardState.withVote(term, 0));
    }
    if (role instanceof Leader) {
      timer.restart(0);
    }
    lastResponse = null;
    timer.setDeadlineExtension(getMaxTimeoutExtension());
    Follower follower = new Follower(this);
    role = follower;
    return follower;
  }

  void becomeCandidate(VoteKind kind) {
    if (kind != VoteKind.PRE_VOTE) {
      saveHardState(hardState.withVote(getTerm() + 1, nodeId));
    }
    timer.restart(0);
    timer.setDeadlineExtension(getMaxTimeoutExtension());
    Candidate candidate = new Candidate(this, kind);
    role = candidate;
    candidate.requestVotes();
  }

  void becomeLeader(long leaseStart) {
    isBlockingElection = false;
    lastLeaderId = 0;
    Leader leader = new Leader(this, leaseStart);
    role = leader;
    leader.append(Entry.Type.NO_OP, new byte[0]);
  }
}
