package dev.dockslip.engine.invocation;

import static dev.dockslip.engine.invocation.RunBackoffs.MAX_BACKOFF_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.FailurePolicy;
import dev.dockslip.engine.admin.DeadLetters;
import dev.dockslip.engine.call.CallQueues;
import dev.dockslip.engine.history.RecentRecordIndex;
import dev.dockslip.engine.history.RecordParser;
import dev.dockslip.engine.input.InputOutcomes;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.KeyLogging;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.message.MessageSender;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.InputResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the result of a run into journal writes. A finished invocation becomes one record. An
 * unfinished one becomes the key's open invocation, which changes nothing that a handler, reader or
 * consumer can see, and which any later leader finishes before the key runs anything else.
 */
public final class InvocationRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(InvocationRecorder.class);

  /** The calls of a timer that is later than this yield to other calls. */
  private static final long OVERDUE_TIMER_MILLIS = 5_000;

  private final LeaderContext context;
  private final Journal journal;
  private final KeyStore keys;
  private final RunnableKeys runQueue;
  private final RunBackoffs backoffs;
  private final Quarantine quarantine;
  private final Function<Trigger.Event, InputOutcomes> outcomes;
  private final Streams streams;
  private final MessageSender messageSender;
  private final CallQueues calls;
  private final DeadLetters deadLetters;
  private final RecentRecordIndex recentRecords;
  private final IdleExpiry idleExpiry;
  private final InvocationCounter counter;
  private final InvocationTracer tracer;
  private final CallIdGuard callIdGuard;
  private final Queue<Execution> succeededRuns = new ArrayDeque<>();
  private final ByteWriter scratch = new ByteWriter();

  public InvocationRecorder(
      LeaderContext context,
      KeyStore keys,
      RunnableKeys runQueue,
      Quarantine quarantine,
      Function<Trigger.Event, InputOutcomes> outcomes,
      Streams streams,
      MessageSender messageSender,
      CallQueues calls,
      DeadLetters deadLetters,
      RecentRecordIndex recentRecords,
      IdleExpiry idleExpiry) {
    this.context = context;
    this.journal = context.journal();
    this.keys = keys;
    this.runQueue = runQueue;
    backoffs = new RunBackoffs(context, runQueue);
    this.quarantine = quarantine;
    this.outcomes = outcomes;
    this.streams = streams;
    this.messageSender = messageSender;
    this.calls = calls;
    this.deadLetters = deadLetters;
    this.recentRecords = recentRecords;
    this.idleExpiry = idleExpiry;
    counter = new InvocationCounter(context);
    tracer = context.host().getTracer();
    callIdGuard = new CallIdGuard(journal);
  }

  public void recordResult(Execution run) {
    if (run.isAbandoned()) {
      return;
    }
    if (run.isDetached) {
      runQueue.removeDetachedRun(run.keyId);
    }
    if (quarantine.endRun(run)) {
      keys.save(pinInvocation(run, run.invocation));
      return;
    }
    switch (run.getResult()) {
      case RunResult.Succeeded _ when callIdGuard.shouldPause(run) ->
          recordFailedRun(run, CallIdGuard.FAILURE);
      case RunResult.Succeeded(Effects effects) -> recordSuccess(run, effects);
      case RunResult.Suspended suspension ->
          recordIntent(run, suspension.request(), suspension.maxWait());
      case RunResult.Failed failure when failure.recovery() == RunResult.Recovery.CHANGE_VERSION ->
          keys.save(
              pinInvocation(run, run.invocation.withFailedVersion(run.getApplication().version())));
      case RunResult.Failed failure -> recordFailedRun(run, failure);
    }
  }

  /** Takes the result of a detached run. A success waits, so that a burst delays no other work. */
  public void queueResult(Execution run) {
    if (!run.isAbandoned() && run.getResult() instanceof RunResult.Succeeded) {
      run.isQueued = true;
      succeededRuns.add(run);
    } else {
      recordResult(run);
    }
  }

  public boolean hasQueuedResults() {
    return !succeededRuns.isEmpty();
  }

  /** Records queued results until the open entry is full. */
  public void recordQueuedResults() {
    while (hasQueuedResults() && !journal.isEntryFull()) {
      recordResult(succeededRuns.remove());
    }
  }

  /** Makes the input of a run that must not start yet durable, and delays its key. */
  public void holdRun(Execution run) {
    quarantine.delayRun(run);
    if (run.source != Execution.Source.OPEN_INVOCATION) {
      keys.save(pinInvocation(run, run.invocation));
    }
  }

  /** Notes that an operator has asked to run {@code invocation} again. */
  public void allowRetry(KeyId keyId, Invocation invocation) {
    quarantine.allowRetry(keyId, invocation);
  }

  /** Makes the input of an unfinished run durable, so that the partition can continue. */
  public void detachRun(Execution run) {
    run.isDetached = true;
    runQueue.addDetachedRun(run);
    keys.save(pinInvocation(run, run.invocation));
  }

  /**
   * Pauses the keys whose detached runs have a conclusive violation, or have exceeded the handler
   * timeout. Each pause rewrites an input, so those that do not fit the open entry are left for the
   * next call.
   */
  public void checkDetachedRuns(long nowNanos, long handledNanos) {
    Duration timeout = context.settings().handlerTimeout();
    for (Execution run : List.copyOf(runQueue.getDetachedRuns())) {
      if (journal.isEntryFull()) {
        return;
      }
      if (run.isQueued) {
        continue;
      }
      if (run.hasConclusiveViolation()) {
        recordResult(run);
        run.abandon();
      } else if (run.startNanos == null) {
        run.startNanos = run.isStarted() ? nowNanos : null;
      } else if (handledNanos - run.startNanos - run.getTimeoutExtensionNanos()
          < timeout.toNanos()) {
        // A result that was posted after handledNanos may still be in the mailbox.
        if (!context.host().isHandingOver()) {
          quarantine.countRunIfLong(run, nowNanos - run.startNanos);
        }
      } else {
        run.abandon();
        runQueue.removeDetachedRun(run.keyId);
        quarantine.clearEvidence(run.keyId);
        recordFailedRun(
            run,
            new RunResult.Failed(
                RunResult.Recovery.PAUSE, "the handler did not return within " + timeout, null));
      }
    }
  }

  /** Consumes the input of {@code invocation} with a failure record, and saves {@code row}. */
  public void recordFailure(
      KeyRow row, Invocation invocation, Execution.Source source, String error) {
    quarantine.clearEvidence(row.id);
    beginRecord(row, invocation, source, error, /* reply= */ null);
    if (invocation.trigger() instanceof Trigger.Timer timer && !invocation.redriven()) {
      row.data.removeTimer(timer.name());
    }
    deadLetters.add(row.id, invocation, error);
    KeyId keyId = row.id;
    counter.countDeadLetter();
    tracer.exportAfterCommit(
        journal,
        keyId,
        invocation,
        tracer.deriveContext(keyId, invocation),
        /* isDeadLetter= */ true);
    journal.afterCommit(
        () ->
            KeyLogging.addInvocation(LOGGER.atDebug(), keyId, invocation)
                .log("Sent an invocation of key {} to the dead letters: {}", keyId, error));
    endRecord(row, invocation, source, InputResult.Status.FAILED, error.getBytes(UTF_8));
  }

  /** Withdraws the failure that the sender of a redriven {@code invocation} would be told. */
  public void reportRedriven(KeyId keyId, Invocation invocation) {
    if (invocation.trigger() instanceof Trigger.Event event) {
      outcomes.apply(event).reportRedriven(keyId, event, invocation.id());
    }
  }

  public CallIdGuard getCallIdGuard() {
    return callIdGuard;
  }

  /** Has the records of the open entry counted once it commits. */
  public void flushCounts() {
    counter.flush();
  }

  private void recordSuccess(Execution run, Effects effects) {
    Invocation invocation = run.invocation;
    TraceContext traceContext = tracer.deriveContext(run.keyId, invocation);
    KeyRow row = run.row;
    if (run.isDetached) {
      // The inbox may have grown meanwhile. Only this run can have changed the data.
      row = keys.load(run.keyId);
      row.data = run.row.data;
    }
    beginRecord(row, invocation, run.source, "", effects.reply);
    for (Effects.OutputValue emit : effects.emits) {
      streams
          .getOutput(emit.output())
          .append(
              row.id,
              new Emit(
                  run.getKeyType(), run.getKey(), invocation.id(), emit.payload(), traceContext));
    }
    messageSender.sendMessages(row, invocation, effects.messages, traceContext);
    tracer.exportAfterCommit(
        journal, run.keyId, invocation, traceContext, /* isDeadLetter= */ false);
    for (CallRequest request : effects.asyncCalls) {
      calls.add(
          run,
          request,
          /* isAsync= */ true,
          /* maxWait= */ null,
          isBacklog(invocation),
          traceContext);
    }
    if (effects.isKeyDeleted && row.data.isEmpty()) {
      row.clearJournal();
    }
    if (effects.reply == null) {
      endRecord(row, invocation, run.source, InputResult.Status.PROCESSED, RowWriter.EMPTY_VALUE);
    } else {
      endRecord(row, invocation, run.source, InputResult.Status.REPLIED, effects.reply);
    }
  }

  private void recordIntent(Execution run, CallRequest request, @Nullable Duration maxWait) {
    if (maxWait == null) {
      context.host().getWaitWarnings().warnIfKeyHasTimer(run, request);
    }
    KeyRow row =
        pinInvocation(
            run,
            run.invocation
                .withOpenCall(request, run.getApplication().version())
                .withAsyncCallIds(run.asyncCallIds));
    row.isWaitingForCall = true;
    if (row.getInboxSize() > 0) {
      // The intent's commit delays each of those inputs, and limits the key's rate.
      context.journal().beforeSeal(context.host()::expediteProposal);
    }
    calls.add(
        run,
        request,
        /* isAsync= */ false,
        maxWait,
        isBacklog(run.invocation),
        tracer.deriveContext(run.keyId, run.invocation));
    keys.save(row);
  }

  private void recordFailedRun(Execution run, RunResult.Failed failure) {
    context.host().getMetrics().countFailedRun();
    int failureCount = run.invocation.failureCount() + 1;
    RunResult.Recovery recovery = failure.recovery();
    long backoffMillis = 0;
    if (recovery == RunResult.Recovery.RETRY) {
      FailurePolicy policy =
          requireNonNull(run.getApplication().keyTypes().get(run.getKeyType())).failurePolicy();
      if (failureCount < policy.maxAttempts()) {
        long initialMillis =
            Math.min(MAX_BACKOFF_MILLIS, TimeUnit.MILLISECONDS.convert(policy.initialBackoff()));
        backoffMillis =
            Math.min(MAX_BACKOFF_MILLIS, initialMillis << Math.min(failureCount - 1, 16));
      } else {
        recovery =
            policy.finalAction() == FailurePolicy.Action.PAUSE_KEY
                ? RunResult.Recovery.PAUSE
                : RunResult.Recovery.DEAD_LETTER;
      }
    }
    Invocation invocation =
        recovery == RunResult.Recovery.RETRY
            ? run.invocation
            : run.invocation.withFailedVersion(run.getApplication().version());
    JournaledCall hiddenCall =
        recovery == RunResult.Recovery.DEAD_LETTER ? run.unabandonedCall : null;
    if (recovery == RunResult.Recovery.DEAD_LETTER && hiddenCall == null) {
      recordFailure(keys.load(run.keyId), invocation, run.source, failure.error());
      return;
    }
    KeyRow row = pinInvocation(run, invocation.withFailureCount(failureCount));
    String error =
        hiddenCall == null
            ? failure.error()
            : "%s; the key does not continue, because %s and is not abandoned"
                .formatted(failure.error(), hiddenCall.describeEffect());
    row.error = error;
    if (recovery != RunResult.Recovery.RETRY) {
      row.isPausedUntilCommand = true;
      journal.afterCommit(
          () ->
              KeyLogging.addInvocation(LOGGER.atWarn(), run.keyId, run.invocation)
                  .log(
                      "Paused key {} at invocation {}: {}{}",
                      run.keyId,
                      run.invocation.id(),
                      error,
                      run.getStackTrace()));
    }
    keys.save(row);
    if (recovery == RunResult.Recovery.RETRY) {
      backoffs.startBackoff(run.keyId, backoffMillis);
    }
  }

  /** Moves the run's input into the open invocation. Returns the row without the run's changes. */
  private KeyRow pinInvocation(Execution run, Invocation invocation) {
    KeyRow row = keys.load(run.keyId);
    if (run.source == Execution.Source.INBOX) {
      keys.removeInboxHead(row);
    } else if (run.source == Execution.Source.BATCH) {
      Trigger.Event event = (Trigger.Event) invocation.trigger();
      outcomes.apply(event).reportAccepted(row.id, event);
    }
    keys.putOpenInvocation(row, invocation);
    run.source = Execution.Source.OPEN_INVOCATION;
    return row;
  }

  /**
   * Writes the description that {@link RecordParser} reads. The reply is its optional last field.
   */
  private void beginRecord(
      KeyRow row,
      Invocation invocation,
      Execution.Source source,
      String error,
      byte @Nullable [] reply) {
    ByteWriter description =
        invocation
            .writeTo(row.id.writeTo(scratch.clear()).writeVarint(row.lastRecordIndex))
            .writeString(error);
    journal.beginRecord(reply == null ? description : description.writeBytes(reply));
    row.extendJournal(journal.estimateOpenIndex());
    recentRecords.addRecord(row.id, row.lastRecordIndex);
    if (source == Execution.Source.INBOX) {
      keys.removeInboxHead(row);
    } else if (source == Execution.Source.OPEN_INVOCATION) {
      keys.removeOpenInvocation(row);
    }
    if (!row.isPaused()) {
      row.error = "";
    }
  }

  private void endRecord(
      KeyRow row,
      Invocation invocation,
      Execution.Source source,
      InputResult.Status status,
      byte[] detail) {
    if (invocation.trigger() instanceof Trigger.Event event) {
      outcomes
          .apply(event)
          .reportFinished(
              row.id,
              event,
              invocation,
              new InputResult(event.position(), status, detail),
              /* wasAccepted= */ source != Execution.Source.BATCH);
    }
    idleExpiry.updateKey(row, invocation);
    keys.save(row);
    journal.endRecord();
    counter.countRecord(invocation.trigger());
  }

  private static boolean isBacklog(Invocation invocation) {
    return invocation.trigger() instanceof Trigger.Timer timer
        && invocation.time() - timer.dueTime() > OVERDUE_TIMER_MILLIS;
  }
}
