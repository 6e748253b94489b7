package dev.dockslip.verification.simulation.application;

/**
 * One use of the handler API.
 *
 * @param scope the map, key type or service that the step addresses, or empty
 * @param name the value, map entry, timer, key or call that the step addresses, or empty
 * @param amount a size in bytes, a delay in milliseconds, a scan limit or a number of failures
 */
public record Step(Kind kind, String scope, String name, int amount) {
  /** Returns whether the step makes a call whose refusal fails the invocation. */
  public boolean failsAtRefusal() {
    return (kind == Kind.CALL || kind == Kind.DIVERGENT_CALL) && amount == 0;
  }

  /** What a step does. */
  public enum Kind {
    SET_VALUE,
    READ_VALUE,
    CLEAR_VALUE,
    PUT_ENTRY,
    READ_ENTRY,
    REMOVE_ENTRY,
    SCAN_MAP,
    CLEAR_MAP,
    /** Sets one of a few shared names, with a payload, and so often postpones a timer. */
    SET_TIMER,
    /** Sets a timer that is named by the step's id, at an instant that may be in the past. */
    SET_UNIQUE_TIMER,
    READ_TIMER,
    CANCEL_TIMER,
    /** Calls a service, and fails terminally on a refusal if {@code amount} is 0. */
    CALL,
    /** Calls a service with a different request in every run, which must pause the key. */
    DIVERGENT_CALL,
    /** Calls a service, and waits at most {@code amount} milliseconds. */
    BOUNDED_CALL,
    CALL_ASYNC,
    SEND,
    EMIT,
    PREVIEW,
    REPLY,
    NEW_ID,
    DELETE_KEY,
    /** Throws a retryable exception in the first {@code amount} runs that reach it. */
    FAIL,
    /** Throws a terminal exception in the first {@code amount} runs that reach it. */
    FAIL_TERMINALLY
  }
}
