package dev.dockslip.raft;

import dev.dockslip.raft.Message.VoteKind;
import dev.dockslip.raft.Message.VoteRequest;
import dev.dockslip.raft.Message.VoteResponse;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects pre-votes or votes. */
final class Candidate implements Role {
  private final RaftContext context;
  private final VoteKind kind;
  private final long electionTerm;
  private final long startTime;
  private final Set<Integer> grantingIds = new HashSet<>();

  /**
   * In a pre-vote, the election of the current term that has timed out. A pre-vote changes no term,
   * so the late vote of a slow disk can still win that election.
   */
  private final @Nullable Candidate pendingElection;

  /** The monotonic time at which every lease that depends on a granting voter has ended. */
  private long leaseStart;

  /** Creates the successor of the context's current role. */
  Candidate(RaftContext context, VoteKind kind) {
    this.context = context;
    this.kind = kind;
    this.electionTerm = context.getTerm() + (kind == VoteKind.PRE_VOTE ? 1 : 0);
    this.startTime = context.timer.getRunningTime();
    this.leaseStart = context.timer.getNow();
    this.pendingElection =
        kind == VoteKind.PRE_VOTE && context.getRole() instanceof Candidate previous
            ? (previous.isPreVote() ? previous.pendingElection : previous)
            : null;
  }

  @Override
  public int getLeaderId() {
    return 0;
  }

  @Override
  public void tick() {
    if (!context.canCampaign()) {
      context.becomeFollower(context.getTerm());
    } else if (context.isHardStateDurable() && context.timer.isExpired(context.getHealth())) {
      context.becomeCandidate(VoteKind.PRE_VOTE);
    } else {
      requestVotes();
    }
  }

  @Override
  public void onDurable() {
    if (!grantingIds.contains(context.nodeId)) {
      // The voters' fsync is expected to take about as long as this replica's did.
      context.timer.restart(context.timer.getRunningTime() - startTime);
      requestVotes();
    }
  }

  boolean hasPendingVoteOf(int voterId) {
    return pendingElection != null && pendingElection.grantingIds.contains(voterId);
  }

  boolean isPreVote() {
    return kind == VoteKind.PRE_VOTE;
  }

  /** Asks the voters that have not granted their vote, once this replica's own vote is durable. */
  void requestVotes() {
    if (!context.isHardStateDurable()) {
      return;
    }
    VoteRequest request = new VoteRequest(electionTerm, kind, context.log.getLastId());
    for (int voterId : context.log.getMembership().voters()) {
      if (voterId != context.nodeId && !grantingIds.contains(voterId)) {
        context.transport.send(voterId, request);
      }
    }
    boolean isSoleVoter = context.log.getMembership().voters().size() == 1;
    countVote(context.nodeId, isSoleVoter ? 0 : context.getLeaseDelay(kind));
  }

  void handleVoteResponse(int senderId, VoteResponse response) {
    if (response.granted() && response.kind() == kind && response.term() == electionTerm) {
      countVote(senderId, response.leaseDelay());
    } else if (pendingElection != null) {
      pendingElection.handleVoteResponse(senderId, response);
    }
  }

  private void countVote(int voterId, long leaseDelay) {
    grantingIds.add(voterId);
    leaseStart += Math.max(0, context.timer.getNow() + leaseDelay - leaseStart);
    Membership membership = context.log.getMembership();
    if (membership.voters().stream().filter(grantingIds::contains).count()
        < membership.getQuorumSize()) {
      return;
    }
    if (isPreVote()) {
      context.becomeCandidate(VoteKind.ELECTION);
    } else {
      context.becomeLeader(leaseStart);
    }
  }
}
