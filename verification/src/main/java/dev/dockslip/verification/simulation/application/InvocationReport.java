package dev.dockslip.verification.simulation.application;

import java.util.List;

/**
 * What one invocation saw and did. It is the invocation's last emit, so it commits with it.
 *
 * @param triggerDetail for a timer, {@code name@dueTimeMillis}; for a call result, {@code
 *     callId=>body}; else empty
 * @param inputWatermarkMillis that of a timer, or 0
 * @param previousHead the id of the key's previous invocation, as the key's state held it
 * @param runNanos the simulation time of the run that produced this report
 * @param results one element per step of the command's script: what it read, wrote or received
 */
public record InvocationReport(
    Trigger trigger,
    String triggerDetail,
    long inputWatermarkMillis,
    Command command,
    long invocationId,
    long nowMillis,
    String previousHead,
    long runNanos,
    List<String> results) {
  /** Separates a call's request or id from what the call returned. */
  public static final String CALL_SEPARATOR = "=>";

  /** Precedes the id of a call whose bounded wait has timed out. */
  public static final String TIMEOUT_PREFIX = "timeout ";

  /** The result of reading something that does not exist. */
  public static final String ABSENT = "-";

  /** The handler method that ran. */
  public enum Trigger {
    EVENT,
    TIMER,
    CALL_RESULT
  }
}
