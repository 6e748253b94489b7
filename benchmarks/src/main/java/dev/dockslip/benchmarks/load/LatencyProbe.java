package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A client without a backlog, which sends events to all partitions at a low, fixed rate. */
public final class LatencyProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(2);
  private static final int KEY_COUNT = 10_000;

  private final DockslipClient client;
  private final Producer producer;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  /** Each event's latency from its scheduled time, in the order of those times. */
  private final List<CompletableFuture<Long>> latencyNanos = new ArrayList<>();

  private final long startNanos;

  /** Connects, and returns once a first event has been acknowledged. */
  public LatencyProbe(ClientConfiguration configuration) {
    client = DockslipClient.connect(configuration);
    producer = client.openProducer(ProducerSettings.anonymous());
    var _ = submitEvent(0).join();
    startNanos = System.nanoTime();
    var _ =
        executor.scheduleAtFixedRate(
            this::submitNextEvent, 0, INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Returns the p99 of the events that were due from {@code start} to {@code end} after the first
   * acknowledgement, if there are any. Requires that this probe is closed.
   */
  public OptionalLong computeP99Millis(Duration start, Duration end) {
    long[] sortedNanos =
        latencyNanos.stream()
            .limit(Math.max(0, end.dividedBy(INTERVAL)))
            .skip(start.dividedBy(INTERVAL))
            .mapToLong(CompletableFuture::join)
            .sorted()
            .toArray();
    return sortedNanos.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(
            TimeUnit.NANOSECONDS.toMillis(sortedNanos[(int) (sortedNanos.length * 0.99)]));
  }

  @Override
  public void close() {
    executor.close();
    producer.close();
    client.close();
  }

  private void submitNextEvent() {
    long dueNanos = startNanos + latencyNanos.size() * INTERVAL.toNanos();
    latencyNanos.add(submitEvent(latencyNanos.size()).thenApply(_ -> System.nanoTime() - dueNanos));
  }

  private CompletableFuture<Outcome> submitEvent(int index) {
    return producer
        .submit(FleetApplication.RULES_QUERY, "probe-" + index % KEY_COUNT, true)
        .thenApply(
            outcome -> {
              if (outcome.status() != Outcome.Status.PROCESSED) {
                throw new IllegalStateException("probe event " + index + " ended as " + outcome);
              }
              return outcome;
            });
  }
}
