package dev.dockslip.engine.partition;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.UnboundedWaitWarnings;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.output.ConsumerGroups;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.engine.processor.ReadResponses;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.split.SplitHost;
import dev.dockslip.engine.split.Splits;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects the {@link PartitionProcessor} of one term to its partition, and cuts it off when the
 * term ends.
 */
final class Leadership implements LeaderHost {
  private final long term;
  private final PartitionEngine engine;
  private final Partition partition;
  private final NodeServices services;
  private final List<MemoryAccount> accounts = new ArrayList<>();
  private final MemoryAccount responseMemory;
  private final SynchronizedRows synchronizedRows;
  private final PartitionProcessor leader;
  private final CallDrain callDrain;
  private final Journal journal;
  private final Splits splits;

  /** The sender of each outbox's latest batch, by its request id, which names the outbox. */
  private final Map<Long, Caller> outboxCallers = new TreeMap<>();

  private final List<Runnable> commitActions = new ArrayList<>();

  private final boolean wereArchivedCallsSuspended;
  private volatile boolean isLeading = true;

  Leadership(
      long term,
      PartitionEngine engine,
      Partition partition,
      NodeServices services,
      SplitRole splitRole,
      InvocationEnvironment invocations) {
    this.term = term;
    this.engine = engine;
    this.partition = partition;
    this.services = services;
    services.leaderCount().incrementAndGet();
    responseMemory = openAccount(MemoryUse.UNSENT_RESPONSES);
    journal = splitRole.getJournal();
    splits = splitRole.getSplits();
    callDrain = createCallDrain();
    partition.callDrain = callDrain;
    partition.leaderInvocations = invocations;
    synchronizedRows =
        new SynchronizedRows(engine, journal, services.environment().fatalErrorHandler());
    leader =
        new PartitionProcessor(
            partition.getId(),
            splitRole.getOwnPlacement(),
            services.settings(),
            invocations,
            this,
            journal);
    wereArchivedCallsSuspended = journal.getHeader().areArchivedCallsSuspended();
  }

  PartitionProcessor getLeader() {
    return leader;
  }

  void handleRequest(Caller caller, Request.ToPartition request, long arrivalNanos, int byteCount) {
    if (caller.session().isPeer()) {
      outboxCallers.put(caller.requestId(), caller);
    }
    leader.handleRequest(caller, request, arrivalNanos, byteCount);
  }

  /**
   * Tells the outboxes that an unanswered batch is lost. Unlike clients, they get no notification.
   */
  void redirectOutboxes() {
    for (Caller caller : outboxCallers.values()) {
      engine.runOnLoop(() -> partition.refuseAsFollower(caller));
    }
  }

  /** Raft takes this only during a planned transfer, but the writes must count as speculative. */
  void proposeLastEntry() {
    leader.discountDetachedRuns();
    leader.recordCommitTimes();
    CallDrain splitDrain = partition.splitDrain;
    if (callDrain.isComplete() || (splitDrain != null && splitDrain.isComplete())) {
      leader.recordHandover();
    }
    leader.proposeEntry();
  }

  /**
   * See {@link SplitHost#drainCalls}. Each drain is a new object, so no tick can complete a
   * cancelled one.
   */
  boolean drainCallsForSplit() {
    CallDrain drain = partition.splitDrain;
    if (drain == null) {
      partition.splitDrain = createCallDrain();
    }
    return drain != null && drain.isComplete();
  }

  void close() {
    isLeading = false;
    partition.callDrain = null;
    partition.leaderInvocations = null;
    partition.splitDrain = null;
    services.leaderCount().decrementAndGet();
    leader.close();
    accounts.forEach(MemoryAccount::close);
    synchronizedRows.close();
  }

  @Override
  public void propose(Supplier<byte[]> command) {
    engine.proposeCommand(term, command, List.copyOf(commitActions));
    commitActions.clear();
  }

  @Override
  public void runIfNextEntryCommits(Runnable action) {
    commitActions.add(action);
  }

  @Override
  public void expediteProposal() {
    engine.runOnLoop(() -> partition.getReplica().expediteProposal());
  }

  @Override
  public boolean isDrainingCalls() {
    return callDrain.isActive();
  }

  @Override
  public boolean isHandingOver() {
    return callDrain.isFinishing();
  }

  @Override
  public Runnable prepareResponse(Caller caller, Response response) {
    Runnable sender = createSender(caller, response);
    return () -> engine.runOnLoop(sender);
  }

  @Override
  public void respondUnderLease(Caller caller, Response response, Consumer<Runnable> fallback) {
    Runnable sender = createSender(caller, response);
    engine.runOnLoop(
        () -> {
          if (hasLease()) {
            sender.run();
          } else {
            post(() -> fallback.accept(() -> engine.runOnLoop(sender)));
          }
        });
  }

  /** Encodes {@code response}, and returns the action that sends it on the event loop. */
  private Runnable createSender(Caller caller, Response response) {
    if (response instanceof Response.Failure failure) {
      services.metrics().countRefusal(failure.code());
    }
    byte[] frame = caller.encodeResponse(response);
    if (responseMemory.isExhausted()
        && ReadResponses.containsType(response.getClass())
        && !ReadResponses.isSmallKeyRead(response, frame.length)) {
      return createSender(caller, ReadResponses.createRefusal(frame.length));
    }
    responseMemory.addBytes(frame.length);
    return () -> {
      responseMemory.releaseBytes(frame.length);
      caller.session().sendFrame(frame);
    };
  }

  @Override
  public Runnable prepareBatchResponses(List<Caller> callers, List<Response> responses) {
    byte[][] frames = new byte[callers.size()][];
    Arrays.setAll(frames, index -> callers.get(index).encodeResponse(responses.get(index)));
    long byteCount = Arrays.stream(frames).mapToLong(frame -> frame.length).sum();
    responseMemory.addBytes(byteCount);
    return () ->
        engine.runOnLoop(
            () -> {
              responseMemory.releaseBytes(byteCount);
              for (int index = 0; index < frames.length; index++) {
                callers.get(index).session().sendFrame(frames[index]);
              }
            });
  }

  @Override
  public MemoryAccount getResponseMemory() {
    return responseMemory;
  }

  @Override
  public MemoryAccount openAccount(MemoryUse use) {
    accounts.add(services.memoryBudgets().openAccount(use));
    return accounts.getLast();
  }

  @Override
  public void prefetchLog(LogScan scan) {
    engine.runOnLoop(() -> partition.getLogScanner().startPrefetch(scan));
  }

  @Override
  public void scanLog(Caller caller, LogScan scan) {
    engine.runOnLoop(() -> partition.getLogScanner().startScan(caller, scan));
  }

  @Override
  public boolean hasArchive() {
    return services.environment().archive() != null;
  }

  @Override
  public <T> void queryArchive(
      Function<LogArchive, CompletableFuture<T>> query,
      Consumer<T> resultHandler,
      Consumer<Throwable> failureHandler) {
    engine.runOnLoop(
        () -> {
          var _ =
              query
                  .apply(requireNonNull(services.environment().archive()))
                  .whenComplete(
                      (result, failure) ->
                          post(
                              failure == null
                                  ? () -> resultHandler.accept(result)
                                  : () -> failureHandler.accept(failure)));
        });
  }

  @Override
  public void sendToNode(int nodeId, Frame frame) {
    byte[] bytes = FrameCodec.encode(frame);
    responseMemory.addBytes(bytes.length);
    engine.runOnLoop(
        () -> {
          responseMemory.releaseBytes(bytes.length);
          services.peerSender().accept(nodeId, bytes);
        });
  }

  @Override
  public OutboxReports getOutboxReports() {
    return services.outboxReports();
  }

  @Override
  public long findConfirmationAge() {
    return partition.getReplica().findConfirmationAge(term);
  }

  @Override
  public void submitCall(PendingCall call) {
    engine.runOnLoop(() -> services.callSubmitter().accept(call));
  }

  @Override
  public void post(Runnable task) {
    engine.post(
        () -> {
          if (isLeading) {
            task.run();
          }
        });
  }

  @Override
  public RowReader getSynchronizedRows() {
    return synchronizedRows;
  }

  @Override
  public Placement getPlacement() {
    return services.placementSupplier().get();
  }

  @Override
  public int getRecoveryId() {
    return splits.getRecoveryId();
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public boolean isStreamHeld(String stream, String subscriber) {
    return splits.isStreamHeld(stream, subscriber);
  }

  @Override
  public void onSubscriptionCreated(String stream, String subscriber) {
    splits.revokeRelease(stream, subscriber);
  }

  @Override
  public void setCallsSuspended(boolean areSuspended) {
    partition.areCallsSuspended = areSuspended;
  }

  @Override
  public boolean areCallsSuspended() {
    return partition.areCallsSuspended;
  }

  @Override
  public boolean areArchivedCallsSuspended() {
    return wereArchivedCallsSuspended && partition.areCallsSuspended;
  }

  @Override
  public long getNanoTime() {
    return services.environment().eventLoop().getNanoTime();
  }

  @Override
  public long getLeaderlessNanos() {
    return partition.getLeaderlessNanos();
  }

  @Override
  public boolean loadRows(List<byte[]> keys, long maxBytes, Runnable completion) {
    return engine.getRows().loadRows(keys, maxBytes, completion);
  }

  @Override
  public long getRowBytesPerLeader() {
    return services.settings().maxDirtyBytes() / Math.max(1, services.leaderCount().get());
  }

  @Override
  public @Nullable PartitionShortage getShortage() {
    return partition.getShortage();
  }

  @Override
  public Response.ArchiveStatus getArchiveStatus() {
    return partition.archiveStatus;
  }

  @Override
  public EngineMetrics getMetrics() {
    return services.metrics();
  }

  @Override
  public UnboundedWaitWarnings getWaitWarnings() {
    return services.callScheduler().getWaitWarnings();
  }

  @Override
  public InvocationTracer getTracer() {
    return services.environment().tracer();
  }

  @Override
  public CrashSuspects getCrashSuspects() {
    return services.crashSuspects();
  }

  @Override
  public BackgroundBudget getBackgroundBudget() {
    return services.backgroundBudget();
  }

  @Override
  public boolean isThrottled() {
    return splits.throttlesRuns();
  }

  @Override
  public boolean isInputPaced() {
    return partition.isInputPaced();
  }

  @Override
  public void recordSaturation() {
    partition.recordSaturation(getNanoTime());
  }

  @Override
  public void recordCommitLatency(long nanos, long pacingNanos) {
    LeaderHost.super.recordCommitLatency(nanos, pacingNanos);
    partition.loadSampler.addCommitLatency(nanos);
  }

  @Override
  public boolean isLeading() {
    return isLeading;
  }

  @Override
  public boolean hasLease() {
    return partition.getReplica().hasLease(term);
  }

  @Override
  public boolean allowsAttemptUntil(long endNanos) {
    CallDrain splitDrain = partition.splitDrain;
    return isLeading
        && callDrain.allowsAttemptUntil(endNanos)
        && (splitDrain == null || splitDrain.allowsAttemptUntil(endNanos))
        && hasResultCapacity();
  }

  @Override
  public ConsumerGroups getConsumerGroups() {
    return engine.getConsumerGroups();
  }

  @Override
  public ClockBounds getClockBounds() {
    return requireNonNull(partition.getClockBounds());
  }

  private CallDrain createCallDrain() {
    return new CallDrain(
        () -> services.callScheduler().getRemainingAttemptNanos(this),
        waitNanos ->
            !partition.isStalled()
                && services.callScheduler().hasCommittableResult(this, waitNanos),
        (isShutdown, callback) ->
            post(
                () -> {
                  // A leader without a successor exits without a last entry.
                  getLeader().discountDetachedRuns();
                  if (isShutdown) {
                    getLeader().recordHandover();
                  }
                  journal.afterCommit(callback);
                }));
  }

  /** A result cannot be dropped, so its attempt waits while the rows or the disk are full. */
  private boolean hasResultCapacity() {
    PartitionShortage shortage = partition.getShortage();
    return engine.getCheckpointWaitNanos() == 0 && (shortage == null || !shortage.stopsHandlers());
  }
}
