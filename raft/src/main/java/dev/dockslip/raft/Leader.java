package dev.dockslip.raft;

import static java.util.Objects.requireNonNull;

import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.Message.AppendRejected;
import dev.dockslip.raft.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Appends and replicates entries, advances the commit index, and transfers leadership. */
final class Leader implements Role {
  private final RaftContext context;
  private final long noOpIndex;

  /** The monotonic time at which the leases of all earlier leaders have ended. */
  private final long leaseStart;

  private final List<Replicator> replicators = new ArrayList<>();
  private int transferTargetId;
  private long transferDeadline;
  private long lastLeaseEnd;
  private int lateRenewalCount;
  private boolean isOverdue;

  Leader(RaftContext context, long leaseStart) {
    this.context = context;
    this.leaseStart = leaseStart;
    this.noOpIndex = context.log.getLastIndex() + 1;
    updateReplicators();
  }

  @Override
  public int getLeaderId() {
    return context.nodeId;
  }

  @Override
  public void tick() {
    long time = context.timer.getRunningTime();
    if (time - getQuorumValue(time, Replicator::getContactTime)
            > Timeouts.CHECK_QUORUM + context.getMaxTimeoutExtension()
        || countLateRenewals() > Timeouts.MAX_LATE_RENEWAL_COUNT) {
      context.becomeFollower(context.getTerm());
      return;
    }
    Membership membership = context.log.getMembership();
    // Only a group that regrows after a recovery has more learners than voters.
    boolean isFullyReplicated =
        listInSyncVoters().size() == membership.voters().size()
            && membership.learners().size() <= membership.voters().size();
    replicators.forEach(
        replicator ->
            replicator.tick(/* isThrottled= */ isFullyReplicated && !isVoter(replicator)));
    if (time > transferDeadline) {
      transferTargetId = 0;
    }
    Replicator preferred = findEligiblePreferredLeader();
    if (context.getHealth() == Health.STALLED) {
      replicators.stream()
          .filter(replicator -> isVoter(replicator) && replicator.canTakeOver())
          .min(
              Comparator.comparing(Replicator::getHealth)
                  .thenComparing(replicator -> replicator.followerId != context.firstSuccessorId))
          .ifPresent(replicator -> startTransfer(replicator.followerId));
    } else if (transferTargetId == 0
        && preferred != null
        && hasStayedReady(preferred, context.preferredLeaderDelay)) {
      startTransfer(preferred.followerId);
    }
  }

  @Override
  public void onDurable() {
    advanceCommitIndex();
  }

  void append(Entry.Type type, byte[] payload) {
    context.log.append(new Entry(context.log.getLastIndex() + 1, context.getTerm(), type, payload));
    for (Replicator replicator : replicators) {
      replicator.onAppended(payload.length);
    }
  }

  /** See {@link RaftNode#changeMembership}. */
  boolean changeMembership(Membership membership) {
    Membership current = context.log.getMembership();
    if (current.countChangedVoters(membership) > 1) {
      throw new IllegalArgumentException(
          "voters %s differ from the current voters %s by more than one node"
              .formatted(membership.voters(), current.voters()));
    }
    // Until the no-op commits, an earlier leader's uncommitted change could still take effect.
    // Until the lease starts, the next election must include a voter who knows the earlier leases.
    if (context.log.getCommitIndex() < noOpIndex
        || !context.log.isMembershipCommitted()
        || !hasLeaseStarted()) {
      return false;
    }
    append(Entry.Type.MEMBERSHIP, membership.encode());
    updateReplicators();
    return true;
  }

  void startTransfer(int targetId) {
    transferTargetId = targetId;
    transferDeadline = context.timer.getRunningTime() + Timeouts.TRANSFER;
  }

  void setOverdue(boolean isOverdue) {
    this.isOverdue = isOverdue;
  }

  /** The follower of a saturated leader lags whenever it stalls as the leader does. */
  boolean hasStayedReady(Replicator replicator, long durationNanos) {
    return replicator.getReadyDuration() >= durationNanos || (isOverdue && replicator.isCaughtUp());
  }

  /** See {@link RaftNode#findAwaitedFollower}. */
  @Nullable AwaitedFollower findAwaitedFollower(List<Integer> moveTarget) {
    if (findReadyTransferTarget() != 0) {
      return null;
    }
    Replicator preferred = findEligiblePreferredLeader();
    AwaitedFollower awaited = null;
    for (Replicator replicator : replicators) {
      if ((replicator.equals(preferred) || moveTarget.contains(replicator.followerId))
          && replicator.isReceivingLog()
          && (awaited == null || !awaited.isLagging())) {
        awaited =
            new AwaitedFollower(
                replicator.followerId,
                replicator.getRemainingLease() > 0 && !replicator.isInSync());
      }
    }
    return awaited;
  }

  void flush() {
    replicators.forEach(Replicator::sendEntries);
  }

  /** Returns the target of the transfer if it has been sent the whole log, and otherwise 0. */
  int findReadyTransferTarget() {
    Replicator target = findReplicator(transferTargetId);
    return target != null && isVoter(target) && target.canTakeOver() && hasLeaseStarted()
        ? transferTargetId
        : 0;
  }

  void completeTransfer() {
    if (findReadyTransferTarget() != 0) {
      context.transport.send(transferTargetId, new TimeoutNow(context.getTerm()));
    }
    // TimeoutNow overrides stickiness and may arrive at any later time, so the lease ends for good.
    context.becomeFollower(context.getTerm());
  }

  void handleAccepted(int senderId, AppendAccepted response) {
    Replicator replicator = findReplicator(senderId);
    if (replicator != null && response.matchIndex() <= context.log.getLastIndex()) {
      replicator.handleAccepted(response);
      advanceCommitIndex();
    }
  }

  void handleRejected(int senderId, AppendRejected response) {
    Replicator replicator = findReplicator(senderId);
    if (replicator != null) {
      replicator.handleRejected(response);
    }
  }

  /** Returns the voters that respond and keep up, starting with this leader. */
  List<Integer> listInSyncVoters() {
    List<Integer> ids = new ArrayList<>(List.of(context.nodeId));
    for (Replicator replicator : replicators) {
      if (isVoter(replicator) && replicator.isInSync()) {
        ids.add(replicator.followerId);
      }
    }
    return ids;
  }

  /** Returns the followers in sync. One that has only just caught up is the last resort. */
  List<Integer> listSuccessors() {
    List<Integer> inSync =
        listInSyncVoters().stream().skip(1).filter(id -> !isDistant(id)).toList();
    List<Integer> stable =
        inSync.stream()
            .filter(
                id ->
                    requireNonNull(findReplicator(id)).getReadyDuration()
                        >= Timeouts.PREFERRED_LEADER_DELAY)
            .toList();
    return stable.isEmpty() ? inSync : stable;
  }

  List<Integer> listHealthyFollowers() {
    long minContactTime = context.timer.getRunningTime() - Timeouts.DEAD_VOTER;
    return replicators.stream()
        .filter(replicator -> isVoter(replicator) && replicator.isHealthy())
        .filter(replicator -> replicator.getContactTime() >= minContactTime)
        .map(replicator -> replicator.followerId)
        .toList();
  }

  boolean hasRespondingLearner() {
    long minContactTime = context.timer.getRunningTime() - Timeouts.DEAD_VOTER;
    return replicators.stream()
        .anyMatch(
            replicator -> !isVoter(replicator) && replicator.getContactTime() >= minContactTime);
  }

  boolean hasLease() {
    return hasLeaseStarted() && getRemainingLease() > 0;
  }

  /** See {@link RaftNode#findConfirmationAge}. */
  long getConfirmationAge() {
    return Math.max(0, Timeouts.LEASE - getRemainingLease());
  }

  @Nullable Replicator findReplicator(int followerId) {
    for (Replicator replicator : replicators) {
      if (replicator.followerId == followerId) {
        return replicator;
      }
    }
    return null;
  }

  private @Nullable Replicator findEligiblePreferredLeader() {
    Replicator preferred = findReplicator(context.preferredLeaderId);
    return preferred == null
            || isDistant(preferred.followerId)
            || context.transport.declinesLeadership(preferred.followerId)
        ? null
        : preferred;
  }

  /** Counts the ticks since the last lease in which a quorum has renewed it too late. */
  private int countLateRenewals() {
    long remainingLease = getRemainingLease();
    long leaseEnd = context.timer.getNow() + remainingLease;
    if (remainingLease > 0) {
      lateRenewalCount = 0;
    } else if (leaseEnd != lastLeaseEnd) {
      lateRenewalCount++;
    }
    lastLeaseEnd = leaseEnd;
    return lateRenewalCount;
  }

  private boolean hasLeaseStarted() {
    return context.timer.getNow() - leaseStart >= 0;
  }

  private long getRemainingLease() {
    return getQuorumValue(Timeouts.LEASE, Replicator::getRemainingLease);
  }

  /**
   * Returns whether {@code followerId} is slow or has a slow link, unlike another that is in sync.
   */
  private boolean isDistant(int followerId) {
    IntPredicate isNear =
        id ->
            context.transport.getRoundTripNanos(id) < Timeouts.LEASE
                && !context.transport.isDegraded(id)
                && !context.transport.declinesLeadership(id);
    return !isNear.test(followerId) && listInSyncVoters().stream().skip(1).anyMatch(isNear::test);
  }

  private void advanceCommitIndex() {
    RaftLog log = context.log;
    if (log.getCommitIndex() == log.getLastIndex()) {
      return;
    }
    long quorumIndex = getQuorumValue(log.getDurableIndex(), Replicator::getQuorumIndex);
    // Entries of earlier terms commit only together with one of this term.
    if (quorumIndex >= noOpIndex) {
      log.commitUpTo(quorumIndex);
      if (log.isMembershipCommitted() && !log.getMembership().isVoter(context.nodeId)) {
        context.becomeFollower(context.getTerm());
      }
    }
  }

  /** Returns the highest value that a quorum of the voters has reached. */
  private long getQuorumValue(long ownValue, ToLongFunction<Replicator> followerValue) {
    Membership membership = context.log.getMembership();
    long[] values = new long[membership.voters().size()];
    for (int rank = 0; rank < values.length; rank++) {
      int voterId = membership.voters().get(rank);
      values[rank] =
          voterId == context.nodeId
              ? ownValue
              : followerValue.applyAsLong(requireNonNull(findReplicator(voterId)));
    }
    Arrays.sort(values);
    return values[values.length - membership.getQuorumSize()];
  }

  private boolean isVoter(Replicator replicator) {
    return context.log.getMembership().isVoter(replicator.followerId);
  }

  private void updateReplicators() {
    List<Integer> members = context.log.getMembership().getMembers();
    replicators.removeIf(replicator -> !members.contains(replicator.followerId));
    for (int memberId : members) {
      if (memberId != context.nodeId && findReplicator(memberId) == null) {
        replicators.add(new Replicator(context, this, memberId, context.log.getLastIndex() + 1));
      }
    }
  }
}
