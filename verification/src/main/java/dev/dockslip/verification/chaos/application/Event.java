package dev.dockslip.verification.chaos.application;

import dev.dockslip.examples.freight.mock.ServiceName;
import org.jspecify.annotations.Nullable;

/**
 * An input of the application. {@link Operation} defines {@code operand} and {@code timeMs}.
 *
 * @param inputId unique within a run, and increasing in submission order
 * @param service the target of the operation's calls. A timer with a service calls it on firing
 */
public record Event(
    int inputId,
    int key,
    Operation operation,
    int operand,
    long timeMs,
    @Nullable ServiceName service) {
  /** The number of timer names that a key uses. */
  public static final int TIMER_COUNT = 3;

  private static final int REPLY_INTERVAL = 4;

  /** Returns an event whose operation takes neither a time nor a service. */
  public static Event of(int inputId, int key, Operation operation, int operand) {
    return new Event(inputId, key, operation, operand, 0, null);
  }

  public Event withKey(int newKey) {
    return new Event(inputId, newKey, operation, operand, timeMs, service);
  }

  /** Returns whether the handler replies to this event with the key's new {@link Ledger}. */
  public boolean expectsReply() {
    return inputId % REPLY_INTERVAL == 0 && operation != Operation.FAIL;
  }
}
