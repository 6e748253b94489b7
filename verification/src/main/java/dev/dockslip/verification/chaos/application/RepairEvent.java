package dev.dockslip.verification.chaos.application;

import java.util.List;

/**
 * An input of the keys that operators repair.
 *
 * @param inputId the number of earlier events of its key
 * @param effects requested in this order, before any failure
 * @param failureCount the number of consecutive runs that fail on a node, before one succeeds as if
 *     a fix had been deployed. Unlike a time, it does not expire while the event is queued
 */
public record RepairEvent(
    int inputId, List<Effect> effects, long timerDelayMs, Failure failure, int failureCount) {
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

  /** What the handler throws in each of {@code failureCount} runs. */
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
