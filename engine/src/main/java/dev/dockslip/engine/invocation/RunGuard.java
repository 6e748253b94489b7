package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNullElse;

import dev.dockslip.api.codec.AddedFields;
import dev.dockslip.engine.journal.KeyId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a run early. It remembers the result and unwinds the handler, so the result stands whatever
 * the handler catches. It also confines the run's context to the thread that created this guard.
 */
final class RunGuard {
  /** Stackless and shared, because every call throws one. */
  private static final class RunAborted extends Error {
    private static final long serialVersionUID = 1;

    RunAborted() {
      super(
          "Dockslip is suspending or stopping this run of the handler; do not catch this",
          null,
          false,
          false);
    }
  }

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace or mutable state.
  private static final Error ABORTED = new RunAborted();

  private static final Logger LOGGER = LoggerFactory.getLogger(RunGuard.class);

  ResultVersion resultVersion = ResultVersion.CURRENT;

  /** Null unless the run replays calls that data format 1 may have journaled. */
  @Nullable WrittenState writtenState;

  /** Null until the run reads a value with added fields. */
  @Nullable AddedFields addedFields;

  /** The latest read of a value without added fields. */
  StateViews.@Nullable PlainRead<?> lastPlainRead;

  private final KeyId keyId;
  private final Thread ownerThread = Thread.currentThread();
  private @Nullable RunResult abortResult;
  private volatile RunResult.@Nullable Failed otherThreadFailure;
  private volatile boolean isFinished;

  RunGuard(KeyId keyId) {
    this.keyId = keyId;
  }

  /** Fixes the run's result, and returns the error for the caller to throw. */
  Error abort(RunResult result) {
    abortResult = result;
    return ABORTED;
  }

  /** Aborts the run so that its key pauses. */
  Error abortWithPause(String error, @Nullable Throwable cause) {
    return abort(new RunResult.Failed(RunResult.Recovery.PAUSE, error, cause));
  }

  /** Aborts a run that cannot read its key's state. */
  Error abortForState(String error, @Nullable Throwable cause) {
    return resultVersion.canChange()
        ? abort(new RunResult.Failed(RunResult.Recovery.CHANGE_VERSION, error, cause))
        : abortWithPause(error, cause);
  }

  /** Throws unless the run may still use its context. */
  void checkActive() {
    if (isFinished || !Thread.currentThread().equals(ownerThread)) {
      throw reportMisuse();
    }
    if (abortResult != null) {
      throw ABORTED;
    }
  }

  /**
   * Ends the run, and returns the result of a misuse or an abort, or else {@code handlerResult}.
   */
  RunResult finish(RunResult handlerResult) {
    isFinished = true;
    RunResult failure = otherThreadFailure;
    return failure != null ? failure : requireNonNullElse(abortResult, handlerResult);
  }

  /**
   * Fails the run if it is still going, and otherwise logs: a thread pool may hide the exception.
   */
  private IllegalStateException reportMisuse() {
    String message =
        "the context was used on thread '%s'%s; only the handler's thread may use it, until the handler returns"
            .formatted(
                Thread.currentThread().getName(),
                isFinished ? " after its invocation had ended" : "");
    IllegalStateException exception = new IllegalStateException(message);
    otherThreadFailure = new RunResult.Failed(RunResult.Recovery.PAUSE, message, exception);
    if (isFinished) {
      LOGGER.error("A late operation on the context of key {} has no effect", keyId, exception);
    }
    return exception;
  }
}
