package dev.dockslip.engine.replication;

import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.raft.AwaitedFollower;
import dev.dockslip.raft.BlockingVoters;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Health;
import dev.dockslip.raft.Membership;
import dev.dockslip.raft.Message;
import dev.dockslip.raft.RaftNode;
import dev.dockslip.raft.RaftStorage;
import dev.dockslip.raft.RaftTransport;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one partition's Raft replica to the log, the peers and the state machine. */
final class PartitionReplica implements Replica, ProposalBatcher.Proposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplica.class);

  private static final int LOAD_DECAY_TICKS = 16;

  private final HostContext host;
  private final PartitionLog log;
  private final RetainedJournal journal;
  private final RaftNode raft;

  private final ArchiveCheck archiveCheck;
  private final CommitQueue commitQueue;
  private final SnapshotTransfers snapshots;
  private final ReplicaArchiver archiver;
  private final LeaderChoice leaderChoice;
  private final DrainReceiver drainReceiver;
  private final CatchUpMonitor catchUp = new CatchUpMonitor();
  private final ReplicaListener listener;
  private PartitionStore store;
  private Placement.Partition partition;
  private List<Integer> target;

  /** The checkpoint index at which {@link #store} was passed to the listener. */
  private long openedIndex;

  private long checkpointIndex;
  private long releasedIndex;
  private long recentCommandBytes;

  /** The term of the last {@code onElected} that no {@code onSteppedDown} has followed, or 0. */
  private long announcedTerm;

  /** Whether the listener has had clock bounds in that term, without which it does not serve. */
  private boolean hasClockBounds;

  private boolean isClockUpdateDue;
  private boolean isFlushScheduled;
  private boolean isDeliveryDue;
  private boolean isClosed;
  private boolean hasReplayedLog;

  /** The first commit index that was known to be current, or 0. */
  private long replayEndIndex;

  PartitionReplica(
      HostContext host,
      Placement.Partition partition,
      PartitionStore store,
      Executor snapshotExecutor,
      Function<Replica, ReplicaListener> listenerFactory) {
    this.host = host;
    this.partition = partition;
    this.target = partition.getTarget();
    this.log = host.logStore.getLog(partition.id());
    this.store = store;
    this.journal = new RetainedJournal(host, partition.id());
    RaftStorage storage =
        new PartitionRaftStorage(host, partition, () -> this.store.getCheckpoint());
    EntryId checkpoint = toEntryId(store.getCheckpoint());
    if (checkpoint.index() < log.getBaseIndex() && partition.replicas().size() == 1) {
      store.close();
      throw new IllegalStateException(
          "partition %d has no other replica, and its state ends at index %d while its log starts after index %d; restore the state store"
              .formatted(partition.id(), checkpoint.index(), log.getBaseIndex()));
    }
    RaftNode.Options options =
        new RaftNode.Options(
            host.nodeId, partition.replicas().getFirst(), host.environment.random());
    this.archiveCheck = new ArchiveCheck(host, partition.id());
    RaftTransport transport = new ReplicaTransport(host, partition.id(), this);
    this.raft = new RaftNode(options, storage, transport, checkpoint, host.loop.getNanoTime());

    if (host.extendedLeaseMarker.isSet()) {
      raft.assumeExtendedLease();
    }
    this.drainReceiver = new DrainReceiver(host);
    this.leaderChoice = new LeaderChoice(host, partition.id(), raft);
    leaderChoice.setAssignment(partition);
    this.commitQueue =
        new CommitQueue(
            storage,
            host.environment.memoryBudgets().openAccount(MemoryUse.UNAPPLIED_ENTRIES),
            this::scheduleFlush);
    this.archiver =
        new ReplicaArchiver(host, partition.id(), raft, journal, this, checkpoint.index());
    this.snapshots = new SnapshotTransfers(host, this, journal, archiver, snapshotExecutor);
    this.listener = listenerFactory.apply(this);
  }

  private static EntryId toEntryId(Checkpoint checkpoint) {
    return new EntryId(checkpoint.index(), checkpoint.term());
  }

  /** Passes the current store to the listener, and delivers the entries after its checkpoint. */
  void announceStore() {
    openedIndex = store.getCheckpoint().index();
    checkpointIndex = openedIndex;
    commitQueue.restartAfter(openedIndex);
    releaseLog();
    listener.onStoreOpened(store);
    scheduleFlush();
  }

  void tick(long now, boolean isDiskStalled) {
    recentCommandBytes -= recentCommandBytes / LOAD_DECAY_TICKS;
    commitQueue.tick(raft.getCommitIndex());
    // No leader hands over to a lagging replica, so a node that should not lead reports as one.
    boolean isLagging =
        (drainReceiver.checkBacklog(hasApplyBacklog(), partition, raft.getMembership())
                && !isReplacingDeadVoter())
            || leaderChoice.avoidsLeadership(listener);
    if (archiveCheck.isSuperseded()) {
      raft.stepDown();
    }
    raft.tick(now, isDiskStalled ? Health.STALLED : isLagging ? Health.LAGGING : Health.HEALTHY);
    if (raft.isLeader() && !isSettled()) {
      raft.reconfigure(target, partition.generation());
    }
    if (raft.isLeader()) {
      catchUp.setLeaderCommitIndex(raft.getCommitIndex());
    } else if (raft.getLeaderId() == 0 && !raft.isRecovering()) {
      archiveCheck.tick();
    }
    catchUp.tick(raft.getCommitIndex());
    if (!hasReplayedLog) {
      checkReplayEnd();
    }
    leaderChoice.tick(listener, isReplayingAsLeader());
    updatePacing(now);
    snapshots.tick(raft::getFollowerIndex, checkpointIndex);
    archiver.tick(listener);
    releaseLog();
    isClockUpdateDue = true;
    isDeliveryDue = true;
    scheduleFlush();
  }

  void setAssignment(Placement.Partition assignment) {
    partition = assignment;
    target = assignment.getTarget();

    leaderChoice.setAssignment(assignment);
    snapshots.retainSenders(assignment.replicas());
  }

  /** Stops the replica for good, so that its log and rows can be deleted. */
  void close() {
    isClosed = true;
    raft.startRecovery();
    snapshots.close();
    archiver.close();
    commitQueue.close();
    host.handoverPacer.removePartition(partition.id(), host.loop.getNanoTime());
    listener.onRemoved();
  }

  boolean isHandoverComplete() {
    return leaderChoice.isHandoverComplete() && archiver.isDrained();
  }

  ReplicaArchiver getArchiver() {
    return archiver;
  }

  /**
   * Returns whether the replica has, at some time since it was opened, applied a current commit.
   */
  boolean hasReplayedLog() {
    return hasReplayedLog;
  }

  /** Returns whether the replica follows a leader, and still applies its stored log. */
  boolean isReplayingLog() {
    return !hasReplayedLog && raft.getLeaderId() != 0 && hasApplyBacklog();
  }

  /**
   * A replay counts from its first ticks. Otherwise a leader that replays would hand over to a
   * follower that has only just begun to.
   */
  boolean hasApplyBacklog() {
    return commitQueue.isLagging() || (!hasReplayedLog && !commitQueue.hasReachedLagTarget());
  }

  /** Returns whether the replica has what its leader had committed a moment ago. */
  boolean isCaughtUp() {
    return catchUp.isCaughtUp();
  }

  /** Returns the group's progress, or null unless this replica leads. */
  @Nullable GroupProgress getProgress() {
    if (!raft.isLeader()) {
      return null;
    }
    Membership membership = raft.getMembership();

    long minIndex =
        membership.getMembers().stream()
            .filter(id -> id != host.nodeId)
            .mapToLong(raft::getFollowerIndex)
            .reduce(raft.getCommitIndex(), Math::min);
    return new GroupProgress(
        partition.id(),
        raft.getTerm(),
        membership.generation(),
        isSettled(),
        raft.listInSyncVoters(),
        raft.getCommitIndex() - minIndex,
        journal.getRetainedBytes());
  }

  void handleMessage(int senderId, Message message) {
    // Only the placement starts a recovery, because it tells whether this log may be replaced.
    if (Terms.getRecoveryId(message.term()) > Terms.getRecoveryId(raft.getTerm())) {
      return;
    }
    raft.handleMessage(host.loop.getNanoTime(), senderId, message);
    if (message instanceof Message.Append append && append.term() == raft.getTerm()) {
      catchUp.setLeaderCommitIndex(append.commitIndex());
      long commitIndex = raft.getCommitIndex();
      if (commitIndex >= Math.max(append.commitIndex(), log.getBaseIndex())
          && log.getTerm(commitIndex) == append.term()) {
        archiveCheck.markCurrent();
      }
    }
    scheduleFlush();
  }

  void onMessagesDelayed(int senderId, boolean postponesElection) {
    raft.onMessagesDelayed(host.loop.getNanoTime(), senderId, postponesElection);
  }

  void onPeerDown(int peerId) {
    raft.onPeerDown(host.loop.getNanoTime(), peerId, leaderChoice.isFirstSuccessorOf(peerId));
    scheduleFlush();
  }

  void onDurable(long now, long position) {
    long commitIndex = raft.getCommitIndex();
    boolean wasLeader = raft.isLeader();
    boolean wasRecovering = raft.isRecovering();
    raft.onDurable(now, position);
    if (raft.getCommitIndex() != commitIndex || raft.isLeader() != wasLeader) {
      scheduleFlush();
    }
    if (wasRecovering && !raft.isRecovering()) {
      LOGGER.info(
          "Node {} has recovered partition {} and votes again", host.nodeId, partition.id());
    }
  }

  void onCheckpointNeeded(long index) {
    if (index > checkpointIndex) {
      listener.onCheckpointNeeded(index);
    }
  }

  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  /** Sends new entries and calls the listener with everything that has changed. */
  void flush() {
    if (isClosed) {
      return;
    }
    isFlushScheduled = false;
    long now = host.loop.getNanoTime();
    raft.flush(now);
    leaderChoice.advanceTransfer(now, listener);
    announceRole();
    if (isClockUpdateDue && announcedTerm != 0 && (hasClockBounds || !isAwaitingMajority())) {
      ClockBounds bounds = estimateClockBounds(now);
      if (bounds != null) {
        isClockUpdateDue = false;
        hasClockBounds = true;
        listener.onClockUpdated(bounds);
      }
    }
    if (!raft.isLeader() || raft.getCommitIndex() == log.getLastIndex()) {
      host.proposals.onReplicated(this);
    }
    // Nothing waits for a follower's rows, so it wakes a worker once per tick, not once per append.
    if (raft.isLeader() || (isDeliveryDue && !yieldsToReplayingLeader())) {
      deliverEntries();
    }
  }

  /** Returns the receiver of an offered snapshot, or null if the snapshot is not needed now. */
  @Nullable SnapshotReceiver acceptSnapshot(Connection connection, SnapshotOffer offer) {
    return canInstallSnapshot(offer) ? snapshots.startReceiver(connection, offer) : null;
  }

  /** Starts to send the current checkpoint to {@code followerId}, unless a limit forbids it. */
  void sendSnapshot(int followerId) {
    // Raft still leads after a resignation, but announceRole has dropped that term's senders.
    if (announcedTerm != 0) {
      snapshots.startSender(partition, raft.getTerm(), followerId, store);
      releaseLog();
    }
  }

  /**
   * A joining replica starts from the checkpoint even if the whole log is retained. A replay would
   * have only its node's spare capacity, and until it ends, the replica lags and is not promoted.
   * Any other replica replays, because its snapshot would lack the journal.
   */
  long getInitialSnapshotIndex(int followerId) {
    return partition.joining().contains(followerId) ? checkpointIndex : 0;
  }

  long countOutgoingSnapshots() {
    return snapshots.countActiveSenders();
  }

  boolean isCopyingSnapshot() {
    return snapshots.countActiveSenders() > 0 || snapshots.isReceiving();
  }

  boolean canInstallSnapshot(SnapshotOffer offer) {
    return raft.canInstallSnapshot(offer.term(), toEntryId(offer.checkpoint()));
  }

  void onSnapshotInstalled(PartitionStore newStore) {
    if (isClosed) {
      snapshots.discardStore(newStore);
      return;
    }
    LOGGER.info(
        "Node {} installed {} of partition {}",
        host.nodeId,
        newStore.getCheckpoint(),
        partition.id());
    snapshots.onInstalled();
    store = newStore;
    raft.restoreSnapshot(toEntryId(newStore.getCheckpoint()));
    announceRole();
    announceStore();
  }

  boolean isReplicatedOn(int nodeId) {
    return !isClosed && partition.replicas().contains(nodeId);
  }

  boolean isRecovering() {
    return raft.isRecovering();
  }

  ArchiveCheck getArchiveCheck() {
    return archiveCheck;
  }

  boolean isInstallingSnapshot() {
    return snapshots.isInstalling();
  }

  /** Returns whether a leader has reported a commit since the store was opened. */
  boolean hasFollowedLeader() {
    return raft.getCommitIndex() > openedIndex;
  }

  CopySummary readSummary() {
    return CopySummary.readSummary(host, partition.id(), store, raft.getCommitIndex());
  }

  RecoveryMessage.Copy createCopyMessage() {
    RecoveryMessage.CopyStatus status = RecoveryMessage.CopyStatus.VOTING;
    if (host.metadata.getHardState(partition.id()).recovering()) {
      status = RecoveryMessage.CopyStatus.NOT_VOTING;
    } else if (archiveCheck.isBehindArchive()) {
      status = RecoveryMessage.CopyStatus.BEHIND_ARCHIVE;
    } else if (announcedTerm != 0 && hasClockBounds) {
      status =
          listener.isMissingKeys()
              ? RecoveryMessage.CopyStatus.MISSING_KEYS
              : RecoveryMessage.CopyStatus.SERVING;
    }
    return readSummary().createMessage(partition.id(), status, listVoters());
  }

  /** See {@link RaftNode#continueAsSoleVoter}. */
  void continueAsSoleVoter(long term) {
    raft.continueAsSoleVoter(term, target, partition.generation());
    archiveCheck.markCurrent();
    scheduleFlush();
  }

  /** See {@link RaftNode#startRecovery(long)}. */
  void startRecovery(long term) {
    raft.startRecovery(term);
    scheduleFlush();
  }

  /** Returns why this replica leads a recovered group, but takes no input, or else null. */
  @Nullable String findRegrowthWait() {
    if (listener.isMissingKeys()) {
      return "the recovered copy predates the partition's split, and the parent no longer has its keys; 'dockslip recover' lists the options";
    }
    if (announcedTerm == 0 || hasClockBounds || partition.id() == Placement.CONTROL_GROUP_ID) {
      return null;
    }
    if (isAwaitingMajority()) {
      return "copying to a majority of the replicas";
    }
    return listVoters().size() == 1 && target.size() > 1
        ? "the sole survivor takes no input until a second clock agrees with its own; start another replica, or run 'dockslip recover' on a machine with the right time"
        : null;
  }

  /** Returns what the next applied entry waits for, or null if the replica has no work. */
  @Nullable String describeWait() {
    if (raft.getLeaderId() == 0) {
      return hasFollowedLeader() ? "waiting for an election" : null;
    }
    String stateMachineWait = listener.describeWait();
    if (commitQueue.getAppliedIndex() < raft.getCommitIndex()) {
      return "committed entries are not applied"
          + (stateMachineWait == null ? "" : ", and " + stateMachineWait);
    }
    return raft.isLeader() && raft.getCommitIndex() < log.getLastIndex()
        ? "entries do not commit; nodes %s of %s are in sync"
            .formatted(raft.listInSyncVoters(), listVoters())
        : stateMachineWait;
  }

  @Nullable BlockingVoters findBlockingVoters() {
    return raft.findBlockingVoters();
  }

  void startRecovery() {
    raft.startRecovery();
    scheduleFlush();
  }

  void transferLeadership(int nodeId) {
    raft.transferLeadership(nodeId);
    scheduleFlush();
  }

  /** See {@link LeaderChoice#isDeclinedBy}. */
  boolean isDeclinedBy(int nodeId) {
    return leaderChoice.isDeclinedBy(nodeId);
  }

  boolean isDegraded(int nodeId) {
    return leaderChoice.isDegraded(nodeId);
  }

  List<Integer> listHealthyFollowers() {
    return raft.listHealthyFollowers();
  }

  /** Returns a measure of what this replica has proposed in about the last second. */
  long getRecentCommandBytes() {
    return recentCommandBytes;
  }

  long getRecentCheckpointNanos() {
    return listener.getRecentCheckpointNanos();
  }

  PartitionStatus getStatus() {
    return new PartitionStatus(
        partition.id(),
        raft.getTerm(),
        raft.getLeaderId(),
        raft.getHealth(),
        log.getLastIndex(),
        raft.getCommitIndex(),
        commitQueue.getAppliedIndex(),
        checkpointIndex);
  }

  @Override
  public void propose(long term, byte[] command) {
    ReplicationHost.checkPayloadSize("command", command);
    host.proposals.addProposal(this, term, command);
  }

  @Override
  public void expediteProposal() {
    host.proposals.expediteRelease();
  }

  @Override
  public void recordInput() {
    host.rounds.recordInput();
  }

  @Override
  public long getRoundDelayNanos() {
    return host.rounds.getDelayNanos();
  }

  @Override
  public boolean joinRound(RoundParticipant participant) {
    return host.rounds.joinRound(participant);
  }

  @Override
  public void finishRound(RoundParticipant participant) {
    host.rounds.finishRound(participant);
  }

  @Override
  public boolean appendCommand(long term, byte[] command) {
    boolean isAppended = isRunning() && raft.propose(term, command);
    if (isAppended) {
      recentCommandBytes += command.length;
      scheduleFlush();
    }
    return isAppended;
  }

  @Override
  public void acknowledgeApplied(long index) {
    commitQueue.acknowledgeApplied(index);
    scheduleDelivery();
  }

  @Override
  public void redeliverAfter(long index) {
    if (isClosed) {
      return;
    }
    // A lower index refers to a store that a snapshot has replaced since.
    commitQueue.restartAfter(Math.max(index, openedIndex));
    releaseLog();
    scheduleDelivery();
  }

  @Override
  public void onCheckpointWritten(PartitionStore checkpointedStore) {
    // During an installation, the old store's checkpoint may pass the one that will replace it.
    if (checkpointedStore.equals(store) && !snapshots.isInstalling() && isRunning()) {
      checkpointIndex = store.getCheckpoint().index();
      releaseLog();
    }
  }

  @Override
  public CompletableFuture<Optional<Entry>> readArchivedEntry(long index) {
    return archiver.readEntry(index);
  }

  @Override
  public CompletableFuture<Optional<Entry>> readDiscardedEntry(
      int ancestorId, int recoveryId, long index) {
    return archiver.readDiscardedEntry(ancestorId, recoveryId, index);
  }

  @Override
  public LogWindow openCommittedWindow(long firstIndex, long lastIndex) {
    return journal.openWindow(firstIndex, Math.min(lastIndex, raft.getCommitIndex()));
  }

  @Override
  public boolean hasLease(long term) {
    return term == raft.getTerm() && isRunning() && raft.hasLease(host.loop.getNanoTime());
  }

  @Override
  public long findConfirmationAge(long term) {
    return hasLease(term) ? raft.findConfirmationAge(host.loop.getNanoTime()) : -1;
  }

  @Override
  public long getIndexOnAllVoters() {
    return raft.getIndexOnAllVoters();
  }

  @Override
  public List<Integer> listVoters() {
    return raft.getMembership().voters();
  }

  @Override
  public int getLeaderId() {
    return leaderChoice.hasResigned() ? 0 : raft.getLeaderId();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  private void updatePacing(long now) {
    AwaitedFollower follower =
        raft.isLeader() ? raft.findAwaitedFollower(isSettled() ? List.of() : target) : null;
    // A move has no alternative, but the return to the preferred leader is optional.
    boolean isWorthPacing =
        follower != null
            && !(isSettled() && host.slowNodeDetector.hasSlowerCheckpoints(follower.nodeId()));
    HandoverPacer.State state =
        host.handoverPacer.updatePartition(
            partition.id(), follower, listener.isSaturated(), isWorthPacing, now);
    raft.setOverdue(state != HandoverPacer.State.NORMAL);
    listener.setInputPaced(state == HandoverPacer.State.PACED);
  }

  /** Returns whether the group has committed the target of its assignment. */
  private boolean isSettled() {
    Membership membership = raft.getMembership();
    return raft.isMembershipCommitted()
        && membership.generation() == partition.generation()
        && membership.learners().isEmpty()
        && membership.voters().size() == target.size()
        && membership.voters().containsAll(target);
  }

  /**
   * Such a learner is promoted once it has the log, even if a saturated node never applies its
   * backlog. As a voter it reports that backlog again.
   */
  private boolean isReplacingDeadVoter() {
    Membership membership = raft.getMembership();
    return membership.learners().contains(host.nodeId)
        && partition.leaving().stream()
            .filter(membership::isVoter)
            .map(host.placement::findMember)
            .anyMatch(member -> member != null && member.dead());
  }

  /** A group that regrows after a recovery also asks its future voters, if a majority answers. */
  @Nullable ClockBounds estimateClockBounds(long now) {
    List<Integer> voters = raft.getMembership().voters();
    ClockBounds bounds =
        voters.size() < target.size() ? host.clockEstimator.estimateBounds(target, now) : null;
    if (bounds != null) {
      return bounds;
    }
    boolean isSoleSurvivor = voters.size() == 1 && target.size() > 1;
    return isSoleSurvivor && !host.survivorClock.isConfirmed()
        ? null
        : host.clockEstimator.estimateBounds(voters, now);
  }

  /** After a recovery, input is acknowledged by fewer disks than usual only if no others answer. */
  private boolean isAwaitingMajority() {
    return 2 * listVoters().size() <= target.size() && raft.hasRespondingLearner();
  }

  private boolean isRunning() {
    return !isClosed && !host.loop.isStopped();
  }

  private void announceRole() {
    long leadingTerm = raft.isLeader() && !leaderChoice.hasResigned() ? raft.getTerm() : 0;
    if (leadingTerm == announcedTerm) {
      return;
    }
    if (announcedTerm != 0) {
      LOGGER.info("Node {} no longer leads partition {}", host.nodeId, partition.id());
      snapshots.retainSenders(List.of());
      releaseLog();
      listener.onSteppedDown();
      long endedTerm = announcedTerm;
      listener.runAfterProposals(() -> onProposalsDrained(endedTerm));
    }
    announcedTerm = leadingTerm;
    hasClockBounds = false;
    if (leadingTerm != 0) {
      LOGGER.info(
          "Node {} leads partition {} in term {}", host.nodeId, partition.id(), leadingTerm);
      archiveCheck.markCurrent();
      isClockUpdateDue = true;
      listener.onElected(leadingTerm);
    }
  }

  private void onProposalsDrained(long term) {
    host.proposals.releaseProposals();
    leaderChoice.onProposalsDrained(term);
    scheduleFlush();
  }

  private void checkReplayEnd() {
    long commitIndex = Math.max(raft.getCommitIndex(), log.getBaseIndex());
    if (raft.getLeaderId() == 0
        || !catchUp.isCaughtUp()
        || log.getTerm(commitIndex) != raft.getTerm()) {
      return;
    }
    // A recovery can lower the commit index.
    replayEndIndex = replayEndIndex == 0 ? commitIndex : Math.min(replayEndIndex, commitIndex);
    if (commitQueue.getAppliedIndex() >= replayEndIndex && commitQueue.hasReachedLagTarget()) {
      hasReplayedLog = true;
      LOGGER.info(
          "Node {} has replayed {} entries of partition {}",
          host.nodeId,
          commitQueue.getAppliedIndex() - openedIndex,
          partition.id());
    }
  }

  /** After a start, clients wait for the leaders' replays, and for none of the followers'. */
  private boolean yieldsToReplayingLeader() {
    return !hasReplayedLog
        && partition.id() != Placement.CONTROL_GROUP_ID
        && host.replicas.values().stream().anyMatch(PartitionReplica::isReplayingAsLeader);
  }

  private boolean isReplayingAsLeader() {
    return !hasReplayedLog && raft.isLeader() && commitQueue.isWorkingOffBacklog();
  }

  private void deliverEntries() {
    List<Entry> entries = commitQueue.pollEntries(raft.getCommitIndex());
    if (!entries.isEmpty()) {
      listener.onCommitted(entries);
      scheduleDelivery();
    }
    isDeliveryDue = commitQueue.getDeliveredIndex() < raft.getCommitIndex();
  }

  private void scheduleDelivery() {
    if (commitQueue.getDeliveredIndex() < raft.getCommitIndex()) {
      scheduleFlush();
    }
  }

  private void releaseLog() {
    long index =
        Math.min(
            Math.min(checkpointIndex, commitQueue.getDeliveredIndex()),
            Math.min(snapshots.getRetainedIndex(), archiver.getRetainedIndex()));
    if (index != releasedIndex) {
      releasedIndex = index;
      log.release(index);
    }
  }
}
