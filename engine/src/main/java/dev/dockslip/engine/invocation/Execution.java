package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.dockslip.api.Application;
import dev.dockslip.engine.crash.InputIds;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.TraceContext;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of an invocation: prepared by the leader, executed by a worker, and then recorded. */
public final class Execution implements HandlerRun {
  /** Where the invocation's input is until the run has been recorded. */
  public enum Source {
    /** In a producer's batch, and not yet durable. */
    BATCH,
    /** At the head of the key's inbox. */
    INBOX,
    /** Among the key's timers. */
    TIMER,
    /** In the key's open invocation. */
    OPEN_INVOCATION
  }

  public final KeyId keyId;
  public final Invocation invocation;

  /** The handler changes this row's data in place, so only a successful run may save it. */
  public final KeyRow row;

  Source source;
  boolean isDetached;

  /** Whether this detached run uses the reserve for timers. See {@link RunnableKeys}. */
  public boolean isReserved;

  /** Whether the run has succeeded, and waits to be recorded. */
  boolean isQueued;

  /** When the leader first saw that this detached run had started. */
  public @Nullable Long startNanos;

  boolean isSuspect;
  boolean isTrial;
  public long timerDelayMillis;

  /** Whether {@link Quarantine} has counted this run as unfinished. */
  boolean isCounted;

  /** Those that precede the call at which the run has suspended. */
  List<AsyncCallId> asyncCallIds = List.of();

  /** After a failure, a call whose effect a dead letter would hide from the key. */
  @Nullable JournaledCall unabandonedCall;

  /** After a success, see {@link InvocationContext#hasRequestIndependentCallIds}. */
  boolean hasRequestIndependentCallIds;

  private final InvocationEnvironment environment;
  private final long inputId;
  private final long contentId;
  private @Nullable RunResult result;
  private volatile long timeoutExtensionNanos;
  private volatile boolean isStarted;
  private volatile boolean isAbandoned;
  private volatile @Nullable Violation violation;

  // Without initializers, each of which would be a memory fence per run.
  private volatile @Nullable String violationText;
  private volatile @Nullable String stackTrace;

  /** The version that has run after the current one ignored its {@link ForeignResult}. */
  private volatile @Nullable Application fallbackVersion;

  Execution(InvocationEnvironment environment, KeyRow row, Invocation invocation, Source source) {
    this.environment = environment;
    this.keyId = row.id;
    this.row = row;
    this.invocation = invocation;
    this.source = source;
    long keyHash = InputIds.hashKeyAndStep(keyId, invocation);
    inputId = InputIds.computeInputId(keyHash, invocation.trigger());
    contentId = InputIds.computeContentId(keyHash, invocation.trigger());
  }

  @Override
  public String getKeyType() {
    return keyId.getKeyType();
  }

  @Override
  public String getKey() {
    return keyId.getKey();
  }

  @Override
  public long getInvocationId() {
    return invocation.id();
  }

  @Override
  public @Nullable TraceContext getTraceContext() {
    return invocation.trigger().traceContext();
  }

  @Override
  public long getTimerDelayMillis() {
    return timerDelayMillis;
  }

  @Override
  public boolean followsCall() {
    return !invocation.calls().isEmpty() || invocation.trigger() instanceof Trigger.AsyncResult;
  }

  @Override
  public void execute() {
    isStarted = true;
    if (!isAbandoned && violation == null) {
      ForeignResult foreign =
          ForeignResult.findBeforeRun(environment.application(), keyId, invocation, row.data);
      InvocationContext context = new InvocationContext(environment, keyId, invocation, row.data);
      result = context.runHandler();
      if (foreign != null && foreign.isIgnoredBy(context, result)) {
        context = handleIgnoredResult(foreign, context);
      }
      if (result instanceof RunResult.Failed failure) {
        unabandonedCall = context.findUnabandonedCall();
        describeFailure(failure);
      } else if (result instanceof RunResult.Suspended) {
        asyncCallIds = context.getAsyncCallIds();
      } else {
        hasRequestIndependentCallIds = context.hasRequestIndependentCallIds();
      }
    }
  }

  /** Replaces the result of {@code ignoringContext}, and returns the context of the new one. */
  private InvocationContext handleIgnoredResult(
      ForeignResult foreign, InvocationContext ignoringContext) {
    fallbackVersion = foreign.getOrigin();
    if (fallbackVersion == null) {
      result = foreign.createFailure();
      return ignoringContext;
    }
    Invocation pinned = invocation.withFailedVersion(environment.application().version());
    InvocationContext context = new InvocationContext(environment, keyId, pinned, row.data);
    context.requireVersion();
    result = context.runHandler();
    if (result instanceof RunResult.Failed failure) {
      result = foreign.describeOriginFailure(failure);
    }
    return context;
  }

  /** The methods of a handler's exception are application code, which only this thread may run. */
  private void describeFailure(RunResult.Failed failure) {
    if (failure.recovery() != RunResult.Recovery.DEAD_LETTER || unabandonedCall != null) {
      stackTrace = failure.formatStackTrace();
    }
    if (failure.cause() instanceof OutOfMemoryError error) {
      reportViolation(new Violation(error, /* isConclusive= */ false));
    }
  }

  @Override
  public void setTimeoutExtension(long nanos) {
    timeoutExtensionNanos = nanos;
  }

  long getTimeoutExtensionNanos() {
    return timeoutExtensionNanos;
  }

  /** Returns a line break and the stack trace of the run's failure, if it has one. */
  String getStackTrace() {
    Violation current = violation;
    String failureTrace = requireNonNullElse(stackTrace, "");
    if (!failureTrace.isEmpty() || current == null) {
      return failureTrace;
    }
    // The runtime has created this error, but the application may have added suppressed ones.
    return Stream.of(current.error().getStackTrace())
        .map(frame -> System.lineSeparator() + "\tat " + frame)
        .collect(Collectors.joining());
  }

  @Override
  public void reportViolation(Violation newViolation) {
    if (newViolation.equals(violation)) {
      return;
    }
    String text =
        RunResult.Failed.fromThrowable(RunResult.Recovery.PAUSE, newViolation.error()).error();
    synchronized (this) {
      if (!hasConclusiveViolation()) {
        violationText = text;
        violation = newViolation;
      }
    }
  }

  @Override
  public long getInputId() {
    return inputId;
  }

  @Override
  public long getContentId() {
    return contentId;
  }

  @Override
  public boolean isTrial() {
    return isTrial;
  }

  @Override
  public boolean isSuspect() {
    return isSuspect;
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns the version of the application that this run uses. */
  public Application getApplication() {
    Application fallback = fallbackVersion;
    return fallback != null
        ? fallback
        : invocation.pin().selectApplication(environment.application());
  }

  boolean isStarted() {
    return isStarted;
  }

  public void abandon() {
    isAbandoned = true;
  }

  @Nullable Violation getViolation() {
    return violation;
  }

  boolean hasConclusiveViolation() {
    Violation current = violation;
    return current != null && current.isConclusive();
  }

  RunResult getResult() {
    if (violation != null) {
      return new RunResult.Failed(RunResult.Recovery.PAUSE, "quarantined: " + violationText, null);
    }
    return requireNonNull(result, "the run has not been executed");
  }
}
