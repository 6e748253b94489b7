package dev.dockslip.raft;

import java.util.HashSet;
import java.util.Set;

/**
 * One replica with its process, disk, clock and state machine. Every step is checked for safety.
 */
final class SimulatedNode implements RaftTransport {
  final int id;
  final MemoryStorage storage;
  RaftNode raft;
  Health health = Health.HEALTHY;
  long fsyncMillis = 1;
  boolean isDiskStalled;
  double clockRate = 1;
  EntryId checkpoint = EntryId.NONE;
  int installedSnapshotCount;

  /** The nodes whose process this one believes to have ended. */
  final Set<Integer> downIds = new HashSet<>();

  private final SimulatedGroup group;
  private int processNumber;
  private long clockOrigin;
  private long pauseEnd;
  private boolean isSyncing;
  private long appliedIndex;

  SimulatedNode(SimulatedGroup group, int id) {
    this.group = group;
    this.id = id;
    this.storage =
        new MemoryStorage(
            new HardState(0, 0, /* recovering= */ false),
            group.checker::getMembershipAt,
            task -> schedule(group.random.nextInt(5), task));
  }

  boolean isRunning() {
    return raft != null;
  }

  boolean isLeader() {
    return isRunning() && raft.isLeader();
  }

  boolean hasLease() {
    return isRunning() && raft.hasLease(getNow());
  }

  boolean isRecovering() {
    return storage.copyDurableContents().hardState.recovering()
        || checkpoint.index() < storage.getBaseIndex()
        || (isRunning() && raft.isRecovering());
  }

  void start() {
    clockOrigin = group.random.nextLong();
    appliedIndex = checkpoint.index();
    raft =
        new RaftNode(
            new RaftNode.Options(id, group.preferredLeaderId, group.random),
            storage,
            this,
            checkpoint,
            getNow());
    schedule(group.random.nextInt(50), this::tick);
  }

  /** Stops the process. A random prefix of its unsynced writes survives. */
  void crash() {
    raft = null;
    processNumber++;
    isSyncing = false;
    storage.syncUpTo(
        group.random.nextLong(storage.getDurablePosition(), storage.getWrittenPosition() + 1));
    storage.replaceContents(storage.copyDurableContents());
  }

  void wipe() {
    crash();
    storage.replaceContents(new MemoryStorage.Contents(HardState.LOST));
    checkpoint = EntryId.NONE;
  }

  void pause(long millis) {
    pauseEnd = group.nowMillis + millis;
  }

  void reportDown(int nodeId, boolean campaignsFirst) {
    downIds.add(nodeId);
    group.hasReportedDown = true;
    schedule(0, () -> raft.onPeerDown(getNow(), nodeId, campaignsFirst));
  }

  void propose(byte[] command) {
    schedule(0, () -> raft.propose(raft.getTerm(), command));
  }

  void compactLog() {
    schedule(
        0,
        () -> {
          checkpoint = new EntryId(appliedIndex, storage.getTerm(appliedIndex));
          storage.discardUpTo(checkpoint);
        });
  }

  void receive(int senderId, Message message) {
    schedule(0, () -> raft.handleMessage(getNow(), senderId, message));
  }

  /** Runs {@code task} in the current process, if that still exists then. */
  void schedule(long delayMillis, Runnable task) {
    int scheduledProcess = processNumber;
    group.schedule(
        delayMillis,
        () -> {
          if (scheduledProcess != processNumber || !isRunning()) {
            return;
          }
          if (group.nowMillis < pauseEnd) {
            schedule(pauseEnd - group.nowMillis, task);
          } else {
            task.run();
            finishStep();
          }
        });
  }

  @Override
  public void send(int nodeId, Message message) {
    group.send(id, nodeId, message);
  }

  @Override
  public boolean isWritable(int nodeId) {
    return group.random.nextDouble() >= group.lossProbability;
  }

  @Override
  public boolean isDown(int nodeId) {
    return downIds.contains(nodeId);
  }

  @Override
  public void requestSnapshot(int nodeId) {
    SimulatedNode follower = group.getNode(nodeId);
    long term = raft.getTerm();
    EntryId snapshot = checkpoint;
    follower.schedule(
        group.random.nextInt(100),
        () -> {
          if (follower.raft.canInstallSnapshot(term, snapshot)) {
            follower.installedSnapshotCount++;
            follower.checkpoint = snapshot;
            follower.appliedIndex = snapshot.index();
            follower.raft.restoreSnapshot(snapshot);
          }
        });
  }

  private long getNow() {
    return clockOrigin + (long) (group.nowMillis * clockRate * 1_000_000);
  }

  private void tick() {
    schedule((long) Math.ceil(50 / clockRate), this::tick);
    raft.tick(getNow(), health);
  }

  private void finishStep() {
    SafetyChecker checker = group.checker;
    if (raft.isLeader()
        && checker.checkElectionSafety(
            "node " + id + " process " + processNumber, raft.getTerm(), group.nowMillis)) {
      checker.checkLeaderCompleteness(raft.getTerm(), storage);
    }
    if (raft.isLeader()) {
      group.nodes.stream().filter(SimulatedNode::hasLease).forEach(SimulatedNode::checkLease);
    }
    for (long index = storage.getLastIndex();
        index > Math.max(appliedIndex, storage.getLastIndex() - 3);
        index--) {
      checker.checkLogMatching(storage, index);
    }
    while (appliedIndex < raft.getCommitIndex()) {
      checker.checkCommitted(storage.getEntry(++appliedIndex), raft.getTerm());
    }
    raft.flush(getNow());
    if (raft.findReadyTransferTarget() != 0) {
      raft.completeTransfer();
    }
    long position = storage.getWrittenPosition();
    if (!isSyncing && position > storage.getDurablePosition()) {
      isSyncing = true;
      schedule(fsyncMillis, () -> finishSync(position));
    }
  }

  private void checkLease() {
    long ageMillis = Math.round(raft.findConfirmationAge(getNow()) / clockRate / 1_000_000);
    group.checker.checkLease(raft.getTerm(), group.nowMillis - ageMillis, group.hasReportedDown);
  }

  private void finishSync(long position) {
    if (isDiskStalled) {
      schedule(10, () -> finishSync(position));
      return;
    }
    isSyncing = false;
    storage.syncUpTo(position);
    raft.onDurable(getNow(), position);
  }
}
