package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.TraceContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A committed request, and the state of its attempts on this node. */
public final class PendingCall {
  final CallOwner owner;
  final CallRequest request;
  final @Nullable TraceContext traceContext;
  final long deadline;
  final boolean isBacklog;
  final Consumer<AttemptResult> callback;
  @Nullable Runnable renewalCallback;
  boolean isResumed;

  /** The new calls that this one reports: itself or, if it is resumed, those that spilled. */
  int newCallCount = 1;

  long submitNanos;
  int attemptCount;
  long nextAttemptNanos;
  String lastFailure = "no attempt was made by this leader";

  /**
   * Creates a call that has had no attempt.
   *
   * @param deadline epoch milliseconds by which every attempt must have ended
   * @param isBacklog whether it yields most of a limited service to live calls
   * @param callback receives the definite result, or an ambiguous one once the deadline has passed
   */
  public PendingCall(
      CallOwner owner,
      CallRequest request,
      @Nullable TraceContext traceContext,
      long deadline,
      boolean isBacklog,
      Consumer<AttemptResult> callback) {
    this.owner = owner;
    this.request = request;
    this.traceContext = traceContext;
    this.deadline = deadline;
    this.isBacklog = isBacklog;
    this.callback = callback;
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
}
