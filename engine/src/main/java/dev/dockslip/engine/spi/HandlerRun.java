package dev.dockslip.engine.spi;

import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Crash;
import org.jspecify.annotations.Nullable;

/** One run of application code. */
public interface HandlerRun {
  String getKeyType();

  String getKey();

  long getInvocationId();

  @Nullable TraceContext getTraceContext();

  /**
   * Returns the milliseconds from this run's creation until a timer of its key is due, which then
   * waits for it. That is at most 0 for a timer's own run, and very large for a key without timers.
   */
  long getTimerDelayMillis();

  /**
   * Returns whether this run continues after a call, or takes the result of an asynchronous one.
   */
  boolean followsCall();

  /** Runs the handler, which may block or spin. Whatever it throws is kept as its result. */
  void execute();

  /**
   * Returns whether the result is no longer needed, so that its thread may be interrupted at the
   * timeout.
   */
  boolean isAbandoned();

  /**
   * Sets how much longer than the handler timeout this run may take, because it has waited for a
   * core or for the node. Thread-safe.
   */
  default void setTimeoutExtension(long nanos) {}

  /**
   * Replaces the result. A conclusive violation pauses the key even if the run never ends.
   * Thread-safe.
   */
  void reportViolation(Violation violation);

  /** Returns whether the previous run had an inconclusive violation. Suspects must not overlap. */
  boolean isSuspect();

  /** Returns the {@link Crash.Run#inputId} to record while it executes, or 0 to record nothing. */
  default long getInputId() {
    return 0;
  }

  /** See {@link Crash.Run#contentId}. */
  default long getContentId() {
    return 0;
  }

  /** See {@link Crash.Run#isTrial}. */
  default boolean isTrial() {
    return false;
  }
}
