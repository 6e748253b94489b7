package dev.dockslip.engine.call;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.storage.state.RowVisitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partition's open calls, in one stored queue per service and priority. A call reaches the
 * node's scheduler only after its row has committed, and only a window of each queue is in memory.
 */
public final class CallQueues {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallQueues.class);

  /** How long a failing call stays in memory while evicted ones wait for its budget. */
  private static final long MIN_RESIDENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first format version with {@link StoredCall.Mode#ASYNC_WITH_HANDLER}. */
  private static final int RESULT_HANDLER_FORMAT_VERSION = 5;

  private record QueueId(String service, boolean isBacklog) {
    byte[] createPrefix() {
      return Table.CALL.startKey().writeString(service).writeBoolean(isBacklog).toByteArray();
    }
  }

  private final LeaderContext context;
  private final Journal journal;
  private final CallTable table;
  private final CallResults results;
  private final DeferredResultRuns deferredRuns;
  private final Map<QueueId, CallQueue> queues = new LinkedHashMap<>();

  /** The services that had open calls at the election, and that the application lacks. */
  private final List<String> unknownServices = new ArrayList<>();

  /** The calls in the windows, by sequence. */
  private final Map<Long, ActiveCall> activeCalls = new HashMap<>();

  /** An earlier leader may have attempted the calls up to this sequence. */
  private final long lastInheritedSequence;

  private long committedSequence;

  /** Resumes the calls that earlier leaders left open. */
  CallQueues(
      LeaderContext context,
      CallTable table,
      CallResults results,
      DeferredResultRuns deferredRuns) {
    this.context = context;
    this.journal = context.journal();
    this.table = table;
    this.results = results;
    this.deferredRuns = deferredRuns;
    lastInheritedSequence = journal.getHeader().lastCallSequence;
    committedSequence = lastInheritedSequence;
    for (String service : context.application().services().keySet()) {
      for (QueueId id : List.of(new QueueId(service, false), new QueueId(service, true))) {
        CallQueue queue = new CallQueue(id);
        queues.put(id, queue);
      }
    }
    table.getAttemptRows().consumeHandover(() -> queues.values().forEach(CallQueue::fillWindow));
    warnOfUnknownServices();
  }

  /** Such calls wait for a leader whose application has their service. */
  private void warnOfUnknownServices() {
    byte[] prefix = Table.CALL.startKey().toByteArray();
    List<String> services = new ArrayList<>();
    RowVisitor addFirstService =
        (key, _) -> {
          services.add(Table.readFields(key).readString());
          return false;
        };
    journal.scan(prefix, prefix, addFirstService);
    for (int index = 0; index < services.size(); index++) {
      String service = services.get(index);
      if (!context.application().services().containsKey(service)) {
        unknownServices.add(service);
        LOGGER.warn(
            "Open calls to service '{}' wait, because application version {} lacks it; deploy the jar that has it, or add that to application.other-jars",
            service,
            context.application().version());
      }
      journal.scan(
          prefix,
          Table.CALL.startKey().writeString(service).writeByte(0xFF).toByteArray(),
          addFirstService);
    }
  }

  /**
   * Adds a call, which is sent after the commit.
   *
   * @param run the run that makes the call
   * @param maxWait the bound on the handler's wait for a synchronous call, if any
   */
  public void add(
      Execution run,
      CallRequest request,
      boolean isAsync,
      @Nullable Duration maxWait,
      boolean isBacklog,
      @Nullable TraceContext traceContext) {
    Application application = run.getApplication();
    ServicePolicy policy = requireNonNull(application.services().get(request.service())).policy();
    StoredCall call =
        new StoredCall(
            run.keyId,
            request,
            isAsync ? selectAsyncMode(run) : StoredCall.Mode.AWAITED,
            computeDeadline(policy),
            traceContext,
            context.clock().getTime(),
            maxWait == null ? TimeIndex.NO_TIME : context.clock().computeEndTime(maxWait),
            /* stopTime= */ TimeIndex.NO_TIME,
            StoredCall.Attempts.NONE,
            CallOrigin.of(application, policy),
            /* mayHaveLostAttempt= */ run.invocation.id() <= journal.getHeader().getIdRangeStart());
    enqueueCall(call, isBacklog);
  }

  /**
   * Adds the asynchronous call again whose missing route has caused the dead letter {@code
   * invocation}. Returns false if there is none, or if a later call may depend on its refusal.
   */
  public boolean repeatUnroutedCall(KeyId keyId, Invocation invocation) {
    if (!(invocation.trigger() instanceof Trigger.AsyncResult result)
        || result.unroutedRequest() == null
        || !invocation.calls().isEmpty()
        || !context.application().services().containsKey(result.service())) {
      return false;
    }
    String version = invocation.pin().version();
    boolean isReleased =
        invocation.pin().isReleased()
            && !version.isEmpty()
            && !version.equals(context.application().version());
    CallOrigin origin = CallOrigin.UNKNOWN.withVersion(version).withReleased(isReleased);
    ServicePolicy policy =
        requireNonNull(context.services().selectBinding(result.service(), origin)).policy();
    StoredCall.Mode asyncMode =
        result.needsHandler() ? StoredCall.Mode.ASYNC_WITH_HANDLER : StoredCall.Mode.ASYNC;
    enqueueCall(
        new StoredCall(
            keyId,
            new CallRequest(
                result.callId(), result.name(), result.service(), result.unroutedRequest()),
            result.isLate() ? StoredCall.Mode.LATE : asyncMode,
            computeDeadline(policy),
            result.traceContext(),
            context.clock().getTime(),
            /* waitEndTime= */ TimeIndex.NO_TIME,
            /* stopTime= */ TimeIndex.NO_TIME,
            StoredCall.Attempts.NONE,
            new CallOrigin(version, policy.timeout(), policy.maxProcessingTime(), isReleased),
            /* mayHaveLostAttempt= */ invocation.id() <= journal.getHeader().getIdRangeStart()),
        /* isBacklog= */ true);
    return true;
  }

  private void enqueueCall(StoredCall call, boolean isBacklog) {
    CallQueue queue = requireNonNull(queues.get(new QueueId(call.request().service(), isBacklog)));
    long sequence = ++journal.getHeader().lastCallSequence;

    table.add(queue.createKey(sequence), call);
    journal.afterCommit(
        () -> {
          committedSequence = sequence;
          queue.offerCall(sequence, call);
        });
  }

  private StoredCall.Mode selectAsyncMode(Execution run) {
    return context.host().getPlacement().formatVersion() >= RESULT_HANDLER_FORMAT_VERSION
            && run.getApplication().handlesCallResults(run.getKeyType())
        ? StoredCall.Mode.ASYNC_WITH_HANDLER
        : StoredCall.Mode.ASYNC;
  }

  /** Tells the next leader what the calls' attempts have left. None may start afterwards. */
  public void recordHandover() {
    Map<Long, PendingCall> calls = new TreeMap<>();
    activeCalls.forEach((sequence, call) -> calls.put(sequence, call.pendingCall));
    table
        .getAttemptRows()
        .recordHandover(
            calls,
            queues.values().stream()
                .mapToLong(queue -> queue.evictedCalls.getLastSequence())
                .max()
                .orElse(0));
  }

  boolean isCommitted(byte[] rowKey) {
    return CallTable.getSequence(rowKey) <= committedSequence;
  }

  /** Returns whether an earlier leader may have attempted the call. */
  boolean isInherited(byte[] rowKey) {
    return CallTable.getSequence(rowKey) <= lastInheritedSequence;
  }

  /**
   * Returns {@code call}, the value at {@code rowKey}, with the attempts that are not stored yet.
   */
  StoredCall addRecentAttempts(byte[] rowKey, StoredCall call) {
    ActiveCall activeCall = activeCalls.get(CallTable.getSequence(rowKey));
    return activeCall == null ? call : call.withAttempts(activeCall.getAttempts());
  }

  /** Returns the age of the oldest call that is still being sent or waits for its service, or 0. */
  public long getMaxCallAgeMillis() {
    LongStream.Builder startTimes = LongStream.builder();
    activeCalls.values().forEach(call -> startTimes.add(call.startTime));
    for (String service : unknownServices) {
      for (boolean isBacklog : new boolean[] {false, true}) {
        byte[] prefix = new QueueId(service, isBacklog).createPrefix();
        journal.scan(
            prefix,
            prefix,
            (_, value) -> {
              StoredCall call = StoredCall.readFrom(new ByteReader(value));
              if (!call.isStopped()) {
                startTimes.add(findStartTime(call, ServicePolicy.DEFAULT));
              }
              return call.isStopped();
            });
      }
    }
    return startTimes.build().map(time -> context.clock().getTime() - time).max().orElse(0);
  }

  /**
   * A row of format 1 has only its deadline, which {@link #computeDeadline} derived from its start.
   */
  private long findStartTime(StoredCall call, ServicePolicy policy) {
    if (call.startTime() != StoredCall.UNKNOWN_START_TIME) {
      return call.startTime();
    }
    long now = context.clock().getTime();
    return Math.clamp(now - (computeDeadline(policy) - call.deadline()), 1, now);
  }

  /**
   * Stores the attempts of failing calls for the next leader, as far as the open entry allows, and
   * lets spilled calls into the windows in their stead.
   */
  public void saveAttempts() {
    for (ActiveCall call : activeCalls.values()) {
      call.releaseWindowSlot();
      if (!journal.isEntryFull() && !journal.isCongested()) {
        call.completeRow();
        call.saveAttempts();
      }
    }
    queues.values().forEach(queue -> queue.evictedCalls.startScanIfNeeded());
    queues.values().forEach(CallQueue::refillIfDue);
  }

  /**
   * Ends this leader's attempts of a call whose row is marked as stopped. Runs {@code stopCallback}
   * once none is in flight, unless the call has ended by then.
   */
  void stopAttempts(byte[] rowKey, Runnable stopCallback) {
    ActiveCall call = activeCalls.get(CallTable.getSequence(rowKey));
    if (call == null) {
      stopCallback.run();
    } else {
      call.stopAttempts(stopCallback);
    }
  }

  /** Returns whether the node's scheduler has the call. */
  boolean isActive(byte[] rowKey) {
    return activeCalls.containsKey(CallTable.getSequence(rowKey));
  }

  /** No attempt precedes the clock's lower bound, so the window is counted from that bound. */
  private long computeDeadline(ServicePolicy policy) {
    return context.clock().getTime()
        + TimeUnit.MILLISECONDS.convert(policy.idempotencyWindow()) / 10 * 9;
  }

  private final class CallQueue {
    private final boolean isBacklog;
    private final byte[] prefix;
    private final CallWindow window = new CallWindow(context);
    private final EvictedCalls evictedCalls = new EvictedCalls();
    private long submittedSequence;

    /** Whether committed calls wait beyond the window. */
    private boolean hasSpilledCalls;

    /** The new calls that have spilled since a stored one was submitted. */
    private int spilledCount;

    CallQueue(QueueId id) {
      isBacklog = id.isBacklog();
      prefix = id.createPrefix();
    }

    byte[] createKey(long sequence) {
      return new ByteWriter().writeRaw(prefix).writeLong(sequence).toByteArray();
    }

    void offerCall(long sequence, StoredCall call) {
      hasSpilledCalls |= window.isFull();
      if (!hasSpilledCalls) {
        submittedSequence = sequence;
      } else if (!window.takeProbeSlot()) {
        spilledCount++;
        return;
      }
      context.host().submitCall(addToWindow(sequence, call, /* isReloaded= */ false));
    }

    void fillWindow() {
      hasSpilledCalls = false;
      journal.scan(
          prefix,
          createKey(submittedSequence + 1),
          (key, value) -> {
            if (!isCommitted(key)) {
              return false;
            }

            hasSpilledCalls = window.isFull();
            if (!hasSpilledCalls) {
              resumeCall(CallTable.getSequence(key), StoredCall.readFrom(new ByteReader(value)));
            }
            return !hasSpilledCalls;
          });
    }

    void removeFromWindow(ActiveCall call) {
      activeCalls.remove(call.sequence);
      window.removeCall(call.sequence, call.requestBytes);
      refillIfDue();
    }

    void refillIfDue() {
      if (hasSpilledCalls && window.isRefillDue()) {
        fillWindow();
      }
      if (evictedCalls.isScanning() && window.canAddFailingCall()) {
        reloadEvictedCalls();
      }
    }

    /** Scans up to a page of rows. {@link #fillWindow} finds those after the submitted sequence. */
    private void reloadEvictedCalls() {
      byte[] startKey = createKey(evictedCalls.getScanSequence());
      long lastSequence = Math.min(submittedSequence, evictedCalls.getLastSequence());
      int[] remainingCount = {context.limits().pageRowCount()};
      evictedCalls.endScan();
      journal.scan(
          prefix,
          startKey,
          (key, value) -> {
            long sequence = CallTable.getSequence(key);
            if (sequence > lastSequence || activeCalls.containsKey(sequence)) {
              return sequence <= lastSequence;
            }
            if (remainingCount[0]-- == 0 || !window.canAddFailingCall()) {
              evictedCalls.continueScanAt(sequence);
              return false;
            }
            reloadCall(sequence, StoredCall.readFrom(new ByteReader(value)));
            return true;
          });
    }

    private void reloadCall(long sequence, StoredCall call) {
      if (isDelayed(call)) {
        evictedCalls.requestAnotherScan();
      } else if (!call.isStopped()) {
        PendingCall pendingCall =
            addToWindow(sequence, results.addMissingVersion(call), /* isReloaded= */ true);
        window.markFailing(sequence, call.request().body().length);
        pendingCall.markResumed(/* spilledCount= */ 0);
        context.host().submitCall(pendingCall);
      }
    }

    private boolean isDelayed(StoredCall call) {
      long now = context.clock().getTime();
      RefusalWait wait = call.attempts().refusalWait();
      return call.deadline() > now
          && (call.attempts().retryTime() > now
              || (wait != null
                  && wait.firstRefusalNanos() != null
                  && wait.nextAttemptNanos() - context.clock().getNanoTime() > 0));
    }

    private void resumeCall(long sequence, StoredCall call) {
      submittedSequence = sequence;
      if (!call.isStopped() && !activeCalls.containsKey(sequence)) {
        PendingCall pendingCall =
            addToWindow(sequence, results.addMissingVersion(call), /* isReloaded= */ false);
        pendingCall.markResumed(spilledCount);
        spilledCount = 0;
        context.host().submitCall(pendingCall);
      }
    }

    private PendingCall addToWindow(long sequence, StoredCall call, boolean isReloaded) {
      ActiveCall activeCall = new ActiveCall(this, sequence, call, isReloaded);
      activeCalls.put(sequence, activeCall);
      window.addCall(activeCall.requestBytes);
      return activeCall.pendingCall;
    }
  }

  /** A call in a window. */
  private final class ActiveCall {
    private final CallQueue queue;
    private final long sequence;
    private final Application.ServiceBinding service;
    private final long startTime;
    private final long loadNanos = context.clock().getNanoTime();
    private final int requestBytes;
    private final StoredCall.Attempts inheritedAttempts;

    private PendingCall pendingCall;
    private boolean isRowComplete;
    private boolean isEvicting;
    private long storedAttemptCount;
    private boolean hasUnstoredRetryTime;
    private @Nullable Runnable stopCallback;

    ActiveCall(CallQueue queue, long sequence, StoredCall call, boolean isReloaded) {
      this.queue = queue;
      this.sequence = sequence;
      service =
          requireNonNull(context.services().selectBinding(call.request().service(), call.origin()));
      isRowComplete = call.startTime() != StoredCall.UNKNOWN_START_TIME;
      startTime = findStartTime(call, service.policy());
      requestBytes = call.request().body().length;
      inheritedAttempts = call.attempts();
      storedAttemptCount = inheritedAttempts.count();
      pendingCall = createPendingCall(call, isReloaded);
    }

    StoredCall.Attempts getAttempts() {
      String lastError = pendingCall.getLastFailure();
      return new StoredCall.Attempts(
          inheritedAttempts.count() + pendingCall.getAttemptCount(),
          lastError.isEmpty() ? inheritedAttempts.lastError() : lastError,
          pendingCall.getRetryTime(),
          /* refusalWait= */ null);
    }

    /** Adds the start time and the {@link Table#CALL_BY_KEY} row, which format 1 lacks. */
    void completeRow() {
      if (!isRowComplete) {
        isRowComplete = true;
        byte[] rowKey = queue.createKey(sequence);
        table.putIndexRow(rowKey, updateRow(call -> call.withStartTime(startTime)));
      }
    }

    /** Moves a failed call to the budget of failing calls, or to disk. It writes nothing yet. */
    void releaseWindowSlot() {
      if (pendingCall.getLastFailure().isEmpty()) {
        return;
      }
      if (queue.window.canAddFailingCall() && !queue.window.isFailing(sequence)) {
        queue.window.markFailing(sequence, requestBytes);
        queue.window.addProbeSlot();
      }
      evictIfNeeded();
    }

    /** Waits until the count has grown by a quarter, so the writes are logarithmic in it. */
    void saveAttempts() {
      if (pendingCall.getLastFailure().isEmpty()) {
        return;
      }
      if (hasUnstoredRetryTime
          || getAttempts().count() > storedAttemptCount + storedAttemptCount / 4) {
        storeAttempts();
      }
    }

    /** Moves a failed call to disk, if the budget of failing calls is full and others need room. */
    private void evictIfNeeded() {
      CallWindow window = queue.window;
      if (window.canAddFailingCall() || !equals(activeCalls.get(sequence))) {
        return;
      }
      boolean isFailing = window.isFailing(sequence);
      boolean isMemoryNeeded =
          isFailing
              ? queue.evictedCalls.isScanning()
                  && context.clock().getNanoTime() - loadNanos >= MIN_RESIDENCE_NANOS
              : queue.hasSpilledCalls || window.isHalfFull();
      if (isMemoryNeeded && stopCallback == null && pendingCall.isEvictable()) {
        stopAttempts(isFailing ? () -> {} : window::addProbeSlot);
        isEvicting = true;
      }
    }

    /** If the open entry has no room, {@link #saveAttempts} follows. */
    private void saveRetryTime() {
      hasUnstoredRetryTime = true;
      if (activeCalls.containsKey(sequence) && !journal.isEntryFull() && !journal.isCongested()) {
        completeRow();
        storeAttempts();
      }
    }

    /** A later leader takes a call with a cleared marker and no stored attempt for unsent. */
    private void saveFirstAttempt() {
      if (storedAttemptCount == 0
          && pendingCall.getAttemptCount() > 0
          && equals(activeCalls.get(sequence))) {
        completeRow();
        storeAttempts();
      }
    }

    private void storeAttempts() {
      StoredCall.Attempts attempts = getAttempts();
      hasUnstoredRetryTime = false;
      storedAttemptCount = attempts.count();
      updateRow(call -> call.withAttempts(attempts));
    }

    void stopAttempts(Runnable callback) {
      stopCallback = callback;
      pendingCall.stopAttempts(() -> context.host().post(this::finishStop));
    }

    private PendingCall createPendingCall(StoredCall call, boolean isReloaded) {
      LeaderHost host = context.host();
      PendingCall newCall =
          new PendingCall(
              host,
              service,
              call.request(),
              call.traceContext(),
              call.deadline(),
              queue.isBacklog,
              result -> host.post(() -> finishCall(result)));
      table.getAttemptRows().configureCall(sequence, call, newCall, this::saveFirstAttempt);
      newCall.record = call.attempts().count() == 0 ? createRecord(call, newCall) : null;
      newCall.setFirstFailureCallback(() -> host.post(this::evictIfNeeded));
      newCall.setRetryTimeCallback(() -> host.post(this::saveRetryTime));
      if (sequence <= queue.evictedCalls.getLastSequence() && call.attempts().count() > 0) {
        queue.evictedCalls.restoreCall(newCall, call.attempts().count());
        RefusalWait wait = call.attempts().refusalWait();
        // In both cases, this leader has evicted the call, so the times are those of its own clock.
        if (wait != null && (isReloaded || sequence > lastInheritedSequence)) {
          newCall.restoreRefusalWait(
              wait,
              context.services().getMaxProcessingTime(call.request().service(), call.origin()));
        }
      } else if (sequence > lastInheritedSequence || newCall.isUnsent) {
        newCall.setRenewalCallback(() -> host.post(this::renewDeadline));
      }
      return newCall;
    }

    private CallRecord createRecord(StoredCall call, PendingCall newCall) {
      return new CallRecord(
          call.keyId(),
          call.request().callId(),
          call.request().name(),
          call.request().service(),
          context.partition(),
          context.host().getRecoveryId(),
          context.host().getTerm(),
          journal.getCommittedIndex(),
          startTime,
          context.clock().getTime(),
          newCall.requiresArchivedIntent);
    }

    /**
     * Gives a call that no node has attempted a new deadline, and resubmits it after the commit.
     */
    private void renewDeadline() {
      if (stopCallback != null) {
        finishStop();
        return;
      }

      pendingCall =
          createPendingCall(
              updateRow(call -> call.withDeadline(computeDeadline(service.policy()))),
              /* isReloaded= */ false);
      pendingCall.markResumed(/* spilledCount= */ 0);
      journal.afterCommit(() -> context.host().submitCall(pendingCall));
    }

    private void finishCall(AttemptResult.CallOutcome result) {
      StoredCall call = table.remove(queue.createKey(sequence)).withAttempts(getAttempts());
      results.recordResult(call, result);
      if (result instanceof AttemptResult.Definite definite) {
        deferredRuns.addResult(call.keyId(), definite.body().length);
      }
      journal.afterCommit(pendingCall::markResultCommitted);
      queue.removeFromWindow(this);
    }

    private void finishStop() {
      RefusalWait wait = isEvicting ? pendingCall.getRefusalWait() : null;
      updateRow(call -> call.withAttempts(getAttempts().withRefusalWait(wait)));
      if (isEvicting) {
        queue.evictedCalls.addCall(sequence, pendingCall);
      }
      queue.removeFromWindow(this);
      requireNonNull(stopCallback).run();
    }

    private StoredCall updateRow(UnaryOperator<StoredCall> update) {
      byte[] rowKey = queue.createKey(sequence);
      StoredCall call = update.apply(table.get(rowKey));
      table.replace(rowKey, call);
      return call;
    }
  }
}
