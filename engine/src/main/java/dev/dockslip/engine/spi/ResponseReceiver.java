package dev.dockslip.engine.spi;

import dev.dockslip.protocol.message.Crash;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Receives the result of one attempt, and tells its transport when to wait. Thread-safe. */
public interface ResponseReceiver extends Consumer<AttemptResult> {
  /**
   * Promises, within {@link ServiceTransport#send}, that {@link #tryStartSending} precedes the
   * request. An attempt that times out before then is known to have had no effect.
   */
  default void markQueued() {}

  /** Returns false if the queued attempt has timed out, and its request must not be sent. */
  default boolean tryStartSending() {
    return true;
  }

  /**
   * Reserves memory for a response of the maximum size, once per attempt. The attempt does not time
   * out while the future is incomplete, and its timeout restarts after such a wait. The future is
   * cancelled if the attempt is abandoned.
   */
  default CompletableFuture<?> reserveMemory() {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Reserves {@code byteCount} in all for an incomplete response, if memory is plentiful. After a
   * result of false, the response needs {@link #reserveMemory}.
   */
  default boolean tryReservePartially(int byteCount) {
    return false;
  }

  /** Lowers the reservation, before or after its request, to the response's announced size. */
  default void limitReservation(int byteCount) {}

  /** See {@link Crash.Run#isTrial}. */
  default boolean isTrial() {
    return false;
  }

  /** Returns whether there is memory for a response that has no reservation. */
  default boolean hasMemory() {
    return true;
  }

  /** Returns whether an attempt that is delayed before its start needs {@link #renewRatePermit}. */
  default boolean hasRateLimit() {
    return false;
  }

  /** Completes when the rate limit lets the attempt start, and never if the attempt ends first. */
  default CompletableFuture<?> renewRatePermit() {
    return CompletableFuture.completedFuture(true);
  }

  /** Returns a lower bound on the time in epoch milliseconds, from a majority of the clocks. */
  default OptionalLong findTimeMillis() {
    return OptionalLong.empty();
  }
}
