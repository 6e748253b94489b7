package dev.dockslip.engine.invocation;

import dev.dockslip.engine.input.ClientClock;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.listing.Broadcasts;
import dev.dockslip.engine.message.RepetitionWindow;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.timer.KeyLookup;
import dev.dockslip.engine.timer.KnownClients;
import dev.dockslip.engine.timer.MessageWatermark;
import dev.dockslip.engine.timer.TimerIndex;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides what each key runs next, which gives every key one serial order. */
public final class InvocationStarter {
  private static final int STANDARD_PARAMETER_FORMAT_VERSION = 5;

  /** When a timer behind an input is checked again, in case that input is refused or lost. */
  private static final long DEFERRED_HINT_DELAY_MILLIS = 1000;

  /**
   * How long after its due time a timer that a later input fires waits for the clients' reports,
   * without which its inputs would never count as complete.
   */
  private static final long MAX_REPORT_WAIT_MILLIS = 1000;

  private final LeaderContext context;
  private final RunnableKeys runQueue;
  private final KnownClients clients;
  private final KeyStore keys;
  private final RunBackoffs backoffs;
  private final TimerIndex timers;
  private final QueuedArrivals arrivals;
  private final Function<Trigger.Event, InputOutcomes> outcomes;
  private InvocationEnvironment environment;

  public InvocationStarter(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      TimerIndex timers,
      QueuedArrivals arrivals,
      KnownClients clients,
      Function<Trigger.Event, InputOutcomes> outcomes) {
    this.context = context;
    this.keys = keys;
    backoffs = new RunBackoffs(context, runQueue);
    this.timers = timers;
    this.arrivals = arrivals;
    this.clients = clients;
    this.runQueue = runQueue;
    this.outcomes = outcomes;
    environment =
        context
            .invocations()
            .withFirstInvocationTime(context.journal().getHeader().firstInvocationTime)
            .withWithdrawnVersions(context.placement().deployment().withdrawnVersions());
  }

  /**
   * Starts a new event, or puts it into the inbox if anything has to run before it. It was
   * submitted when {@code clientClock} showed {@code clientNanos}.
   */
  public @Nullable Execution startEvent(
      KeyRow row,
      Trigger.Event event,
      ClientClock clientClock,
      long clientNanos,
      long arrivalNanos) {
    long submitTime =
        context.clock().getTimeAt(clientClock.getLatestNanos(clientNanos, arrivalNanos));
    if (!keys.mustWait(row) && submitTime < row.data.getFirstDueTime()) {
      return startInvocation(row, event, Execution.Source.BATCH);
    }
    long earliestTime =
        context.clock().getTimeAt(clientClock.getEarliestNanos(clientNanos, arrivalNanos));
    queueEvent(row, event, submitTime, earliestTime);
    return null;
  }

  /**
   * Like {@link #startEvent}, for a message between keys.
   *
   * @param commitTime when its invocation has committed. If the sender does not know, a negated
   *     upper bound or 0
   */
  public @Nullable Execution startMessage(
      KeyRow row, Trigger.Event event, long commitTime, long arrivalNanos) {
    long arrivalTime = context.clock().getTimeAt(arrivalNanos);
    long submitTime = commitTime == 0 ? arrivalTime : Math.min(Math.abs(commitTime), arrivalTime);
    if (!keys.mustWait(row) && submitTime < row.data.getFirstDueTime()) {
      return startInvocation(row, event, Execution.Source.BATCH);
    }
    // The messages of several partitions never arrive quite in the order of their commits.
    long earliestTime =
        commitTime > 0 || context.journal().getHeader().expectsMessages
            ? Math.min(arrivalTime, Math.max(0, commitTime) + ClientClock.TOLERANCE_MILLIS)
            : arrivalTime;
    queueEvent(row, event, submitTime, earliestTime);
    return null;
  }

  private void queueEvent(KeyRow row, Trigger.Event event, long submitTime, long earliestTime) {
    keys.appendToInbox(row, submitTime, earliestTime, Invocation.createUnstarted(event));
    keys.save(row);
    outcomes.apply(event).reportAccepted(row.id, event);
  }

  /** Starts a key's open invocation, or else the earlier of its first timer and inbox item. */
  public @Nullable Execution startWaitingInput(KeyId keyId) {
    KeyRow row = keys.load(keyId);
    if (!row.isRunnable()) {
      return null;
    }
    if (row.hasOpenInvocation) {
      Invocation invocation = keys.getOpenInvocation(row);
      return invocation.failureCount() > 0 && backoffs.resumeBackoff(keyId)
          ? null
          : new Execution(updateEnvironment(), row, invocation, Execution.Source.OPEN_INVOCATION);
    }
    KeyStore.InboxItem item = keys.getInboxHead(row);
    long dueTime = row.data.getFirstDueTime();
    if (dueTime <= item.submitTime()) {
      LeaderClock clock = context.clock();
      boolean awaitsReports =
          clock.getTime() - dueTime < MAX_REPORT_WAIT_MILLIS && !clients.pollReleaseTime(dueTime);
      OptionalLong watermark =
          awaitsReports ? OptionalLong.empty() : keys.pollWatermark(row, dueTime);
      if (watermark.isEmpty()) {
        runQueue.startBackoff(keyId, clock.getNanoTime());
        runQueue.add(keyId, /* hasDueTimer= */ true);
        return null;
      }
      return startFirstTimer(row, watermark.getAsLong());
    }
    if (row.lastRecordIndex == 0
        && row.data.isEmpty()
        && Broadcasts.isUnstartedBroadcast(item.invocation())) {
      // The key was deleted while the event waited, and must not be created again.
      keys.removeInboxHead(row);
      keys.save(row);
      return null;
    }
    return item.invocation().redriven()
        ? new Execution(updateEnvironment(), row, item.invocation(), Execution.Source.INBOX)
        : startInvocation(
            row,
            RepetitionWindow.markIfDelayed(context, item.invocation().trigger(), item.submitTime()),
            item.invocation().pin(),
            Execution.Source.INBOX);
  }

  /**
   * Starts the first due timer of the key at {@code cursor}. The cursor advances when that key is
   * busy, has an earlier queued or buffered input, has no due timer left or has had its turn, and
   * the hint then waits or is replaced.
   */
  public @Nullable Execution startTimer(TimerIndex.Cursor cursor) {
    TimerIndex.Hint hint = cursor.getHint();
    KeyRow row = keys.load(hint.keyId());
    if (row.hintTime == hint.time()) {
      long dueTime = row.data.getFirstDueTime();
      KeyLookup lookup = cursor.getLookup();
      boolean isDue =
          !keys.mustWait(row) && dueTime <= Math.min(timers.getHorizon(), lookup.getReleaseTime());
      boolean isBuffered = isDue && lookup.hasInputBefore(row.id, dueTime);
      boolean isQueued = isDue && arrivals.hasInputBefore(row.id, dueTime);
      long delayMillis =
          isBuffered
              ? DEFERRED_HINT_DELAY_MILLIS
              : isQueued ? computeQueueWaitMillis(row.id, dueTime) : 0;
      boolean isDeferred = delayMillis > 0;
      if (isDue && !isDeferred && cursor.admitFiring(context.clock().getNanoTime())) {
        long queuedTime = isQueued ? arrivals.findNextQueuedTime(row.id) : Long.MAX_VALUE;
        return startFirstTimer(row, Math.min(lookup.getWatermark(), queuedTime));
      }
      if (!isBuffered || !timers.addWaitingHint(hint)) {
        timers.removeHint(row);
        if (!isDeferred && dueTime <= lookup.getReleaseTime()) {
          timers.keepLookup(row.id, lookup);
        }
        keys.save(row, delayMillis);
      }
    } else {
      timers.refreshLookup(row.id, cursor.getLookup());
    }
    cursor.advance();
    return null;
  }

  /**
   * Returns when to check again on a timer behind a queued input of its key, or 0 if it fires now.
   * A message holds it no longer here than in its outbox.
   */
  private long computeQueueWaitMillis(KeyId keyId, long dueTime) {
    return arrivals.hasClientInputBefore(keyId, dueTime)
            || !context.journal().getHeader().expectsMessages
        ? DEFERRED_HINT_DELAY_MILLIS
        : Math.max(0, dueTime + MessageWatermark.MAX_LAG_MILLIS - context.clock().getTime());
  }

  private Execution startFirstTimer(KeyRow row, long inputWatermark) {
    Trigger timer = row.data.getFirstTimer().withInputWatermark(inputWatermark);
    return startInvocation(row, timer, Execution.Source.TIMER);
  }

  private Execution startInvocation(KeyRow row, Trigger trigger, Execution.Source source) {
    return startInvocation(row, trigger, VersionPin.NONE, source);
  }

  private Execution startInvocation(
      KeyRow row, Trigger trigger, VersionPin pin, Execution.Source source) {
    PartitionHeader header = context.journal().getHeader();
    LeaderClock clock = context.clock();
    if (header.firstInvocationTime == 0) {
      // Every entry stores the header, so this commits before any id that derives from it leaves.
      header.firstInvocationTime = Math.max(1, clock.getTime());
      environment = environment.withFirstInvocationTime(header.firstInvocationTime);
    }
    long id = ++header.lastInvocationId;
    return new Execution(
        updateEnvironment(),
        row,
        new Invocation(
            id, clock.getTime(), clock.getUncertainty(), trigger, List.of(), pin, 0, false, 0),
        source);
  }

  /** Returns the environment of the next run. The end of an upgrade changes it. */
  private InvocationEnvironment updateEnvironment() {
    if (environment.usesFormat4Parameters()
        && context.host().getPlacement().formatVersion() >= STANDARD_PARAMETER_FORMAT_VERSION) {
      environment = environment.withFormat4Parameters(false);
    }
    return environment;
  }
}
