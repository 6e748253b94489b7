package dev.dockslip.api;

import java.time.Instant;

/**
 * A timer that is due. The invocation that receives it also removes it. Its lateness is {@code
 * Duration.between(timer.dueTime(), context.now())}.
 *
 * @param payload empty if the timer was set without one
 */
public record FiredTimer(String name, Instant dueTime, byte[] payload) {
  /** Decodes the payload that was passed to {@link Timers#set}. */
  public <T> T decodePayload(Codec<T> codec) {
    return codec.decode(payload);
  }
}
