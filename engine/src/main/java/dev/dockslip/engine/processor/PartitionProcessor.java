package dev.dockslip.engine.processor;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.admin.DeadLetterEmitSweep;
import dev.dockslip.engine.admin.DeadLetters;
import dev.dockslip.engine.admin.InboxPurge;
import dev.dockslip.engine.admin.KeyCommands;
import dev.dockslip.engine.admin.KeyErasures;
import dev.dockslip.engine.admin.KeyTypePurge;
import dev.dockslip.engine.admin.Purges;
import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.call.LostCallPauses;
import dev.dockslip.engine.compat.KeyIndexBackfill;
import dev.dockslip.engine.compat.OutcomeHashBackfill;
import dev.dockslip.engine.history.RecentRecordIndex;
import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.input.InboxQuota;
import dev.dockslip.engine.input.InputAdmission;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.input.PartitionQuota;
import dev.dockslip.engine.input.ProducerExpiry;
import dev.dockslip.engine.input.ProducerTable;
import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.IdleExpiry;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.InvocationRecorder;
import dev.dockslip.engine.invocation.InvocationStarter;
import dev.dockslip.engine.invocation.Quarantine;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.key.KeyLoader;
import dev.dockslip.engine.key.KeyQueries;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.listing.Broadcasts;
import dev.dockslip.engine.listing.KeyScans;
import dev.dockslip.engine.message.MessageSender;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.message.OutboxRoute;
import dev.dockslip.engine.message.RecoveredSenders;
import dev.dockslip.engine.metrics.LeaderSample;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.output.Subscriptions;
import dev.dockslip.engine.recovery.RecoveryLoss;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.scheduler.WorkClass;
import dev.dockslip.engine.scheduler.WorkScheduler;
import dev.dockslip.engine.timer.KnownClients;
import dev.dockslip.engine.timer.TimerIndex;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership of one partition. It works in rounds, and one or more rounds become one
 * log entry, so batches grow with load and an idle partition adds no delay:
 *
 * <ol>
 *   <li>requests, commits and call results that have arrived are handled;
 *   <li>{@link #beginRound} decides which timers are due;
 *   <li>{@link #startNextRun} hands out handler runs, and {@link #completeRun} records each one;
 *   <li>{@link #proposeEntry} proposes what was written.
 * </ol>
 *
 * <p>Runs see the uncommitted results of earlier ones, which is what lets a hot key batch.
 */
public final class PartitionProcessor {

  private static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * While inputs are queued, timers wait this long for all of them, which spares a lookup by key.
   */
  private static final long MAX_SHARED_QUEUE_DELAY_MILLIS = 500;

  /** Admission pauses at this many owed runs, so that inboxes drain under any load. */
  private static final int MAX_OWED_RUN_COUNT = 128;

  private static final int ROW_BYTES_PER_RECORD_INDEX_BYTE = 32;
  private static final long BUSY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LeaderContext context;
  private final Journal journal;
  private final LeaderClock clock;
  private final KeyLoader keyLoader;
  private final KnownClients clients;
  private final TimerIndex timers;
  private final InvocationStarter starter;
  private final RunnableKeys runQueue;
  private final Quarantine quarantine;
  private final ProducerTable producers;
  private final IdempotencyTable idempotencyKeys;
  private final Streams streams;
  private final Calls calls;
  private final LostCallPauses lostCalls;
  private final RecoveredSenders recoveredSenders;
  private final IdleExpiry idleExpiry;
  private final InvocationRecorder recorder;
  private final InputAdmission admission;
  private final QueuedArrivals arrivals;
  private final Subscriptions subscriptions;
  private final Broadcasts broadcasts;
  private final KeyErasures erasures;
  private final DeadLetterEmitSweep emitSweep;
  private final OutcomeHashBackfill outcomeBackfill;
  private final RequestRouter router;
  private final PartitionQuota partitionQuota;
  private final WorkScheduler scheduler;

  /** Sampled once per round. Admission then refuses every input. */
  private boolean areHandlersStopped;

  private boolean isEntryDeferred;
  private int roundStepCount;
  private long backlogPeriod;
  private long lastTickNanos;
  private long nextSampleNanos;

  /** Takes over a partition whose committed log {@code journal} fully reflects. */
  public PartitionProcessor(
      int partition,
      Placement placement,
      NodeSettings settings,
      InvocationEnvironment invocations,
      LeaderHost host,
      Journal journal) {
    this.journal = journal;
    int previousRecoveryId = journal.getHeader().recoveryId;
    long previousTime = journal.getHeader().time;
    journal.getHeader().recordRecovery(host.getRecoveryId());
    host.setCallsSuspended(journal.getHeader().areCallsSuspended);
    clock = new LeaderClock(host, journal.getHeader());
    RecoveryLoss.recordInterval(
        journal, placement.getGroup(partition), previousRecoveryId, previousTime, clock.getTime());
    context = new LeaderContext(partition, placement, settings, invocations, host, journal, clock);
    keyLoader = new KeyLoader(host);
    clients = new KnownClients(context);
    timers = new TimerIndex(context, keyLoader, clients);
    runQueue = new RunnableKeys(context);
    quarantine = new Quarantine(journal, runQueue, clock, host.getCrashSuspects());
    producers = new ProducerTable(context);
    InboxQuota inboxQuota = new InboxQuota(context);
    idempotencyKeys = new IdempotencyTable(context, inboxQuota);
    streams = new Streams(context);
    arrivals = new QueuedArrivals(clock.getTimeAt(clock.getNanoTime()));
    KeyStore keys = new KeyStore(context, timers, runQueue, inboxQuota, arrivals, clients);
    calls = Calls.resume(context, keys, runQueue);
    lostCalls = new LostCallPauses(context, keys, calls.queries());
    DeadLetters deadLetters = new DeadLetters(journal, streams);
    starter =
        new InvocationStarter(
            context, keys, runQueue, timers, arrivals, clients, this::getOutcomes);
    RecentRecordIndex recentRecords =
        new RecentRecordIndex(() -> host.getRowBytesPerLeader() / ROW_BYTES_PER_RECORD_INDEX_BYTE);
    recoveredSenders = new RecoveredSenders(context);
    idleExpiry = new IdleExpiry(context, calls.queries(), recoveredSenders);
    recorder =
        new InvocationRecorder(
            context,
            keys,
            runQueue,
            quarantine,
            this::getOutcomes,
            streams,
            new MessageSender(context, streams, runQueue, inboxQuota),
            calls.queues(),
            deadLetters,
            recentRecords,
            idleExpiry);
    partitionQuota = new PartitionQuota(context, inboxQuota, streams);
    admission =
        new InputAdmission(
            context,
            producers,
            idempotencyKeys,
            keys,
            keyLoader,
            starter,
            inboxQuota,
            partitionQuota,
            arrivals);
    subscriptions = new Subscriptions(context, streams);
    broadcasts = new Broadcasts(context, keys, partitionQuota);
    InboxPurge inboxPurge = new InboxPurge(keys, idempotencyKeys, this::getOutcomes);
    KeyTypePurge keyTypePurge =
        new KeyTypePurge(context, keys, runQueue, quarantine, calls, inboxPurge, deadLetters);
    erasures =
        new KeyErasures(
            context,
            keys,
            runQueue,
            calls,
            keyTypePurge,
            deadLetters,
            idempotencyKeys,
            admission.getErasedInputs());
    emitSweep = new DeadLetterEmitSweep(context, deadLetters, streams);
    outcomeBackfill = new OutcomeHashBackfill(context);
    router =
        new RequestRouter(
            context,
            streams,
            admission,
            clients,
            subscriptions,
            new KeyQueries(journal, keys, calls.queries(), recentRecords),
            new KeyCommands(keys, runQueue, recorder, calls, deadLetters, idempotencyKeys),
            calls,
            lostCalls,
            new Purges(context, inboxPurge, keyTypePurge, deadLetters, streams, erasures),
            new KeyScans(context, keys),
            broadcasts,
            erasures,
            outcomeBackfill,
            this::getStatus);
    // A round's two bounds have the same cost.
    double nanosPerByte = (double) MAX_ROUND_NANOS / context.limits().fullEntryBytes();
    scheduler = new WorkScheduler(nanosPerByte, clock.getNanoTime());
    addWorkSources();
    lastTickNanos = clock.getNanoTime();

    nextSampleNanos = lastTickNanos;
  }

  /** Handles a request that reached the node at {@code arrivalNanos} in {@code byteCount} bytes. */
  public void handleRequest(
      Caller caller, Request.ToPartition request, long arrivalNanos, int byteCount) {
    router.routeRequest(caller, request, arrivalNanos, byteCount);
  }

  /** Handles node {@code nodeId}'s answer to a batch of messages, or to a query about them. */
  public void handleOutboxResponse(OutboxRoute route, int nodeId, Response response) {
    if (response instanceof Response.PartitionLoss report) {
      recoveredSenders.handleReport(route, report);
      admission.getOrphans().handleReport(route, report);
    } else {
      streams.handleOutboxResponse(route, nodeId, response);
    }
  }

  /** Handles a message of node {@code nodeId} about the dead letters of moved keys. */
  public void handleLetterMessage(int nodeId, SplitMessage.ForLetters message) {
    emitSweep.handleMessage(nodeId, message);
  }

  /** Releases the effects of this leader's oldest uncommitted entry. */
  public void onEntryCommitted(long index) {
    journal.onEntryCommitted(index);
  }

  /**
   * Keeps a pause of this node from firing timers before waiting inputs, and from timing out runs.
   */
  public void recordPause(long startNanos, long endNanos) {
    boolean isOutage = clock.recordPause(endNanos - startNanos);
    clients.recordPause(endNanos - startNanos, isOutage);
    if (isOutage) {
      timers.reopenCursors();
    }
    for (Execution run : runQueue.getDetachedRuns()) {
      if (run.startNanos != null) {
        run.startNanos += Math.clamp(endNanos - run.startNanos, 0, endNanos - startNanos);
      }
    }
  }

  /**
   * Starts a round. Every request that arrived before {@code handledNanos} has been handled.
   *
   * @param hasPermit if false, the round ends once it has no obligation left
   */
  public void beginRound(long handledNanos, boolean hasPermit) {
    clock.update();
    long handledTime = clock.getTimeAt(handledNanos);
    arrivals.advanceHandledTime(handledTime);
    clients.update(handledNanos, handledTime, arrivals.getOldestTime());
    // The timers that come due during a deferral share one scan and one lookup after it.
    if (!isEntryDeferred) {
      timers.setHorizon(
          Math.clamp(
              arrivals.getOldestTime(), handledTime - MAX_SHARED_QUEUE_DELAY_MILLIS, handledTime));
    }
    runQueue.loadInheritedUrgentKeys();
    // The keys of due timers join those of the new inputs.
    timers.getCurrentCursor().hasHint();
    keyLoader.startBatch();
    roundStepCount = 0;
    areHandlersStopped = partitionQuota.areHandlersStopped();
    BackgroundBudget budget = context.host().getBackgroundBudget();
    if (scheduler.isBacklogActive()) {
      backlogPeriod = budget.reportBacklog(backlogPeriod);
    }
    scheduler.beginRound(
        handledTime - timers.getCurrentCursor().getFirstTime(),
        budget.getPartitionShare(backlogPeriod),
        hasPermit);
    if (clock.getNanoTime() - lastTickNanos >= BUSY_TICK_NANOS) {
      tick(clock.getNanoTime(), handledNanos);
    }
  }

  /** Returns the round's next run, or null if the round is over. */
  public @Nullable Execution startNextRun() {
    for (; lostCalls.hasWork(); roundStepCount++) {
      if (!allowsStep()) {
        return null;
      }
      lostCalls.runStep();
    }
    scheduler.setObligationsOnly(context.host().isThrottled());
    while (!lostCalls.isBlocking() && allowsStep() && scheduler.selectStep()) {
      roundStepCount++;
      Execution run = scheduler.runStep();
      if (run != null && !quarantine.prepareRun(run)) {
        recorder.holdRun(run);
      } else if (run != null) {
        run.timerDelayMillis = run.row.data.getFirstDueTime() - clock.getTime();
        return run;
      }
    }
    return null;
  }

  /** Records the result of a run, unless the run was abandoned. */
  public void completeRun(Execution run) {
    recorder.recordResult(run);
  }

  /** Takes the result of a detached run, which is recorded in turn with other work. */
  public void completeDetachedRun(Execution run) {
    recorder.queueResult(run);
  }

  /** Continues without waiting for {@code run}, whose result is recorded in a later round. */
  public void detachRun(Execution run) {
    recorder.detachRun(run);
  }

  /** Proposes what has been written, if anything. No run may be in progress, unless detached. */
  public void proposeEntry() {
    isEntryDeferred = false;
    admission.flush();
    producers.flush();
    streams.flush();
    recorder.flushCounts();
    clients.sendQueries();
    if (journal.hasOpenEntry()) {
      timers.saveProgress();
      context.host().propose(journal.sealEntry());
    }
  }

  /** Ends a round without {@link #proposeEntry}, which a later round must call. */
  public void deferEntry() {
    isEntryDeferred = true;
    clients.sendQueries();
  }

  /** Returns the most urgent class of which another round could take a step at once, or null. */
  public @Nullable WorkClass findReadyClass() {
    if (journal.isCongested()) {
      return null;
    }
    scheduler.setObligationsOnly(context.host().isThrottled());
    if (lostCalls.hasWork()) {
      return WorkClass.OBLIGATION;
    }
    return lostCalls.isBlocking() ? null : scheduler.findReadyClass();
  }

  /**
   * Runs {@code page} in the maintenance class whenever {@code hasWork}, until the term ends. Each
   * page is one step, which must be bounded in time and bytes.
   */
  public void addMaintenance(BooleanSupplier hasWork, Runnable page) {
    scheduler.addPagedSource(WorkClass.MAINTENANCE, hasWork, page);
  }

  /** Returns whether the open entry is so large that it should be proposed before it grows. */
  public boolean isEntryFull() {
    return journal.isEntryFull();
  }

  public long getQueuedInputBytes() {
    return admission.getQueuedBytes();
  }

  /**
   * Returns the monotonic time at which a round is needed even if nothing arrives.
   *
   * @param minTimerDelayNanos how long due timers may wait for a round that is expected anyway
   */
  public long getNextRoundNanos(long minTimerDelayNanos) {
    long timerDelayNanos = Math.max(getTimerDelayNanos(), minTimerDelayNanos);
    return clock.getNanoTime() + Math.min(limitIdleNanos(timerDelayNanos), IDLE_TICK_NANOS);
  }

  /** Returns the time from the last round until a timer, a timeout or a retry may be due. */
  public long getIdleNanos() {
    return limitIdleNanos(getTimerDelayNanos());
  }

  private long getTimerDelayNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        Math.min(timers.getFirstHintTime(), calls.timeouts().getFirstTime()) - clock.getTime());
  }

  private long limitIdleNanos(long timerDelayNanos) {
    boolean isWaiting =
        runQueue.hasHeldKeys()
            || admission.isDelayingInput()
            || scheduler.isBackgroundThrottled()
            || streams.getOutboxes().stream().anyMatch(Outbox::isWaiting);
    return isWaiting ? Math.min(timerDelayNanos, BUSY_TICK_NANOS) : timerDelayNanos;
  }

  /** Tells a planned successor that no unfinished run has caused the end of this term. */
  public void discountDetachedRuns() {
    for (Execution run : runQueue.getDetachedRuns()) {
      if (isEntryFull()) {
        proposeEntry();
      }
      quarantine.discountRun(run);
    }
  }

  /** Tells a planned successor when the undelivered messages have committed. */
  public void recordCommitTimes() {
    for (Outbox outbox : streams.getOutboxes()) {
      if (isEntryFull()) {
        proposeEntry();
      }
      outbox.recordHandover();
    }
  }

  /** Adds what a planned successor should know to the open entry. No attempt may start later. */
  public void recordHandover() {

    calls.queues().recordHandover();
  }

  /** Ends the leadership. Nothing that is still uncommitted will take effect through it. */
  public void close() {
    runQueue.getDetachedRuns().forEach(Execution::abandon);
    streams.close();
    context.host().getMetrics().removeLeaderSample(context.partition());
  }

  private void addWorkSources() {
    addTimerSource(WorkClass.OBLIGATION, timers::getCurrentCursor, this::canStartTimerRun);
    addTimerSource(WorkClass.OBLIGATION, timers::getWaitingCursor, this::canStartTimerRun);
    addTimerSource(WorkClass.OBLIGATION, timers::getResumingCursor, this::canStartTimerRun);
    scheduler.addSource(
        WorkClass.OBLIGATION,
        () -> runQueue.hasUrgentKeys() && canStartTimerRun(),
        () -> starter.startWaitingInput(runQueue.removeFirstUrgent()));
    scheduler.addSource(
        WorkClass.OBLIGATION,
        () -> runQueue.hasExpeditedKeys() && canStartRun(),
        () -> starter.startWaitingInput(runQueue.removeFirstExpedited()));
    scheduler.addSource(
        WorkClass.OBLIGATION,
        () -> calls.timeouts().hasDueTimeout() && canStartTimerRun(),
        calls.timeouts()::handleNextTimeout);

    Supplier<@Nullable Execution> inboxStep =
        () -> starter.startWaitingInput(runQueue.removeFirst());
    scheduler.addSource(
        WorkClass.ADMISSION,
        () ->
            runQueue.canDetachRun()
                && (areHandlersStopped || runQueue.getOwedRunCount() < MAX_OWED_RUN_COUNT)
                && admission.hasWork(),
        admission::admitNext);
    scheduler.addSource(
        WorkClass.ADMISSION,
        () -> runQueue.getOwedRunCount() > 0 && !runQueue.isEmpty() && canStartRun(),
        inboxStep);
    // If the obligations paid for this, input would get every detached run that it frees.
    scheduler.addPagedSource(
        WorkClass.ADMISSION, recorder::hasQueuedResults, recorder::recordQueuedResults);

    scheduler.addSource(WorkClass.BACKLOG, () -> !runQueue.isEmpty() && canStartRun(), inboxStep);
    addTimerSource(WorkClass.BACKLOG, timers::getOverdueCursor, this::canStartRun);

    ProducerExpiry producerExpiry = new ProducerExpiry(context, producers);
    addMaintenance(streams::needsTrimming, streams::trimStreams);
    addMaintenance(producers::hasSettledResults, producers::deleteSettledResults);
    addMaintenance(producerExpiry::isDue, producerExpiry::scanNextPage);
    addMaintenance(() -> !journal.getHeader().hasBlockedTimerIndex, timers::backfillBlockedTimers);
    KeyIndexBackfill backfill = new KeyIndexBackfill(journal, context.limits().pageRowCount());
    addMaintenance(backfill::hasWork, backfill::indexNextPage);
    addMaintenance(outcomeBackfill::hasWork, outcomeBackfill::convertNextPage);
    addMaintenance(erasures::hasWork, erasures::runStep);
    addMaintenance(admission.getOrphans()::hasWork, admission.getOrphans()::runStep);
    addMaintenance(emitSweep::hasWork, emitSweep::sweepNextPage);
  }

  private void addTimerSource(
      WorkClass workClass, Supplier<TimerIndex.Cursor> cursor, BooleanSupplier canStart) {
    scheduler.addSource(
        workClass,
        () -> canStart.getAsBoolean() && cursor.get().hasHint(),
        () -> starter.startTimer(cursor.get()));
  }

  private boolean canStartRun() {
    return !areHandlersStopped && runQueue.canDetachRun();
  }

  /** Some detached runs are reserved for timers. */
  private boolean canStartTimerRun() {
    return !areHandlersStopped && (runQueue.canDetachRun() || runQueue.canDetachReservedRun());
  }

  private InputOutcomes getOutcomes(Trigger.Event event) {
    if (IdempotencyTable.isIdempotent(event)) {
      return idempotencyKeys;
    }
    return Broadcasts.isBroadcast(event) ? broadcasts : producers;
  }

  /** Charges the previous step, and returns whether the round has room for another. */
  private boolean allowsStep() {
    long nowNanos = context.host().getNanoTime();
    scheduler.recordUsage(nowNanos, journal.getOpenEntryBytes());
    boolean isRoundFull =
        roundStepCount >= context.limits().maxRoundStepCount()
            || isEntryFull()
            || (roundStepCount > 0 && nowNanos - clock.getNanoTime() >= MAX_ROUND_NANOS);
    return !isRoundFull && !journal.isCongested();
  }

  private void tick(long nowNanos, long handledNanos) {
    idleExpiry.tick(nowNanos);
    admission.getOrphans().tick(nowNanos);
    lastTickNanos = nowNanos;
    runQueue.endBackoffs(nowNanos);
    calls.deferredRuns().releaseKeys();
    recorder.checkDetachedRuns(nowNanos, handledNanos);
    subscriptions.answerWaitingFetches();
    idempotencyKeys.expireEntries(nowNanos);
    streams.getOutboxes().forEach(outbox -> outbox.retryIfDue(nowNanos));
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      calls.queues().saveAttempts();
      // A successor dates an outage from the last entry, and a blocked key's later timers write
      // none.
      if (timers.hasBlockedTimer() && !areHandlersStopped && !journal.isCongested()) {
        journal.markHeaderDirty();
      }
      context
          .host()
          .getMetrics()
          .putLeaderSample(
              new LeaderSample(
                  context.partition(),
                  getQueuedInputBytes(),
                  journal.getHeader().pausedKeyCount,
                  getStatus()));
    }
  }

  private Response.PartitionStatus getStatus() {
    PartitionHeader header = journal.getHeader();
    return new Response.PartitionStatus(
        header.getInvocationCount(),
        header.backlogBytes,
        timers.getLagMillis(),
        calls.queues().getMaxCallAgeMillis(),
        header.pausedKeyCount,
        admission.describeRefusal(),
        streams.listLags(),
        context.host().getArchiveStatus());
  }
}
