package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.TraceContext;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A committed request, and the state of its attempts on this node. */
public final class PendingCall {
  /** A call that has had this many attempts is {@link Priority#FAILING}. */
  private static final int FAILING_ATTEMPT_COUNT = 3;

  final CallOwner owner;
  final Application.ServiceBinding service;
  final CallRequest request;
  final @Nullable TraceContext traceContext;
  final long deadline;
  final boolean isBacklog;
  final Consumer<AttemptResult.CallOutcome> callback;
  @Nullable Runnable renewalCallback;
  @Nullable AttemptMarker marker;
  boolean isResumed;
  boolean isInherited;
  volatile boolean isResultCommitted;

  /** How long an attempt of an earlier leader can be in flight. */
  Duration inheritedTimeout = Duration.ZERO;

  /** How long the service may process any attempt after it was abandoned. */
  Duration maxProcessingTime;

  /** Whether an attempt has had an inconclusive violation. */
  boolean isSuspect;

  /** The time by which all attempts with an unknown outcome are abandoned, if there was one. */
  @Nullable Long lastAmbiguityNanos;

  /** The time of the first refusal that an earlier attempt kept from being final, if any. */
  @Nullable Long firstRefusalNanos;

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
   * Marks a call for which an earlier leader may have started an attempt, under a policy with at
   * most {@code timeout} and {@code maxProcessingTime}.
   */
  public void markInherited(Duration timeout, Duration maxProcessingTime) {
    isInherited = true;
    inheritedTimeout = timeout;
    this.maxProcessingTime = maxProcessingTime;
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
    if (lastAmbiguityNanos == null || abandonNanos - lastAmbiguityNanos > 0) {
      lastAmbiguityNanos = abandonNanos;
    }
  }

  Priority getPriority() {
    if (getAttemptCount() >= FAILING_ATTEMPT_COUNT) {
      return Priority.FAILING;
    }
    return isBacklog ? Priority.BACKLOG : Priority.LIVE;
  }
}
