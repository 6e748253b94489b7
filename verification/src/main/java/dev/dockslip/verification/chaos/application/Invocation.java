package dev.dockslip.verification.chaos.application;

/**
 * What a handler observed in one invocation.
 *
 * @param inputId the event that caused it, directly or through a timer, call or message
 * @param dueTimeMs that of the timer that it set or that fired, or 0
 * @param result the result of its last call or the replaced map entry, or {@link #NO_RESULT}
 * @param watermarkMs the input watermark of the timer that fired, or 0
 */
public record Invocation(
    Trigger trigger, int inputId, long nowMs, long dueTimeMs, long result, long watermarkMs) {
  public static final long NO_RESULT = -1;

  /** What started an invocation. */
  public enum Trigger {
    EVENT,
    TIMER,
    CALL_RESULT,
    MESSAGE
  }
}
