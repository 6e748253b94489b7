package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.crash.InputIds;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.TraceContext;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A committed request, and the state of its attempts on this node. */
public final class PendingCall {
  /** A call that has had this many attempts is failing, possibly because of its own request. */
  private static final int FAILING_ATTEMPT_COUNT = 3;

  final CallOwner owner;
  final Application.ServiceBinding service;
  final CallRequest request;
  final @Nullable TraceContext traceContext;
  final long deadline;
  final boolean isBacklog;

  /** That of a service function in the evidence of crashes, and 0 for other calls. */
  final long inputId;

  final Consumer<AttemptResult.CallOutcome> callback;
  @Nullable Runnable renewalCallback;
  @Nullable AttemptMarker marker;

  /** Null if the call has had an attempt, which its record has preceded. */
  @Nullable CallRecord record;

  boolean requiresArchivedIntent;
  boolean isResumed;
  boolean isInherited;

  /** Whether the call has certainly had no attempt before those of this object. */
  boolean isUnsent;

  volatile boolean isResultCommitted;

  /** How long the service may process any attempt after it was abandoned. */
  Duration maxProcessingTime;

  /** Whether an attempt has had an inconclusive violation. */
  volatile boolean isSuspect;

  /** The time by which all attempts with an unknown outcome are abandoned, if there was one. */
  volatile @Nullable Long lastAmbiguityNanos;

  /** Whether the last attempt has failed after more than half of its timeout. */
  volatile boolean hasFailedSlowly;

  /** Whether {@link LiveCalls} holds the call back, because one that arrived with it timed out. */
  boolean isInBurst;

  /** The position among the calls that have become due. */
  long dueSequence;

  /** The attempts before the call was evicted from memory. */
  private long earlierAttemptCount;

  /** The epoch milliseconds until which the service has asked to wait, or 0. */
  volatile long retryTime;

  /** Whether the current delay was derived from {@link #retryTime}, and not from an answer. */
  boolean awaitsRetryTime;

  /** Runs when {@link #retryTime} was set to a time that a change of leader would not outlast. */
  Runnable retryTimeCallback = () -> {};

  Runnable firstFailureCallback = () -> {};

  /** The time of the first refusal or unusable answer that was not final yet, if any. */
  volatile @Nullable Long firstRefusalNanos;

  /** Whether {@link #firstRefusalNanos} counts for an answer that is final only if repeated. */
  private boolean isRepeating;

  /** The new calls that this one reports: itself or, if it is resumed, those that spilled. */
  int newCallCount = 1;

  long submitNanos;
  final AtomicInteger attemptCount = new AtomicInteger();
  long nextAttemptNanos;
  volatile String lastFailure = "";
  volatile @Nullable Runnable stopCallback;

  /**
   * Creates a call that has had no attempt.
   *
   * @param service gives the endpoint and timeout. The limits are those of the current version
   * @param deadline epoch milliseconds by which every attempt must have ended
   * @param isBacklog whether it yields most of a limited service to live calls
   * @param callback receives the definite result, an ambiguous one once the deadline has passed, or
   *     the violation that quarantines the call
   */
  public PendingCall(
      CallOwner owner,
      Application.ServiceBinding service,
      CallRequest request,
      @Nullable TraceContext traceContext,
      long deadline,
      boolean isBacklog,
      Consumer<AttemptResult.CallOutcome> callback) {
    this.owner = owner;
    this.service = service;
    maxProcessingTime = service.policy().maxProcessingTime();
    this.request = request;
    inputId =
        service.endpoint() instanceof ServiceEndpoint.Local
            ? InputIds.computeCallId(request.callId())
            : 0;
    this.traceContext = traceContext;
    this.deadline = deadline;
    this.isBacklog = isBacklog;
    this.callback = callback;
  }

  /** Returns the attempts that this leader has started. Thread-safe. */
  public int getAttemptCount() {
    return attemptCount.get();
  }

  /** Returns why the last attempt had no definite result, or an empty string. Thread-safe. */
  public String getLastFailure() {
    return lastFailure;
  }

  /**
   * Starts no further attempt, and runs {@code stopCallback} on the event loop once none is in
   * flight. A call ends once: if it gets a result first, only its {@code callback} runs.
   * Thread-safe.
   */
  public void stopAttempts(Runnable stopCallback) {
    this.stopCallback = stopCallback;
  }

  /** Sets the action that replaces {@code callback} if the deadline passes without an attempt. */
  public void setRenewalCallback(Runnable renewalCallback) {
    this.renewalCallback = renewalCallback;
  }

  /**
   * Marks a call that has waited in its partition's stored queue.
   *
   * @param spilledCount the new calls that have joined that queue since the last resumed one
   */
  public void markResumed(int spilledCount) {
    isResumed = true;
    newCallCount = spilledCount;
  }

  /**
   * Marks a call for which an earlier leader may have made an attempt with an unknown outcome. It
   * is abandoned by {@code abandonNanos}, and processed for at most {@code maxProcessingTime} more.
   */
  public void markInherited(long abandonNanos, Duration maxProcessingTime) {
    isInherited = true;
    recordAmbiguity(abandonNanos);
    this.maxProcessingTime = maxProcessingTime;
  }

  /** Returns whether the call has failed, and awaits no quarantine. Thread-safe. */
  public boolean isEvictable() {
    return !lastFailure.isEmpty() && !isSuspect;
  }

  /** Requires that the attempts have stopped. */
  public RefusalWait getRefusalWait() {
    return new RefusalWait(lastAmbiguityNanos, firstRefusalNanos, nextAttemptNanos);
  }

  /** Replaces what {@link #markInherited} has assumed, because {@code wait} includes that. */
  public void restoreRefusalWait(RefusalWait wait, Duration maxProcessingTime) {
    lastAmbiguityNanos = wait.ambiguityNanos();
    firstRefusalNanos = wait.firstRefusalNanos();
    if (wait.ambiguityNanos() != null) {
      this.maxProcessingTime = maxProcessingTime;
    }
  }

  public boolean hasFailedSlowly() {
    return hasFailedSlowly;
  }

  /**
   * Restores the priority of a call that was evicted after {@code earlierAttemptCount} attempts.
   */
  public void markReloaded(long earlierAttemptCount, boolean hasFailedSlowly) {
    this.earlierAttemptCount = earlierAttemptCount;
    this.hasFailedSlowly = hasFailedSlowly;
  }

  /** Delays the first attempt until {@code time}, in epoch milliseconds. */
  public void postponeUntil(long time) {
    retryTime = Math.max(retryTime, time);
  }

  /**
   * Returns the epoch milliseconds until which the service has asked to wait, or 0. Thread-safe.
   */
  public long getRetryTime() {
    return retryTime;
  }

  /** Sets the action that stores a distant {@link #getRetryTime}. It runs on the event loop. */
  public void setRetryTimeCallback(Runnable callback) {
    retryTimeCallback = callback;
  }

  /** Sets the action that follows a first attempt that is retried. It runs on the event loop. */
  public void setFirstFailureCallback(Runnable callback) {
    firstFailureCallback = callback;
  }

  /** Requires that no attempt is in flight or can start. Thread-safe. */
  public RetryState getRetryState(long nowNanos) {
    Long ambiguityNanos = lastAmbiguityNanos;
    return new RetryState(
        retryTime,
        ambiguityNanos == null ? null : Math.floorDiv(nowNanos - ambiguityNanos, 1_000_000));
  }

  /** Marks an at-most-once call, whose every attempt waits until {@code marker} is set. */
  public void markAtMostOnce(AttemptMarker marker) {
    this.marker = marker;
  }

  public boolean isAtMostOnce() {
    return marker != null;
  }

  /** Releases the memory that is reserved for the response. Thread-safe. */
  public void markResultCommitted() {
    isResultCommitted = true;
  }

  Duration getTimeout() {
    return service.policy().timeout();
  }

  /** Notes an attempt with an unknown outcome, which is abandoned by {@code abandonNanos}. */
  void recordAmbiguity(long abandonNanos) {
    Long previousNanos = lastAmbiguityNanos;
    if (previousNanos == null || abandonNanos - previousNanos > 0) {
      lastAmbiguityNanos = abandonNanos;
    }
  }

  /** Notes an answer that is not final yet, and returns the time of the first. */
  long recordRefusal(long nowNanos) {
    Long previousNanos = firstRefusalNanos;
    long firstNanos = previousNanos == null ? nowNanos : previousNanos;
    firstRefusalNanos = firstNanos;
    return firstNanos;
  }

  /** Like {@link #recordRefusal}, for an answer that is final only if it is repeated. */
  long recordRepetition(long nowNanos) {
    isRepeating = true;
    return recordRefusal(nowNanos);
  }

  /** Notes an attempt without an answer. A refusal that waits for an overlap keeps its time. */
  void endRepetition() {
    if (isRepeating || lastAmbiguityNanos == null) {
      firstRefusalNanos = null;
    }
    isRepeating = false;
  }

  /** Returns this leader's attempts, and those from before an eviction. */
  long getTotalAttemptCount() {
    return earlierAttemptCount + getAttemptCount();
  }

  boolean isFailing() {
    return getTotalAttemptCount() >= FAILING_ATTEMPT_COUNT;
  }

  Priority getPriority() {
    if (hasFailedSlowly) {
      return Priority.TIMED_OUT;
    }
    return isBacklog || isFailing() ? Priority.BACKLOG : Priority.LIVE;
  }
}
