package dev.dockslip.engine.leader;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.metrics.LeaderSample;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership of one partition. It works in rounds, and each round becomes one log
 * entry, so batches grow with load and an idle partition adds no delay:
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
public final class Leader {

  private static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int ROW_BYTES_PER_RECORD_INDEX_BYTE = 32;
  private static final long BUSY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LeaderContext context;
  private final Journal journal;
  private final LeaderClock clock;
  private final KeyLoader keyLoader;
  private final TimerIndex timers;
  private final OverdueTimers overdueTimers;
  private final RunQueue runQueue;
  private final Quarantine quarantine;
  private final ProducerTable producers;
  private final IdempotencyTable idempotencyKeys;
  private final Streams streams;
  private final Calls calls;
  private final InvocationRecorder recorder;
  private final InputAdmission admission;
  private final QueuedArrivals arrivals;
  private final Subscriptions subscriptions;
  private final RequestRouter router;
  private final WorkShares shares;
  private final WorkShares housekeeping;
  private int roundStepCount;
  private long lastTickNanos;
  private long nextSampleNanos;

  /** Takes over a partition whose committed log {@code journal} fully reflects. */
  public Leader(
      int partition,
      Placement placement,
      NodeSettings settings,
      InvocationEnvironment invocations,
      LeaderHost host,
      Journal journal) {
    this.journal = journal;
    journal.getHeader().recordRecovery(host.getRecoveryId());
    host.setCallsSuspended(journal.getHeader().areCallsSuspended);
    clock = new LeaderClock(host, journal.getHeader(), settings.timerGracePeriod());
    if (clock.isInGracePeriod(clock.getTime())) {
      journal.markHeaderDirty(); // Passes the grace period on to the next leader.
    }
    context = new LeaderContext(partition, placement, settings, invocations, host, journal, clock);
    keyLoader = new KeyLoader(host);
    timers = new TimerIndex(journal, keyLoader, settings.limits().pageRowCount());
    runQueue = new RunQueue(context);
    quarantine = new Quarantine(journal, runQueue, clock);
    producers = new ProducerTable(context);
    InboxQuota inboxQuota = new InboxQuota(context);
    idempotencyKeys = new IdempotencyTable(context, inboxQuota);
    streams = new Streams(context);
    arrivals = new QueuedArrivals(clock.getTimerTime(clock.getNanoTime()));
    KeyStore keys = new KeyStore(context, timers, runQueue, inboxQuota, arrivals);
    calls = Calls.resume(context, keys);
    DeadLetters deadLetters = new DeadLetters(journal, streams);
    InvocationStarter starter = new InvocationStarter(context, keys, timers, this::getOutcomes);
    RecentRecordIndex recentRecords =
        new RecentRecordIndex(() -> host.getRowBytesPerLeader() / ROW_BYTES_PER_RECORD_INDEX_BYTE);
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
            recentRecords);
    admission =
        new InputAdmission(
            context,
            producers,
            idempotencyKeys,
            keys,
            keyLoader,
            starter,
            inboxQuota,
            new PartitionQuota(context, inboxQuota, streams),
            arrivals);
    subscriptions = new Subscriptions(context, streams);
    InboxPurge inboxPurge = new InboxPurge(keys, idempotencyKeys, this::getOutcomes);
    router =
        new RequestRouter(
            context,
            admission,
            subscriptions,
            new KeyQueries(journal, keys, calls.queries(), recentRecords),
            new KeyCommands(keys, runQueue, recorder, deadLetters, idempotencyKeys),
            calls,
            new Purges(
                context,
                inboxPurge,
                new KeyTypePurge(
                    context, keys, runQueue, quarantine, calls, inboxPurge, deadLetters),
                deadLetters,
                streams),
            this::getStatus);
    TimerIndex.Cursor current = timers.getCurrentCursor();
    overdueTimers = new OverdueTimers(context, timers, starter);
    ProducerExpiry producerExpiry = new ProducerExpiry(context, producers);
    housekeeping =
        new WorkShares(
            List.of(
                WorkShares.Share.ofHousekeeping(
                    recorder::hasQueuedResults, recorder::recordQueuedResults),
                WorkShares.Share.ofHousekeeping(streams::needsTrimming, streams::trimStreams),
                WorkShares.Share.ofHousekeeping(
                    producers::hasSettledResults, producers::deleteSettledResults),
                WorkShares.Share.ofHousekeeping(
                    producerExpiry::isDue, producerExpiry::scanNextPage)));
    // Waiting inputs get more steps than new ones, so that a hot key's inbox drains under any load.
    shares =
        new WorkShares(
            List.of(
                new WorkShares.Share(
                    128,
                    () -> !runQueue.isEmpty(),
                    () -> starter.startWaitingInput(runQueue.removeFirst())),
                new WorkShares.Share(64, admission::hasWork, admission::admitNext),
                new WorkShares.Share(64, current::hasHint, () -> starter.startTimer(current)),
                new WorkShares.Share(
                    64, calls.timeouts()::hasDueTimeout, calls.timeouts()::handleNextTimeout),
                new WorkShares.Share(2, housekeeping::selectShare, housekeeping::runStep),
                new WorkShares.Share(256, overdueTimers::needsCounting, overdueTimers::countNext),
                new WorkShares.Share(32, overdueTimers::canFire, overdueTimers::fireNext),
                new WorkShares.Share(
                    32,
                    () -> !admission.hasWork() && overdueTimers.canPreload(),
                    overdueTimers::preloadNext)));
    lastTickNanos = clock.getNanoTime();

    nextSampleNanos = lastTickNanos;
  }

  /** Handles a request that reached the node at {@code arrivalNanos} in {@code byteCount} bytes. */
  public void handleRequest(
      Caller caller, Request.ToPartition request, long arrivalNanos, int byteCount) {
    router.routeRequest(caller, request, arrivalNanos, byteCount);
  }

  /** Handles node {@code nodeId}'s answer to a batch of messages. */
  public void handleOutboxResponse(OutboxRoute route, int nodeId, Response response) {
    streams.getOutboxById(route.outboxId()).onResponse(nodeId, response);
  }

  /** Releases the effects of this leader's oldest uncommitted entry. */
  public void onEntryCommitted(long index) {
    journal.onEntryCommitted(index);
  }

  /** Treats a pause of this node, from {@code startNanos} to {@code endNanos}, as an outage. */
  public void recordPause(long startNanos, long endNanos) {
    clock.recordPause(startNanos, endNanos);
    if (clock.isInGracePeriod(clock.getTime())) {
      journal.markHeaderDirty();
    }
    for (Execution run : runQueue.getDetachedRuns()) {
      if (run.startNanos != null) {
        run.startNanos += Math.clamp(endNanos - run.startNanos, 0, endNanos - startNanos);
      }
    }
  }

  /** Starts a round. Every request that arrived before {@code handledNanos} has been handled. */
  public void beginRound(long handledNanos) {
    clock.update();
    long handledTime = clock.getTimerTime(handledNanos);
    arrivals.advanceHandledTime(handledTime);
    timers.setHorizon(Math.min(handledTime, admission.getOldestArrivalTime()));
    // The keys of due timers join those of the new inputs.
    timers.getCurrentCursor().hasHint();
    keyLoader.startBatch();
    roundStepCount = 0;
    shares.advanceTime(clock.getNanoTime());
    if (clock.getNanoTime() - lastTickNanos >= BUSY_TICK_NANOS) {
      tick(clock.getNanoTime(), handledNanos);
    }
  }

  /** Returns the round's next run, or null if the round is over. */
  public @Nullable Execution startNextRun() {
    while (!isRoundFull() && hasWork()) {
      roundStepCount++;
      Execution run = getActiveShares().runStep();
      if (run != null) {
        quarantine.prepareRun(run);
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
    admission.flush();
    producers.flush();
    streams.flush();
    recorder.flushCounts();
    if (journal.hasOpenEntry()) {
      timers.saveProgress();
      context.host().propose(clock.sealEntry(journal, admission.getOldestArrivalTime()));
    }
  }

  /** Returns whether another round could start a run at once. */
  public boolean hasWork() {
    return !journal.isCongested() && getActiveShares().selectShare();
  }

  /** Returns whether the open entry is so large that it should be proposed before it grows. */
  public boolean isEntryFull() {
    return journal.isEntryFull();
  }

  public long getQueuedInputBytes() {
    return admission.getQueuedBytes();
  }

  /** Returns the monotonic time at which a round is needed even if nothing arrives. */
  public long getNextRoundNanos() {
    return clock.getNanoTime() + Math.min(getIdleNanos(), IDLE_TICK_NANOS);
  }

  /** Returns the time from the last round until a timer, a timeout or a retry may be due. */
  public long getIdleNanos() {
    boolean isWaiting =
        runQueue.hasHeldKeys() || streams.getOutboxes().stream().anyMatch(Outbox::isWaiting);
    long timerDelayNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.min(timers.getFirstHintTime(), calls.timeouts().getFirstTime()) - clock.getTime());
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

  /** Adds what a planned successor should know to the open entry. No attempt may start later. */
  public void recordHandover() {

    calls.queues().recordHandover();
  }

  /** Ends the leadership. Nothing that is still uncommitted will take effect through it. */
  public void close() {
    runQueue.getDetachedRuns().forEach(Execution::abandon);
    context.host().getMetrics().removeLeaderSample(context.partition());
  }

  private InputOutcomes getOutcomes(Trigger.Event event) {
    return IdempotencyTable.isIdempotent(event) ? idempotencyKeys : producers;
  }

  private WorkShares getActiveShares() {
    return runQueue.canDetachRun() ? shares : housekeeping;
  }

  private boolean isRoundFull() {
    return roundStepCount >= context.limits().maxRoundStepCount()
        || isEntryFull()
        || (roundStepCount > 0
            && context.host().getNanoTime() - clock.getNanoTime() >= MAX_ROUND_NANOS);
  }

  private void tick(long nowNanos, long handledNanos) {
    lastTickNanos = nowNanos;
    runQueue.endBackoffs(nowNanos);
    overdueTimers.tick(nowNanos);
    recorder.checkDetachedRuns(nowNanos, handledNanos);
    subscriptions.answerWaitingFetches();
    idempotencyKeys.expireEntries(nowNanos);
    streams.getOutboxes().forEach(outbox -> outbox.retryIfDue(nowNanos));
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      calls.queues().saveAttempts();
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
        admission.describeRefusal(),
        streams.listLags());
  }
}
