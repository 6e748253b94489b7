package dev.dockslip.api;

import java.time.Instant;

/**
 * A timer that is due. The invocation that receives it also removes it. Its lateness is {@code
 * Duration.between(timer.dueTime(), context.now())}.
 *
 * @param payload empty if the timer was set without one
 * @param inputWatermark the time up to which the key's inputs are complete: every input that a
 *     known producer submitted earlier has run. It is at most {@code dueTime}, and a replay sees
 *     the same value
 */
public record FiredTimer(String name, Instant dueTime, byte[] payload, Instant inputWatermark) {
  /** Creates a firing whose inputs are complete. */
  public FiredTimer(String name, Instant dueTime, byte[] payload) {
    this(name, dueTime, payload, dueTime);
  }

  /**
   * Returns whether the inputs are complete up to the due time. If not, an input that would have
   * cancelled this timer may still arrive, and a handler can set the timer again instead of acting.
   */
  public boolean hasCompleteInputs() {
    return !inputWatermark.isBefore(dueTime);
  }

  /** Decodes the payload that was passed to {@link Timers#set}. */
  public <T> T decodePayload(Codec<T> codec) {
    return codec.decode(payload);
  }
}
