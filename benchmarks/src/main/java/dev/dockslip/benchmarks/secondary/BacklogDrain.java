package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.client.DockslipClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long the partitions' backlog lasts after the final event is due. No acknowledgement
 * waits for an asynchronous call, so only this shows whether the calls keep up.
 */
record BacklogDrain(DockslipClient client) implements SecondaryLoad {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  @Override
  public Map<String, Number> measureLoad(Rate rate, Duration warmUp, Duration duration)
      throws InterruptedException {
    Thread.sleep(warmUp.plus(duration));
    long startNanos = System.nanoTime();
    long backlogBytes;
    do {
      Thread.sleep(POLL_INTERVAL);
      backlogBytes =
          client.getPlacement().partitions().stream()
              .map(partition -> client.getAdmin().getPartitionStatus(partition.id()))
              .toList()
              .stream()
              .mapToLong(status -> status.join().backlogBytes())
              .sum();
      if (System.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "a backlog of %d bytes remains after %d s"
                .formatted(backlogBytes, DRAIN_TIMEOUT.toSeconds()));
      }
    } while (backlogBytes > 0);
    return Map.of(
        "backlog_drain_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}
