package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The producers of this node's recent batches. A batch that follows the previous one exactly joins
 * its producer, even while that batch is unanswered, and saves the two commits that open one. This
 * is only a cache: a batch on another node fences the instance here. Used on the HTTP loop only.
 */
final class OpenProducers {
  private static final int MAX_COUNT = 256;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;

  /** The least recently used first. */
  private final LinkedHashMap<String, Instance> instancesByName =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private boolean isExpiryScheduled;

  OpenProducers(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns the instance with these settings whose latest batch ends at {@code position}, if any.
   */
  @Nullable Instance findInstance(ProducerSettings settings, long position) {
    Instance instance = instancesByName.get(settings.name());
    return instance != null
            && instance.settings.equals(settings)
            && instance.lastPosition == position
        ? instance
        : null;
  }

  /** Opens an instance, which fences the earlier ones of its name. */
  Instance openInstance(DockslipClient client, ProducerSettings settings) {
    Instance replaced = instancesByName.get(settings.name());
    if (replaced != null) {
      replaced.close();
    }
    Instance instance = new Instance(settings, client.openProducerAsync(settings));
    instancesByName.put(requireNonNull(settings.name()), instance);
    closeExcessInstances();
    return instance;
  }

  private void closeExcessInstances() {
    while (!instancesByName.isEmpty()) {
      Instance oldest = instancesByName.firstEntry().getValue();
      if (instancesByName.size() <= MAX_COUNT
          && loop.getNanoTime() - oldest.lastUseNanos < IDLE_TIMEOUT_NANOS) {
        scheduleExpiry();
        return;
      }
      oldest.close();
    }
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled) {
      isExpiryScheduled = true;
      loop.schedule(
          IDLE_TIMEOUT_NANOS,
          () -> {
            isExpiryScheduled = false;
            closeExcessInstances();
          });
    }
  }

  /** One epoch of a producer. */
  final class Instance {
    private final ProducerSettings settings;
    private final CompletableFuture<Producer> opening;

    /** Completes once every batch so far has been handed to the producer. */
    private CompletableFuture<Producer> readiness;

    private long lastPosition;
    private long lastUseNanos = loop.getNanoTime();

    private Instance(ProducerSettings settings, CompletableFuture<Producer> opening) {
      this.settings = settings;
      this.opening = opening;
      readiness = opening;
    }

    /**
     * Runs {@code check} and then {@code submission}, after those of the earlier batches, unless
     * one of them has failed.
     */
    <T> CompletableFuture<T> submitInOrder(
        long batchLastPosition,
        Function<Producer, CompletableFuture<Void>> check,
        Function<Producer, CompletableFuture<T>> submission) {
      lastPosition = batchLastPosition;
      lastUseNanos = loop.getNanoTime();
      CompletableFuture<Producer> previous = readiness;
      CompletableFuture<Producer> next = new CompletableFuture<>();
      readiness = next;
      return previous
          .thenCompose(producer -> check.apply(producer).thenApply(_ -> producer))
          .thenCompose(
              producer -> {
                CompletableFuture<T> response = submission.apply(producer);
                next.complete(producer);
                return response;
              })
          .whenComplete(
              (_, _) -> {
                if (!next.isDone()) {
                  next.completeExceptionally(
                      new Problem(
                          ProblemType.UNAVAILABLE,
                          "the previous batch of producer '" + settings.name() + "' was refused"));
                }
              });
    }

    /** Keeps later batches from joining. Those that have joined still finish. */
    void close() {
      if (instancesByName.remove(settings.name(), this)) {
        var _ =
            readiness.whenComplete(
                (_, _) -> {
                  var _ = opening.thenCompose(Producer::closeAsync);
                });
      }
    }
  }
}
