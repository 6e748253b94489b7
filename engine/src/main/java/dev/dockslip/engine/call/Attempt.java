package dev.dockslip.engine.call;

/** Compared by identity, so that the late result of an attempt that timed out is ignored. */
final class Attempt {
  final PendingCall call;
  final Priority priority;

  /** The time at which the request was passed to the transport. */
  long startNanos;

  /** The time at which a sent attempt counts as unanswered. */
  long endNanos;

  /** Orders the sent attempts that have the same {@link #endNanos}. */
  long sequence;

  /** Whether {@link #endNanos} was postponed after a stall of the event loop. */
  boolean isExtended;

  Attempt(PendingCall call) {
    this.call = call;
    priority = call.getPriority();
  }
}
