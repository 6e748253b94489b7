package dev.dockslip.kafka;

import dev.dockslip.client.DockslipException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats requests to the Dockslip cluster through an outage. */
final class ClusterRequests {
  /** How long a connector waits for a cluster that is down or refuses input. */
  static final Duration OUTAGE_TIMEOUT = Duration.ofHours(12);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRequests.class);

  private ClusterRequests() {}

  /**
   * Starts {@code request} again after each of its timeouts, up to {@link #OUTAGE_TIMEOUT}.
   *
   * @throws CancellationException if it times out after {@code stopRequest} has completed
   */
  static <T> T retryRequest(
      String description, Future<?> stopRequest, Supplier<CompletableFuture<T>> request) {
    long deadlineNanos = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
    while (true) {
      try {
        return request.get().join();
      } catch (CompletionException exception) {
        if (!hasReason(exception, DockslipException.Reason.TIMEOUT)
            || System.nanoTime() - deadlineNanos > 0) {
          throw exception;
        }
        if (stopRequest.isDone()) {
          throw new CancellationException("stopped while trying to " + description);
        }
        LOGGER.warn("Failed to {}, and will retry: {}", description, exception.getMessage());
      }
    }
  }

  /** Returns whether {@code failure}, or the failure that it wraps, has {@code reason}. */
  static boolean hasReason(Throwable failure, DockslipException.Reason reason) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof DockslipException exception && exception.getReason() == reason;
  }
}
