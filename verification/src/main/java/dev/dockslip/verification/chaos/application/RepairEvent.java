package dev.dockslip.verification.chaos.application;

import java.util.List;

/**
 * An input of the keys that operators repair.
 *
 * @param inputId the number of earlier events of its key
 * @param effects requested in this order, before any failure
 * @param failureEndMs the time on the node's clock from which the handler no longer fails, as if a
 *     fix had been deployed
 */
public record RepairEvent(
    int inputId, List<Effect> effects, long timerDelayMs, Failure failure, long failureEndMs) {
  /** The number of map entries and of timer names that a key uses. */
  public static final int SLOT_COUNT = 8;

  /** What the handler does. */
  public enum Effect {
    /** Sets the value state, and the map entry of the event's slot. */
    WRITE,
    /** Sets the timer of the event's slot. */
    SET_TIMER,
    DELETE_KEY,
    CALL,
    /** Occurs at most once in an event. */
    CALL_ASYNC
  }

  /** What the handler throws before {@code failureEndMs}. */
  public enum Failure {
    NONE,
    RETRYABLE,
    TERMINAL
  }

  /** Returns the name of the event's map entry and timer. */
  public String computeSlot() {
    return Integer.toString(inputId % SLOT_COUNT);
  }
}
