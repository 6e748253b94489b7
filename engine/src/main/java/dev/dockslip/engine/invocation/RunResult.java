package dev.dockslip.engine.invocation;

import org.jspecify.annotations.Nullable;

/** How one run of a handler ended. Only {@link Succeeded} has any effect on the key's data. */
public sealed interface RunResult {
  /** The handler returned. */
  record Succeeded(Effects effects) implements RunResult {}

  /** The handler reached a call that is not in the journal yet. */
  record Suspended(CallRequest request) implements RunResult {}

  /** The run failed. */
  record Failed(Recovery recovery, String error, @Nullable Throwable cause) implements RunResult {
    private static final int MAX_ERROR_LENGTH = 2000;

    public Failed {
      error =
          error.length() > MAX_ERROR_LENGTH ? error.substring(0, MAX_ERROR_LENGTH) + "..." : error;
    }
  }

  /** What a failure calls for. */
  enum Recovery {
    /** Follow the handler's failure policy. */
    RETRY,
    /** The input can never succeed. */
    DEAD_LETTER,
    /** Only a person can tell what is right. */
    PAUSE
  }
}
