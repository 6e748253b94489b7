package dev.dockslip.engine.partition;

import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.message.OutboxRoute;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.replication.ReplicaListener;
import dev.dockslip.engine.split.Ancestry;
import dev.dockslip.engine.split.SplitHost;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's side of a partition. It passes Raft's events and clients' requests to the {@link
 * PartitionEngine}, and bounds what waits there.
 */
public final class Partition implements ReplicaListener, Replica.RoundParticipant {
  /** Room beyond the input queue, so that other requests and messages pass under overload. */
  private static final int RESERVED_QUEUE_BYTES = 8 << 20;

  /**
   * Larger input is refused earlier. Producers that are behind send large batches, and would
   * otherwise keep out the timely pings of all other clients.
   */
  private static final int MAX_SMALL_INPUT_BYTES = 16 << 10;

  /** What a request occupies beyond its encoded size. */
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /** About what the objects of a decoded input occupy, however short it is. */
  private static final int MIN_INPUT_BYTES = 128;

  /** Bounds one task of the worker, and the requests that the memory account does not know yet. */
  private static final int MAX_UNPOSTED_BYTES = 32 << 10;

  private static final long RETRY_AFTER_MILLIS = 10;
  private static final long RECLAMATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long full rows may wait for one checkpoint before another replica should lead. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The time for which a preferred leader must have no lag. More frequent waits prevent that. */
  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long an elected replica may apply committed entries before another one should lead. */
  private static final long MAX_REPLAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A longer gap between the event loop's calls is a pause of this node. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How long after a pause this replica may still name a leader that is gone. */
  private static final long STALE_LEADER_NANOS = TimeUnit.SECONDS.toNanos(1);

  final LoadSampler loadSampler;

  /** Set by the leader. */
  volatile boolean areCallsSuspended;

  /** As of the last tick in which this replica led. */
  volatile Response.ArchiveStatus archiveStatus = Response.ArchiveStatus.DISABLED;

  /** That of the current leadership, if there is one. */
  volatile @Nullable CallDrain callDrain;

  /** Set while the leader waits for its calls, to cut over to a child or to another application. */
  volatile @Nullable CallDrain splitDrain;

  /** That of the current leadership, if there is one. */
  volatile @Nullable InvocationEnvironment leaderInvocations;

  /** As of the last tick in which this replica led the child of a split. */
  volatile long indexOnAllVoters;

  /** See {@link SplitHost#setCleanupIndex}. Unknown until this replica has led. */
  volatile long cleanupIndex = Long.MAX_VALUE;

  /** See {@link SplitHost#setMissingKeys}. */
  volatile boolean isMissingKeys;

  /** Set by the leader. */
  volatile long indivisibleBytes;

  private final int id;
  private final Replica replica;
  private final NodeServices services;
  private final PartitionEngine engine;
  private final LogScanner logScanner;
  private final AncestorLogs ancestorLogs;
  private final MemoryAccount requestMemory;
  private List<PartitionEngine.Arrival> unpostedRequests = new ArrayList<>();
  private long unpostedBytes;
  private boolean hasJoinedRound;

  /** The commit rounds that the engine has not finished. */
  private int runningRoundCount;

  private @Nullable PartitionStore store;
  private boolean isElected;
  private boolean isServing;
  private boolean hasParent;
  private boolean lackedApplication;
  private long nextReclamationNanos;
  private long maxDirtyBytes;

  /** The latest term with a committed command. A leader that still replays its log has none. */
  private long servedTerm;

  /** When entries were first delivered after the latest election, or null. */
  private @Nullable Long replayStartNanos;

  private long staleLeaderEndNanos;
  private volatile long lastActiveNanos;
  private volatile @Nullable Long leaderSeenNanos;
  private volatile @Nullable ClockBounds clockBounds;

  /** Whether {@link #clockBounds} date from the latest election or later. */
  private volatile boolean areClockBoundsCurrent;

  private volatile @Nullable PartitionShortage shortage;
  private volatile boolean isInputPaced;
  private volatile long saturationEndNanos;

  public Partition(int id, Replica replica, NodeServices services) {
    this.id = id;
    this.replica = replica;
    this.services = services;
    requestMemory = services.memoryBudgets().openAccount(MemoryUse.QUEUED_REQUESTS);
    logScanner =
        new LogScanner(
            replica::openCommittedWindow,
            replica::readArchivedEntry,
            services.environment(),
            services.scanPermits());
    ancestorLogs = new AncestorLogs(id, replica, services);
    loadSampler = new LoadSampler(services.environment().eventLoop().getNanoTime());
    nextReclamationNanos = services.environment().eventLoop().getNanoTime();
    lastActiveNanos = nextReclamationNanos;
    staleLeaderEndNanos = nextReclamationNanos;
    saturationEndNanos = nextReclamationNanos;
    maxDirtyBytes = services.maxDirtyBytes();
    engine = new PartitionEngine(this, services);
  }

  /** Queues a request of {@code byteCount} bytes, or refuses it. */
  public void handleRequest(Caller caller, Request.ToPartition request, int byteCount) {
    boolean isInput = request instanceof Request.Produce || request instanceof Request.SubmitEvent;
    boolean isExternalInput = isInput && !caller.session().isPeer();
    int heapBytes =
        request instanceof Request.Produce batch
            ? Math.max(byteCount, batch.inputs().size() * MIN_INPUT_BYTES)
            : byteCount;

    // Only batches share a task, because handling one writes nothing to the open entry.
    boolean isBatch = request instanceof Request.Produce;
    boolean waitsForRound = isElected && isPeriodicRequest(request) && tryJoinRound();
    if (!isBatch) {
      postRequests(/* wakesWorker= */ !waitsForRound);
    }
    if (!isElected) {
      refuseAsFollower(caller);
    } else if (isRegistration(request)
        ? isReserveFull()
        : isQueueFull(isExternalInput, heapBytes)) {
      refuseForFullQueue(caller);
    } else {
      EventLoop eventLoop = services.environment().eventLoop();
      int queuedBytes = heapBytes + REQUEST_OVERHEAD_BYTES;
      unpostedRequests.add(
          new PartitionEngine.Arrival(caller, request, eventLoop.getNanoTime(), queuedBytes));
      unpostedBytes += queuedBytes;
      if (isInput) {
        replica.recordInput();
      }
      if (!isBatch || unpostedBytes >= MAX_UNPOSTED_BYTES) {
        postRequests(/* wakesWorker= */ !waitsForRound);
      } else if (unpostedRequests.size() == 1 && !tryJoinRound()) {
        // The batches of one pass of the event loop share a task.
        eventLoop.execute(this::postRequests);
      }
    }
  }

  /** Clients repeat these for as long as input flows, and each would wake a worker. */
  private static boolean isPeriodicRequest(Request request) {
    return request instanceof Request.Fetch
        || request instanceof Request.Acknowledge
        || request instanceof Request.ReportInputs;
  }

  /** If the client's input got into the queue without this, the watermark would omit the rest. */
  private static boolean isRegistration(Request request) {
    return request instanceof Request.RegisterClient || request instanceof Request.RegisterInputs;
  }

  private boolean tryJoinRound() {
    hasJoinedRound = hasJoinedRound || replica.joinRound(this);
    return hasJoinedRound;
  }

  /** Makes the engine seal its open entry in the node's next commit round. */
  void scheduleSeal() {
    if (!tryJoinRound()) {
      engine.postSeal();
    }
  }

  @Override
  public boolean startRound(long deadlineNanos) {
    hasJoinedRound = false;
    postRequests();
    recordActivity(services.environment().eventLoop().getNanoTime());
    engine.postCommitRound(deadlineNanos);
    return ++runningRoundCount == 1;
  }

  /** Reports that the engine has finished {@code roundCount} commit rounds. */
  void finishRounds(int roundCount) {
    runningRoundCount -= roundCount;
    if (runningRoundCount == 0) {
      replica.finishRound(this);
    }
  }

  /** Requires that every request that has arrived is posted. */
  private void recordActivity(long nowNanos) {
    detectPause(nowNanos);
    lastActiveNanos = nowNanos;
  }

  private void postRequests() {
    postRequests(/* wakesWorker= */ true);
  }

  private void postRequests(boolean wakesWorker) {
    if (unpostedRequests.isEmpty()) {
      return;
    }
    long lastArrivalNanos = unpostedRequests.getLast().nanos();
    detectPause(lastArrivalNanos);
    engine.postRequests(unpostedRequests, unpostedBytes, wakesWorker);
    lastActiveNanos = lastArrivalNanos;
    requestMemory.addBytes(unpostedBytes);
    unpostedRequests = new ArrayList<>();
    unpostedBytes = 0;
  }

  private void refuseForFullQueue(Caller caller) {
    services.metrics().countRefusal(ErrorCode.OVERLOADED);
    caller.respond(
        new Response.Failure(
            ErrorCode.OVERLOADED,
            "the request queue of partition %d is full at %d bytes"
                .formatted(id, requestMemory.getUsedBytes()),
            0,
            Response.Failure.QUEUE_RETRY_MILLIS));
  }

  /** Passes on node {@code nodeId}'s answer to a batch of this partition's messages. */
  public void handleOutboxResponse(OutboxRoute route, int nodeId, Response response) {
    engine.postToLeader(leader -> leader.handleOutboxResponse(route, nodeId, response));
  }

  /** Takes a message from node {@code nodeId} about a split of this partition or of its parent. */
  public void handleSplitMessage(int nodeId, SplitMessage message) {
    if (message instanceof SplitMessage.EntryQuery query) {
      ancestorLogs.answerQuery(nodeId, query);
    } else if (message instanceof SplitMessage.EntryResponse response) {
      ancestorLogs.handleResponse(nodeId, response);
    } else if (isElected && message instanceof SplitMessage.ForLetters letterMessage) {
      engine.postToLeader(leader -> leader.handleLetterMessage(nodeId, letterMessage));
    } else if (isElected) {
      hasParent |=
          message instanceof SplitMessage.ProgressQuery || message instanceof SplitMessage.Batch;
      engine.postSplitMessage(nodeId, message);
    }
  }

  /** Wakes the leader if it has timers or timeouts to attend to. */
  public void tick(long nowNanos, @Nullable PartitionShortage shortage) {
    if (!hasJoinedRound || nowNanos - lastActiveNanos > MIN_PAUSE_NANOS) {
      postRequests();
    }
    this.shortage = PartitionShortage.includeArchive(shortage, archiveStatus);
    loadSampler.tick(nowNanos, engine.isInRound());
    requestMemory.setUsedBytes(engine.getQueuedBytes());
    if (unpostedRequests.isEmpty()) {
      recordActivity(nowNanos);
    }
    if (isReady() && servedTerm == replica.getTerm() && nowNanos - staleLeaderEndNanos >= 0) {
      leaderSeenNanos = nowNanos;
    }
    CallDrain drain = splitDrain;
    if (drain != null) {
      drain.advance(nowNanos, /* isShutdown= */ false);
    }
    if (hasParent) {
      indexOnAllVoters = replica.getIndexOnAllVoters();
    }
    InvocationEnvironment invocations = services.invocations().get();
    if (isElected && (hasOutdatedLeader() || (lackedApplication && invocations != null))) {
      engine.post(() -> {});
    }
    lackedApplication = invocations == null;
    if (isElected && !hasJoinedRound) {
      engine.wakeIfDue(nowNanos);
    }
  }

  /** Sets this partition's share of the node's memory for rows. */
  public void setMaxDirtyBytes(long byteCount) {
    if (byteCount != maxDirtyBytes) {
      maxDirtyBytes = byteCount;
      engine.post(() -> engine.setMaxDirtyBytes(byteCount));
    }
  }

  /**
   * Frees the space of deleted rows. On a low disk, no input arrives that would cause a checkpoint.
   */
  public void reclaimSpaceIfDue(long nowNanos) {
    if (nowNanos - nextReclamationNanos >= 0 && store != null) {
      nextReclamationNanos = nowNanos + RECLAMATION_INTERVAL_NANOS;
      engine.post(() -> engine.getRows().requestReclamation());
    }
  }

  /** Declares that a virtual clock has jumped to {@code nowNanos}, which is no pause. */
  public void skipIdleTime(long nowNanos) {
    postRequests();
    lastActiveNanos = nowNanos;
  }

  /** Returns how far a virtual clock can jump without passing a timer or a retry. */
  public long getIdleNanos() {
    return engine.getIdleNanos();
  }

  /** Returns whether a leader is known and, if it is this replica, serves requests. */
  public boolean isReady() {
    return isElected ? isServing : replica.getLeaderId() != 0;
  }

  /** Returns whether this replica serves with an application that was replaced. Thread-safe. */
  @SuppressWarnings("ReferenceEquality") // A deployment may return to an equal application.
  public boolean hasOutdatedLeader() {
    InvocationEnvironment invocations = leaderInvocations;
    return invocations != null && invocations != services.invocations().get();
  }

  public List<Integer> listVoters() {
    return replica.listVoters();
  }

  /** Returns the term in which this replica holds the lease, or 0 if it does not. */
  public long getLeaseTerm() {
    return replica.hasLease(replica.getTerm()) ? replica.getTerm() : 0;
  }

  public LoadSampler.Load getLoad() {
    return loadSampler.getLoad();
  }

  /** See {@link PartitionStore#estimateStoredBytes}. */
  public long getStoredBytes() {
    return store == null ? 0 : store.estimateStoredBytes();
  }

  /** See {@link Response.GroupStatus#divisibleBytes}. */
  public long getDivisibleBytes() {
    return store == null || store.getCheckpoint().index() < cleanupIndex
        ? 0
        : Math.max(0, getStoredBytes() - indivisibleBytes);
  }

  public boolean areCallsSuspended() {
    return areCallsSuspended;
  }

  public Response.Leader getLeader() {
    return new Response.Leader(id, replica.getTerm(), replica.getLeaderId());
  }

  /** Stops the engine, and waits for the step that it is taking. */
  public void close() {
    engine.close();
  }

  @Override
  public void onStoreOpened(PartitionStore newStore) {
    store = newStore;
    servedTerm = newStore.getCheckpoint().term();
    engine.post(() -> engine.replaceStore(newStore));
  }

  @Override
  public void onCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.type() == Entry.Type.COMMAND) {
        servedTerm = entry.term();
      }
    }
    if (replayStartNanos == null) {
      replayStartNanos = services.environment().eventLoop().getNanoTime();
    }
    engine.post(() -> engine.applyEntries(entries));
  }

  @Override
  public void onElected(long term) {
    isElected = true;
    replayStartNanos = null;
    areClockBoundsCurrent = false;
    engine.post(() -> engine.onElected(term));
  }

  @Override
  public boolean prepareHandover(boolean isShutdown) {
    CallDrain drain = callDrain;
    return drain == null
        || drain.advance(services.environment().eventLoop().getNanoTime(), isShutdown);
  }

  @Override
  public void cancelHandover() {
    CallDrain drain = callDrain;
    // After a resignation, the drain stays in effect until the worker has closed its leadership.
    if (drain != null && isElected) {
      drain.cancel();
    }
  }

  @Override
  public boolean isSaturated() {
    return saturationEndNanos - services.environment().eventLoop().getNanoTime() > 0;
  }

  @Override
  public long getRecentCheckpointNanos() {
    return engine.getRecentCheckpointNanos();
  }

  @Override
  public void setInputPaced(boolean isPaced) {
    isInputPaced = isPaced;
  }

  @Override
  public void onSteppedDown() {
    postRequests();
    isElected = false;
    engine.post(engine::onSteppedDown);
  }

  @Override
  public void runAfterProposals(Runnable task) {
    engine.post(() -> engine.runOnLoop(task));
  }

  @Override
  public void onRemoved() {
    onSteppedDown();
    store = null;
    engine.post(engine::releaseRows);
    requestMemory.close();
  }

  @Override
  public void onCheckpointNeeded(long index) {
    engine.post(() -> engine.requestCheckpoint(index));
  }

  @Override
  public void onClockUpdated(ClockBounds bounds) {
    clockBounds = bounds;
    areClockBoundsCurrent = true;
  }

  @Override
  public void onArchiveStatus(Response.ArchiveStatus status) {
    archiveStatus = status;
  }

  @Override
  public boolean isMissingKeys() {
    return isElected && isMissingKeys;
  }

  @Override
  public boolean isStalled() {
    boolean isReplayingTooLong =
        isElected
            && !isServing
            && replayStartNanos != null
            && services.environment().eventLoop().getNanoTime() - replayStartNanos
                > MAX_REPLAY_NANOS;
    boolean lacksApplication = !isServing && services.invocations().get() == null;
    return isReplayingTooLong
        || lacksApplication
        || engine.getCheckpointWaitNanos() > STALL_TIMEOUT_NANOS;
  }

  @Override
  public boolean probeProgress() {
    return engine.probeProgress();
  }

  @Override
  public @Nullable String describeWait() {
    if (engine.getCheckpointWaitNanos() > 0) {
      return "changes wait for a checkpoint";
    }
    if (isElected && !isServing) {
      return "the leader does not serve yet";
    }
    if (engine.getQueuedBytes() > 0) {
      return "requests are queued";
    }
    return engine.isInRound() ? "a worker does not finish its round" : null;
  }

  /** Thread-safe. */
  boolean isInputPaced() {
    return isInputPaced;
  }

  /** Thread-safe. */
  void recordSaturation(long nowNanos) {
    saturationEndNanos = nowNanos + SATURATION_NANOS;
  }

  int getId() {
    return id;
  }

  LogScanner getLogScanner() {
    return logScanner;
  }

  void setAncestry(Ancestry ancestry, long recordIndexOffset) {
    ancestorLogs.setAncestry(ancestry);
    logScanner.setAncestors(recordIndexOffset, ancestorLogs::readEntry);
  }

  Replica getReplica() {
    return replica;
  }

  /** Thread-safe. */
  @Nullable ClockBounds getClockBounds() {
    return clockBounds;
  }

  /** Thread-safe. */
  boolean areClockBoundsCurrent() {
    return areClockBoundsCurrent;
  }

  /** Thread-safe. See {@link LeaderHost#getLeaderlessNanos}. */
  long getLeaderlessNanos() {
    Long seenNanos = leaderSeenNanos;
    return seenNanos == null
        ? Long.MAX_VALUE
        : services.environment().eventLoop().getNanoTime() - seenNanos;
  }

  /** Thread-safe. */
  @Nullable PartitionShortage getShortage() {
    return shortage;
  }

  /** Runs {@code action} unless a snapshot has replaced the store that it is about. */
  void runIfStoreIsCurrent(PartitionStore expectedStore, Consumer<Replica> action) {
    if (expectedStore.equals(store)) {
      action.accept(replica);
    }
  }

  /** Tells all clients that the engine has started or stopped serving. */
  void announceLeader(boolean isServing) {
    this.isServing = isServing;
    if (!isServing) {
      // A restart within the term replays nothing that was delivered before it.
      replayStartNanos = null;
    }
    services.leaderListener().accept(getLeader());
  }

  void refuseAsFollower(Caller caller) {
    services.metrics().countRefusal(ErrorCode.NOT_LEADER);
    caller.respond(
        new Response.Failure(
            ErrorCode.NOT_LEADER,
            "node " + services.nodeId() + " does not serve partition " + id,
            replica.getLeaderId(),
            RETRY_AFTER_MILLIS));
  }

  /** Returns a time up to which every request and pause has been posted. Thread-safe. */
  long getLastActiveNanos() {
    return lastActiveNanos;
  }

  private void detectPause(long nowNanos) {
    long startNanos = lastActiveNanos;
    if (nowNanos - startNanos > MIN_PAUSE_NANOS) {
      staleLeaderEndNanos = nowNanos + STALE_LEADER_NANOS;
      engine.postToLeader(leader -> leader.recordPause(startNanos, nowNanos));
    }
  }

  /** Registrations have room of their own beyond every other limit. */
  private boolean isReserveFull() {
    return engine.getQueuedBytes() + unpostedBytes - 2L * RESERVED_QUEUE_BYTES
        >= services.settings().maxQueuedInputBytes();
  }

  private boolean isQueueFull(boolean isExternalInput, int heapBytes) {
    long queuedBytes = engine.getQueuedBytes() + unpostedBytes;
    long maxInputBytes = services.settings().maxQueuedInputBytes();
    if (unpostedRequests.isEmpty()) {
      requestMemory.setUsedBytes(queuedBytes);
    }
    if (isExternalInput && heapBytes > MAX_SMALL_INPUT_BYTES) {
      return queuedBytes >= maxInputBytes - maxInputBytes / 4 || requestMemory.isThirdExhausted();
    }
    return isExternalInput
        ? queuedBytes >= maxInputBytes || requestMemory.isHalfExhausted()
        : queuedBytes - RESERVED_QUEUE_BYTES >= maxInputBytes || requestMemory.isExhausted();
  }
}
