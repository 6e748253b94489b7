package dev.dockslip.raft;

import dev.dockslip.raft.Message.Append;
import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.Message.AppendRejected;
import dev.dockslip.raft.Message.VoteKind;
import java.util.List;

/** Appends the leader's entries, acknowledges them once durable, and campaigns after a timeout. */
final class Follower implements Role {
  private final RaftContext context;
  private int leaderId;
  private long leaderTimestamp;

  /** The log is known to equal the leader's up to this index. */
  private long matchIndex;

  private long acknowledgedIndex;

  /** The running time at which this replica campaigns if its leader is still down. */
  private long earlyElectionTime = Long.MAX_VALUE;

  Follower(RaftContext context) {
    this.context = context;
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public void tick() {
    boolean isSoleVoter = context.log.getMembership().voters().equals(List.of(context.nodeId));
    if (context.timer.isExpired(context.getHealth())
        || (context.timer.getRunningTime() >= earlyElectionTime && context.permitsEarlyElection())
        || (isSoleVoter && leaderId == 0 && context.log.isMembershipCommitted())) {
      leaderId = 0;
      if (context.canCampaign() && context.isHardStateDurable()) {
        context.becomeCandidate(VoteKind.PRE_VOTE);
      }
    }
  }

  @Override
  public void onDurable() {
    if (leaderId != 0 && getDurableMatchIndex() > acknowledgedIndex) {
      acknowledge();
    }
  }

  /** Campaigns after {@code turnCount} other followers have had their turn. */
  void scheduleEarlyElection(int turnCount) {
    earlyElectionTime =
        Math.min(
            earlyElectionTime,
            context.timer.getRunningTime() + turnCount * Timeouts.EARLY_ELECTION_TURN);
    tick();
  }

  void handleAppend(int senderId, Append append) {
    leaderId = senderId;
    context.lastLeaderId = senderId;
    earlyElectionTime = Long.MAX_VALUE;
    long extension = context.getTimeoutExtension(senderId);
    // The leader counts its lease from the timestamp that it gets back.
    leaderTimestamp = append.timestamp() + extendLease(extension);
    context.timer.setDeadlineExtension(extension);
    context.timer.onLeaderContact();
    context.setBlockingElection(false);

    RaftLog log = context.log;
    EntryId previous = append.previous();
    if (!log.contains(previous.index(), previous.term())) {
      EntryId hint = log.getId(Math.max(log.findLastPossibleMatch(previous), log.getBaseIndex()));
      context.sendResponse(
          leaderId,
          new AppendRejected(
              context.getTerm(), hint, append.epoch(), leaderTimestamp, context.getHealth()));
      return;
    }
    for (Entry entry : append.entries()) {
      if (!log.contains(entry.index(), entry.term())) {
        if (entry.index() <= log.getCommitIndex() && context.getHardState().recovering()) {
          return; // A deposed leader, which this replica cannot recognize because it lost its term.
        }

        log.append(entry);
      }
    }
    matchIndex = Math.max(matchIndex, previous.index() + append.entries().size());
    // A checkpoint must not outlive the term that committed it: after a crash, a deposed leader
    // could otherwise replace checkpointed entries.
    if (context.isHardStateDurable()) {
      log.commitUpTo(Math.min(append.commitIndex(), matchIndex));
    }
    if (append.entries().isEmpty() || getDurableMatchIndex() == matchIndex) {
      acknowledge();
    }
  }

  /** Returns the part of {@code extension} for which this replica promises not to vote. */
  private long extendLease(long extension) {
    if (extension == 0 || !context.transport.requestLeaseExtension()) {
      return 0;
    }
    long leaseExtension = Math.min(extension, Timeouts.MAX_LEASE_EXTENSION);
    context.timer.protectLease(leaseExtension);
    return leaseExtension;
  }

  private long getDurableMatchIndex() {
    return Math.min(matchIndex, context.log.getDurableIndex());
  }

  private void acknowledge() {
    acknowledgedIndex = getDurableMatchIndex();
    context.sendResponse(
        leaderId,
        new AppendAccepted(
            context.getTerm(),
            matchIndex,
            acknowledgedIndex,
            leaderTimestamp,
            context.getHealth()));
  }
}
