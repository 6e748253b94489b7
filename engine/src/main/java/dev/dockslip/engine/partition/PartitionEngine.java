package dev.dockslip.engine.partition;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.output.ConsumerGroups;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.scheduler.AdmissionPermits;
import dev.dockslip.engine.scheduler.WorkClass;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.split.Lineage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.ReadTracker;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The worker threads' side of a partition: a mailbox, the rows, and the {@link PartitionProcessor}
 * while this replica leads. Its monitor guards all of that, and is released while a handler runs.
 * Actions for the event loop are collected and handed over in batches, in order.
 */
final class PartitionEngine implements PartitionWorker, ReplicatedRows.Listener {

  /** A request, and when it reached the node. */
  record Arrival(Caller caller, Request.ToPartition request, long nanos, int byteCount) {}

  private record CheckpointTime(long meanNanos, long endNanos) {}

  private static final long MAX_CHECKPOINT_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;
  private static final long SPLIT_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** While input flows, another commit round follows the deadline of one within this time. */
  private static final long MAX_COMMIT_ROUND_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  /** From this fraction of a full entry on, an entry's fixed costs no longer matter. */
  private static final int FULL_BYTES_PER_DEFERRED_BYTE = 4;

  /** The threads of handlers that wait for this monitor or hold it, to read rows. */
  final Set<Long> readingThreadIds = ConcurrentHashMap.newKeySet();

  private final Partition partition;
  private final NodeServices services;
  private final EventLoop eventLoop;
  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
  private final AtomicLong mailboxRequestBytes = new AtomicLong();
  private final RowLoader rowLoader;

  /** Has this partition's loads, and the probes of its mailbox. */
  private final ReadTracker progressTracker = new ReadTracker();

  private final Runnable wakeAction;
  private final AdmissionPermits.Holder permit;
  private volatile long leaderQueuedBytes;
  private volatile long nextRoundNanos;
  private volatile @Nullable Long rowsFullSinceNanos;
  private volatile @Nullable CheckpointTime lastCheckpointTime;
  private volatile @Nullable Long checkpointStartNanos;

  /** Whether the open entry has outlasted a round. */
  private boolean isEntryDeferred;

  /** Set for a round at the end of a deferral. */
  private boolean mustSealEntry;

  /** Whether the event loop was asked to end the current deferral. */
  private boolean isSealScheduled;

  /** The node's commit rounds that have started here, and have not been reported as finished. */
  private int commitRoundCount;

  private long commitRoundDeadlineNanos;

  /** Until this time, due timers wait for the next commit round instead of waking a worker. */
  private long timerWakeUpNanos;

  private List<Runnable> loopActions = new ArrayList<>();
  private @Nullable ReplicatedRows rows;
  private @Nullable Leadership leadership;

  /** Set whenever {@link #leadership} is, and also while this replica leads without serving. */
  private @Nullable SplitRole splitRole;

  /** The term in which Raft has elected this replica, or 0. */
  private long electedTerm;

  private ConsumerGroups consumerGroups = new ConsumerGroups();

  /** A time before which every posted task has run. */
  private long handledNanos;

  private long maxDirtyBytes;
  private volatile boolean isInRound;
  private @Nullable Execution inlineRun;
  private boolean isClosed;

  PartitionEngine(Partition partition, NodeServices services) {
    this.partition = partition;
    this.services = services;
    eventLoop = services.environment().eventLoop();
    rowLoader =
        new RowLoader(
            eventLoop::getNanoTime,
            services.environment().scanExecutor(),
            services.settings().limits().pageRowCount());
    maxDirtyBytes = services.maxDirtyBytes();
    handledNanos = eventLoop.getNanoTime();
    nextRoundNanos = handledNanos;
    timerWakeUpNanos = handledNanos;
    wakeAction = services.environment().workerScheduler().register(this);
    permit = services.admissionPermits().createHolder(wakeAction);
  }

  /** Runs {@code task} between two rounds. Thread-safe, like the other posting methods. */
  void post(Runnable task) {
    mailbox.add(task);
    wakeAction.run();
  }

  void postToLeader(Consumer<PartitionProcessor> task) {
    post(
        () -> {
          if (leadership != null) {
            task.accept(leadership.getLeader());
          }
        });
  }

  void postSplitMessage(int nodeId, SplitMessage message) {
    post(
        () -> {
          if (splitRole != null && !getRows().isFull()) {
            if (isEntryDeferred) {
              splitRole.proposeEntry();
            }
            splitRole.getSplits().handleMessage(nodeId, message);
          }
        });
  }

  /**
   * Posts {@code requests}, which occupy {@code byteCount} bytes, as one task.
   *
   * @param wakesWorker false if a commit round will do that
   */
  void postRequests(List<Arrival> requests, long byteCount, boolean wakesWorker) {
    mailboxRequestBytes.addAndGet(byteCount);
    mailbox.add(
        () -> {
          requests.forEach(this::handleRequest);
          if (leadership != null) {
            leaderQueuedBytes = leadership.getLeader().getQueuedInputBytes();
          }
          mailboxRequestBytes.addAndGet(-byteCount);
        });
    if (wakesWorker) {
      wakeAction.run();
    }
  }

  void postSeal() {
    post(() -> mustSealEntry = true);
  }

  /** See {@link Replica.RoundParticipant#startRound}. */
  void postCommitRound(long deadlineNanos) {
    post(
        () -> {
          timerWakeUpNanos = deadlineNanos + MAX_COMMIT_ROUND_GAP_NANOS;
          if (commitRoundCount++ == 0) {
            commitRoundDeadlineNanos = deadlineNanos;
          }
        });
  }

  private void handleRequest(Arrival arrival) {
    Caller caller = arrival.caller();
    // The sender of a message may already run a version whose messages this one cannot read.
    if (leadership == null || (caller.session().isPeer() && partition.hasOutdatedLeader())) {
      runOnLoop(() -> partition.refuseAsFollower(caller));
    } else {
      leadership.handleRequest(caller, arrival.request(), arrival.nanos(), arrival.byteCount());
    }
  }

  synchronized long getIdleNanos() {
    return leadership == null ? Long.MAX_VALUE : leadership.getLeader().getIdleNanos();
  }

  /** Thread-safe. */
  boolean isInRound() {
    return isInRound;
  }

  long getQueuedBytes() {
    return mailboxRequestBytes.get() + leaderQueuedBytes;
  }

  /** Returns for how long the rows have been full, or 0 if they are not. Thread-safe. */
  long getCheckpointWaitNanos() {
    Long startNanos = rowsFullSinceNanos;
    return startNanos == null ? 0 : eventLoop.getNanoTime() - startNanos;
  }

  /** Returns how long checkpoints take, or 0 if none is recent or unfinished. Thread-safe. */
  long getRecentCheckpointNanos() {
    Long startNanos = checkpointStartNanos;
    return Math.max(
        getMeanCheckpointNanos(), startNanos == null ? 0 : eventLoop.getNanoTime() - startNanos);
  }

  private long getMeanCheckpointNanos() {
    CheckpointTime time = lastCheckpointTime;
    return time == null || eventLoop.getNanoTime() - time.endNanos() > MAX_CHECKPOINT_AGE_NANOS
        ? 0
        : time.meanNanos();
  }

  /** See {@link Partition#probeProgress}. Only for the event loop. */
  boolean probeProgress() {
    if (!progressTracker.tryAdvanceEpoch()) {
      return false;
    }
    post(progressTracker.startRead()::finishRead);
    return true;
  }

  void wakeIfDue(long nowNanos) {
    if (nowNanos - nextRoundNanos >= 0) {
      wakeAction.run();
    }
  }

  @Override
  public synchronized @Nullable HandlerRun poll() {
    if (isClosed) {
      return null;
    }
    if (!isInRound) {
      beginRound();
    }
    if (leadership != null && mayStartRun()) {
      inlineRun = leadership.getLeader().startNextRun();
      if (inlineRun != null) {
        partition.loadSampler.countRun(inlineRun);
        return inlineRun;
      }
    }
    endRound();
    return null;
  }

  @Override
  public synchronized void detach(HandlerRun run) {
    if (inlineRun != null && inlineRun.equals(run) && !isClosed) {
      requireNonNull(leadership).getLeader().detachRun(inlineRun);
      inlineRun = null;
    }
  }

  @Override
  public synchronized void complete(HandlerRun run) {
    if (isClosed) {
      return;
    }
    if (inlineRun != null && inlineRun.equals(run)) {
      requireNonNull(leadership).getLeader().completeRun(inlineRun);
      inlineRun = null;
    } else {
      postToLeader(leader -> leader.completeDetachedRun((Execution) run));
    }
  }

  @Override
  public boolean isReadingState(long threadId) {
    return readingThreadIds.contains(threadId);
  }

  long getCurrentThreadId() {
    return services.environment().workerScheduler().getCurrentThreadId();
  }

  synchronized void close() {
    isClosed = true;
    permit.endRound(/* needsPermit= */ false);
    closeLeadership();
    releaseRows();
  }

  void releaseRows() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }

  void replaceStore(PartitionStore store) {
    if (splitRole != null) {
      throw new IllegalStateException(
          "cannot replace the store of partition %d while it leads in term %d"
              .formatted(partition.getId(), electedTerm));
    }
    releaseRows();
    // Multiples of the golden ratio spread evenly, however many there are.
    double phase = (3L * partition.getId() + services.nodeId()) * GOLDEN_RATIO % 1;
    rows = new ReplicatedRows(store, maxDirtyBytes, phase, this);
  }

  void setMaxDirtyBytes(long byteCount) {
    maxDirtyBytes = byteCount;
    if (rows != null) {
      rows.setMaxDirtyBytes(byteCount);
    }
  }

  void applyEntries(List<Entry> entries) {
    getRows().applyEntries(entries);
  }

  void requestCheckpoint(long index) {
    getRows().requestCheckpoint(index);
  }

  void onElected(long term) {
    electedTerm = term;
    consumerGroups = new ConsumerGroups();
    services.handlerWarmUp().onLeadership();
  }

  void onSteppedDown() {
    electedTerm = 0;
    if (leadership != null) {
      leadership.proposeLastEntry();
    } else if (splitRole != null) {
      splitRole.proposeEntry();
    }
    stopLeading();
  }

  /**
   * Ends the current leadership. If the term continues, another one starts from the committed rows.
   */
  void stopLeading() {
    if (leadership != null) {
      leadership.redirectOutboxes();
    }
    if (splitRole != null) {
      closeLeadership();
      leaderQueuedBytes = 0;
      announceLeader();
    }
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  /** Proposes an entry that the rows include already. If it commits, {@code commitActions} run. */
  void proposeCommand(long term, Supplier<byte[]> command, List<Runnable> commitActions) {
    isEntryDeferred = false;
    getRows().addSpeculativeEntry(term, commitActions);
    runOnLoop(() -> partition.getReplica().propose(term, command.get()));
  }

  /** Queues {@code action} for the event loop. */
  void runOnLoop(Runnable action) {
    loopActions.add(action);
  }

  ReplicatedRows getRows() {
    return requireNonNull(rows);
  }

  @Override
  public void onProposalCommitted(long index) {
    if (leadership != null) {
      leadership.getLeader().onEntryCommitted(index);
    } else if (splitRole != null) {
      splitRole.getJournal().onEntryCommitted(index);
    }
  }

  @Override
  public void beforeApplying(DecodedEntry entry, RowCache cache) {
    services.handlerWarmUp().sampleEntry(entry, cache);
  }

  @Override
  public void notifyReplica(PartitionStore store, Consumer<Replica> action) {
    runOnLoop(() -> partition.runIfStoreIsCurrent(store, action));
  }

  @Override
  public Runnable runInBackground(Runnable task, Runnable completion) {
    long startNanos = eventLoop.getNanoTime();
    checkpointStartNanos = startNanos;
    AtomicBoolean isStarted = new AtomicBoolean();
    Runnable runOnce =
        () -> {
          if (isStarted.getAndSet(true)) {
            return;
          }
          try {
            task.run();
            recordCheckpointTime(startNanos);
            post(
                () -> {
                  rowsFullSinceNanos = null;
                  completion.run();
                });
          } catch (RuntimeException | Error failure) {
            services.environment().fatalErrorHandler().accept(failure);
          }
        };
    services.serialExecutor().execute(runOnce);
    return () -> services.environment().backgroundExecutor().execute(runOnce);
  }

  @Override
  public boolean hasWaitingCheckpoint() {
    return services.serialExecutor().hasWaitingTask();
  }

  @Override
  public int getPartitionId() {
    return partition.getId();
  }

  @Override
  public long getNanoTime() {
    return eventLoop.getNanoTime();
  }

  @Override
  public boolean loadsRowsInAdvance() {
    return services.environment().loadsRowsInAdvance();
  }

  @Override
  public boolean runLoad(RowLoad load, Runnable completion) {
    ReadTracker.Epoch epoch = progressTracker.startRead();
    boolean hasEnded =
        rowLoader.runLoad(
            load,
            () -> {
              epoch.finishRead();
              post(completion);
            });
    if (hasEnded) {
      epoch.finishRead();
    }
    return hasEnded;
  }

  private void recordCheckpointTime(long startNanos) {
    long previousNanos = getMeanCheckpointNanos();
    checkpointStartNanos = null;
    long endNanos = eventLoop.getNanoTime();
    long durationNanos = endNanos - startNanos;
    lastCheckpointTime =
        new CheckpointTime(
            previousNanos == 0 ? durationNanos : (previousNanos + durationNanos) / 2, endNanos);
  }

  private void beginRound() {
    isInRound = true;
    // Not the current time: requests that arrive while the event loop pauses stay in their sockets.
    long startNanos = partition.getLastActiveNanos();
    int maxTaskCount = services.settings().limits().maxRoundStepCount();
    for (int taskCount = 0; taskCount < maxTaskCount; taskCount++) {
      Runnable task = mailbox.poll();
      if (task == null) {
        handledNanos = startNanos;
        break;
      }
      task.run();
      startLeadingIfReady();
      if (splitRole != null && splitRole.getJournal().isEntryFull()) {
        splitRole.proposeEntry();
      }
    }
    startLeadingIfReady();
    flushLoopActions();
    // A leader that does not serve uses its permit for the steps of a split.
    boolean hasPermit = splitRole != null && permit.beginRound();
    if (leadership != null) {
      leadership.getLeader().beginRound(handledNanos, hasPermit);
    }
  }

  private void endRound() {
    isInRound = false;

    boolean awaitsInput =
        commitRoundCount > 0
            && leadership != null
            && leadership.getLeader().getQueuedInputBytes() > 0
            && eventLoop.getNanoTime() - commitRoundDeadlineNanos < 0;
    isEntryDeferred = leadership != null && tryDeferEntry(awaitsInput);
    isSealScheduled &= isEntryDeferred;
    mustSealEntry = false;
    if (leadership != null) {
      PartitionProcessor leader = leadership.getLeader();
      if (isEntryDeferred) {
        leader.deferEntry();
      } else {
        leader.proposeEntry();
      }
      leaderQueuedBytes = leader.getQueuedInputBytes();
      nextRoundNanos = leader.getNextRoundNanos(timerWakeUpNanos - eventLoop.getNanoTime());
    }
    if (commitRoundCount > 0 && !awaitsInput) {
      int finishedCount = commitRoundCount;
      commitRoundCount = 0;
      runOnLoop(() -> partition.finishRounds(finishedCount));
    }
    switchApplicationIfNeeded();
    boolean hasSplitWork = !isEntryDeferred && advanceSplits();
    WorkClass readyClass =
        leadership != null && mayStartRun() ? leadership.getLeader().findReadyClass() : null;
    if (readyClass == null && hasSplitWork) {
      readyClass = WorkClass.MAINTENANCE;
    }
    if (rows != null && !isEntryDeferred) {
      rows.startCheckpointIfNeeded();
    }
    if (rows == null || !rows.isFull()) {
      rowsFullSinceNanos = null;
    } else if (rowsFullSinceNanos == null) {
      rowsFullSinceNanos = eventLoop.getNanoTime();
    }
    flushLoopActions();
    permit.endRound(/* needsPermit= */ readyClass != null);
    if (readyClass == WorkClass.OBLIGATION || !mailbox.isEmpty()) {
      wakeAction.run();
    }
  }

  /**
   * Keeps the entry open while it would only wait for the node's next release of proposals, because
   * each entry costs every replica as much as several events. See journal/deferred-entries.md.
   *
   * @param awaitsInput whether the current commit round has time left for queued input
   */
  private boolean tryDeferEntry(boolean awaitsInput) {
    SplitRole role = requireNonNull(splitRole);
    Journal journal = role.getJournal();
    if (mustSealEntry
        || !journal.allowsDeferredSeal()
        || journal.getOpenEntryBytes() * FULL_BYTES_PER_DEFERRED_BYTE
            >= services.settings().limits().fullEntryBytes()
        || role.getSplits().needsTicks()
        || role.getSplits().hasWork()) {
      return false;
    }
    PartitionProcessor leader = requireNonNull(leadership).getLeader();
    if (commitRoundCount > 0) {
      // With work that is ready, another round follows at once.
      return awaitsInput && mayStartRun() && leader.findReadyClass() != null;
    }
    if (!journal.hasOpenEntry() || partition.getReplica().getRoundDelayNanos() <= 0) {
      return false;
    }
    if (!isSealScheduled) {
      isSealScheduled = true;
      runOnLoop(partition::scheduleSeal);
    }
    return true;
  }

  ConsumerGroups getConsumerGroups() {
    return consumerGroups;
  }

  /** A leader runs nothing before it has applied an entry of its own term, and so all before it. */
  private void startLeadingIfReady() {
    InvocationEnvironment invocations = services.invocations().get();
    if (splitRole == null
        && invocations != null
        && electedTerm != 0
        && getRows().hasReachedTerm(electedTerm)
        && partition.areClockBoundsCurrent()) {
      Lineage lineage = Lineage.load(partition.getId(), getRows().getCache());
      if (lineage.isKnownTo(services.placementSupplier().get())) {
        splitRole = new SplitRole(electedTerm, this, partition, services, lineage);
        if (splitRole.getSplits().mayServe() && !splitRole.isErasing()) {
          leadership =
              new Leadership(electedTerm, this, partition, services, splitRole, invocations);
        }
        announceLeader();
      }
    }
  }

  /** Like a split's cutover, a deployment waits for the calls, and restarts the leader. */
  private void switchApplicationIfNeeded() {
    if (splitRole != null && partition.hasOutdatedLeader() && splitRole.drainCalls()) {
      splitRole.finishServing();
      splitRole.restart();
    }
  }

  private boolean mayStartRun() {
    return !getRows().isFull() && !requireNonNull(splitRole).getSplits().throttlesObligations();
  }

  /** Returns whether another round can take a further step at once. */
  private boolean advanceSplits() {
    SplitRole role = splitRole;
    if (role == null) {
      return false;
    }
    partition.indivisibleBytes = role.getSplits().estimateIndivisibleBytes();
    if (role.getJournal().hasOpenEntry()) {
      role.proposeEntry();
    }
    if (!getRows().isFull() && !role.getJournal().isCongested()) {
      role.advance();
    }
    if (splitRole == null || role.isErasing() || role.getSplits().needsTicks()) {
      nextRoundNanos = eventLoop.getNanoTime() + SPLIT_TICK_NANOS;
    }
    if (splitRole != null && role.getJournal().hasOpenEntry()) {
      role.proposeEntry();
    }
    return splitRole != null && role.hasWork() && !getRows().isFull();
  }

  private void closeLeadership() {
    if (leadership != null) {
      leadership.close();
      leadership = null;
    }
    if (splitRole != null) {
      splitRole.close();
      splitRole = null;
    }
  }

  private void announceLeader() {
    boolean isServing = splitRole != null && !splitRole.isErasing();
    runOnLoop(() -> partition.announceLeader(isServing));
  }

  private void flushLoopActions() {
    if (!loopActions.isEmpty()) {
      List<Runnable> actions = loopActions;
      loopActions = new ArrayList<>();
      eventLoop.execute(() -> actions.forEach(Runnable::run));
    }
  }
}
