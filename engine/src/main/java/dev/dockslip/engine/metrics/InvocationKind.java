package dev.dockslip.engine.metrics;

/** What started an invocation. */
public enum InvocationKind {
  /** An external event, or a message from another key. */
  EVENT,
  TIMER,
  CALL_RESULT
}
