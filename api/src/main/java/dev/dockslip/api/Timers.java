package dev.dockslip.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * The named timers of the current key. A timer that is not cancelled or replaced fires exactly
 * once, and never before its due time on a majority of the replicas' clocks.
 *
 * <p>A key's timers fire in order of due time. An input that was submitted before a timer's due
 * time runs before that timer, and may cancel it; one that was submitted later runs after it. If an
 * earlier input may still be missing, as when its producer is disconnected, {@link
 * FiredTimer#hasCompleteInputs} says so.
 */
public interface Timers {
  /** Sets timer {@code name} to fire after {@code delay}, replacing any timer of that name. */
  default void set(String name, Duration delay) {
    set(name, computeDueTimeOf(name, delay));
  }

  /** Sets timer {@code name} to fire at {@code dueTime}, replacing any timer of that name. */
  void set(String name, Instant dueTime);

  /** Like {@link #set(String, Duration)}, with a payload for {@link FiredTimer#decodePayload}. */
  default <T> void set(String name, Duration delay, Codec<T> codec, T payload) {
    set(name, computeDueTimeOf(name, delay), codec, payload);
  }

  /** Like {@link #set(String, Instant)}, with a payload for {@link FiredTimer#decodePayload}. */
  <T> void set(String name, Instant dueTime, Codec<T> codec, T payload);

  /** Removes timer {@code name}, if it is set. */
  void cancel(String name);

  /** Returns the due time of timer {@code name}, in whole milliseconds, if it is set. */
  Optional<Instant> getDueTime(String name);

  /**
   * Returns the time at which {@code delay} has certainly passed since {@link Context#now}: their
   * sum, plus the uncertainty between the replicas' clocks.
   */
  Instant computeDueTime(Duration delay);

  private Instant computeDueTimeOf(String name, Duration delay) {
    try {
      return computeDueTime(delay);
    } catch (IllegalArgumentException cause) {
      throw new IllegalArgumentException("timer '" + name + "': " + cause.getMessage(), cause);
    }
  }
}
