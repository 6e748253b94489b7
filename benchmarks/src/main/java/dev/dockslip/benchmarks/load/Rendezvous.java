package dev.dockslip.benchmarks.load;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Synchronizes the generators of a run, and exchanges their results. They communicate through the
 * state of the cluster under test, so they need no connections or credentials of their own.
 */
public final class Rendezvous {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final DockslipClient client;
  private final Shard shard;

  public Rendezvous(DockslipClient client, Shard shard) {
    this.client = client;
    this.shard = shard;
  }

  /**
   * Announces {@code value} under {@code name}, waits until every generator has announced its own,
   * and returns all values in the order of the generators.
   *
   * @throws IllegalStateException if a generator has not announced its value within the timeout
   */
  public <T> List<T> exchangeValues(String name, Class<T> type, T value)
      throws InterruptedException {
    if (shard.count() == 1) {
      return List.of(value);
    }
    Codec<T> codec = Codec.json(type);
    announceContent(name, codec.encode(value));
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<T> values = new ArrayList<>();
    while (values.size() < shard.count()) {
      Optional<byte[]> content = readContent(name, values.size());
      if (content.isPresent()) {
        values.add(codec.decode(content.get()));
      } else if (System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(POLL_INTERVAL);
      } else {
        throw new IllegalStateException(
            "generator %d has not reached '%s' within %d s"
                .formatted(values.size(), name, TIMEOUT.toSeconds()));
      }
    }
    return values;
  }

  private void announceContent(String name, byte[] content) {
    try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      var announcement = new WorkloadApplication.Announcement(shard.index(), content);
      Outcome outcome = producer.submit(WorkloadApplication.RENDEZVOUS, name, announcement).join();
      if (outcome.status() != Outcome.Status.PROCESSED) {
        throw new IllegalStateException("the announcement of '" + name + "' ended as " + outcome);
      }
    }
  }

  private Optional<byte[]> readContent(String name, int generatorIndex) {
    return client
        .getStateReader()
        .readMapEntry(
            WorkloadApplication.RENDEZVOUS,
            name,
            WorkloadApplication.ANNOUNCEMENTS,
            Integer.toString(generatorIndex))
        .join();
  }
}
