package dev.dockslip.api;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The code of one key type. Each run of a method is an <em>invocation</em>, and all that it does
 * through its {@link Context} commits as one record, exactly once or not at all.
 *
 * <p>The invocations of a key run one at a time, in input order. Different keys run concurrently on
 * the same handler object, so it keeps no mutable fields.
 *
 * <p>A method may run more than once for one input: after each {@link Context#call}, after a
 * failure, and after a failover. It must therefore act only through its context, and make the same
 * calls with the same requests each time. Take time, random numbers and ids from the context.
 */
@FunctionalInterface
public interface KeyedHandler<E> {
  /**
   * Handles an event from a producer or from {@link Context#send}. An event that cannot be decoded
   * goes to {@link Output#DEAD_LETTERS} instead.
   */
  void onEvent(Context context, E event);

  /** Handles a timer. The default fails, so that an unhandled timer is not lost. */
  default void onTimer(Context context, FiredTimer timer) {
    throw new UnsupportedOperationException(
        getClass().getName() + " set timer '" + timer.name() + "' but does not override onTimer");
  }

  /**
   * Handles the result of {@link Context#callAsync}, or of a {@code call} whose {@code maxWait} has
   * passed. The default sends a refusal to {@link Output#DEAD_LETTERS}, and ignores the response of
   * {@code callAsync}. Any other result pauses the key, whose state does not record it.
   */
  default void onCallResult(Context context, CallResult result) {
    result.throwIfRefused();
    if (result.isLate()) {
      throw new UnsupportedOperationException(
          "call '%s' succeeded after its maxWait, but %s does not override onCallResult"
              .formatted(result.name(), getClass().getName()));
    }
  }

  /** Returns what happens when a method of this handler throws. It is read once, at the start. */
  default FailurePolicy getFailurePolicy() {
    return FailurePolicy.DEFAULT;
  }

  /**
   * Returns the attributes by which this type's keys can be searched. It is read once, at the
   * start.
   */
  default List<Attribute<?>> getAttributes() {
    return List.of();
  }

  /**
   * Returns the time without an invocation after which a key is deleted, as by {@link
   * Context#deleteKey}, unless it has a timer, an open call or a waiting input. It is at least a
   * second, and is read once, at the start. By default, keys never expire.
   */
  default Optional<Duration> getIdleTimeout() {
    return Optional.empty();
  }
}
