package dev.dockslip.engine.invocation;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How one run of a handler ended. Only {@link Succeeded} has any effect on the key's data. */
public sealed interface RunResult {
  /** Describes what application code threw. Its methods are application code too, and may fail. */
  static String describeThrowable(Throwable throwable) {
    try {
      return throwable.toString();
    } catch (Throwable _) {
      return throwable.getClass().getName();
    }
  }

  /** The handler returned. */
  record Succeeded(Effects effects) implements RunResult {}

  /**
   * The handler reached a call that is not in the journal yet. A null {@code maxWait} is unbounded.
   */
  record Suspended(CallRequest request, @Nullable Duration maxWait) implements RunResult {}

  /** The run failed. */
  record Failed(Recovery recovery, String error, @Nullable Throwable cause) implements RunResult {
    private static final int MAX_ERROR_LENGTH = 2000;

    public Failed {
      error =
          error.length() > MAX_ERROR_LENGTH ? error.substring(0, MAX_ERROR_LENGTH) + "..." : error;
    }

    public static Failed fromThrowable(Recovery recovery, Throwable throwable) {
      return new Failed(recovery, describeThrowable(throwable), throwable);
    }

    /** Returns a line break and as much of the cause's stack trace as can be printed, if any. */
    public String formatStackTrace() {
      if (cause == null) {
        return "";
      }
      StringWriter text = new StringWriter();
      try {
        cause.printStackTrace(new PrintWriter(text));
      } catch (Throwable failure) {
        text.append("the rest is missing: printing it threw ").append(failure.getClass().getName());
      }
      return System.lineSeparator() + text.toString().stripTrailing();
    }
  }

  /** What a failure calls for. */
  enum Recovery {
    /** Follow the handler's failure policy. */
    RETRY,
    /** The pinned version cannot read the state, so the current one runs the input. */
    CHANGE_VERSION,
    /** The input can never succeed. The key pauses if that would hide a call's effect. */
    DEAD_LETTER,
    /** Only a person can tell what is right. */
    PAUSE
  }
}
