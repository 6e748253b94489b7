package dev.dockslip.protocol.message;

/**
 * How much input a producer may have unanswered on a partition. Only the producer knows the round
 * trip, so the leader grants a rate, and the producer keeps in flight what that rate yields in one
 * response time, with {@code targetQueueNanos} in place of {@code queueNanos}.
 *
 * @param inputIntervalNanos the inverse of that rate, or 0 for no limit
 * @param queueNanos the time from the batch's arrival until its last input was admitted
 * @param targetQueueNanos what that time should be under overload
 */
public record Credit(long inputIntervalNanos, long queueNanos, long targetQueueNanos) {
  public static final Credit UNLIMITED = new Credit(0, 0, 0);
}
