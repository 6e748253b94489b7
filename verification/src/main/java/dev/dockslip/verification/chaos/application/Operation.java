package dev.dockslip.verification.chaos.application;

/** What an {@link Event} makes its key do, besides advancing the key's {@link Ledger}. */
public enum Operation {
  /** Nothing else. */
  COUNT,
  /** Runs {@code operand} rounds of a hash function, to consume CPU time. */
  COMPUTE,
  /** Replaces map entry {@code operand} by the input's id. The result is the previous id. */
  PUT_ENTRY,
  /** Sets timer {@code operand} to fire after {@code timeMs}. */
  SET_TIMER,
  /** Sets timer {@code operand} to fire at {@code timeMs}. */
  SET_TIMER_AT,
  /** Cancels timer {@code operand}. */
  CANCEL_TIMER,
  /** Makes {@code operand} calls. Each request contains the previous call's result. */
  CALL,
  /** Makes one asynchronous call. */
  CALL_ASYNC,
  /** Sends a {@link #RECEIVE} to key {@code operand}. */
  SEND,
  /** The message from key {@code operand}. It has the id of the {@link #SEND} input. */
  RECEIVE,
  /** Requests an effect of every kind, and then throws a terminal exception. */
  FAIL;

  public boolean setsTimer() {
    return this == SET_TIMER || this == SET_TIMER_AT;
  }
}
