package dev.dockslip.engine.invocation;

import org.jspecify.annotations.Nullable;

/**
 * Ends a run early. It remembers the result and unwinds the handler, so the result stands whatever
 * the handler catches.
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

  private @Nullable RunResult abortResult;
  private boolean isFinished;

  /** Fixes the run's result, and returns the error for the caller to throw. */
  Error abort(RunResult result) {
    abortResult = result;
    return ABORTED;
  }

  /** Aborts the run so that its key pauses. */
  Error abortWithPause(String error, @Nullable Throwable cause) {
    return abort(new RunResult.Failed(RunResult.Recovery.PAUSE, error, cause));
  }

  /** Throws unless the run may still use its context. */
  void checkActive() {
    if (isFinished) {
      throw new IllegalStateException("the context was used after its invocation had ended");
    }
    if (abortResult != null) {
      throw ABORTED;
    }
  }

  /** Ends the run, and returns the result of an abort, or else {@code handlerResult}. */
  RunResult finish(RunResult handlerResult) {
    isFinished = true;
    return abortResult != null ? abortResult : handlerResult;
  }
}
