package dev.dockslip.benchmarks.load;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Synchronizes the generators of a run, and exchanges their results. They communicate through the
 * state of the cluster under test, so they need no connections or credentials of their own.
 */
public final class Rendezvous {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The histograms of a long run exceed the size limit of an event. */
  private static final int PART_BYTES = 256 << 10;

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
    for (int generatorIndex = 0; generatorIndex < shard.count(); generatorIndex++) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      for (int partIndex = 0; content.size() == partIndex * PART_BYTES; partIndex++) {
        content.writeBytes(awaitPart(name, generatorIndex, partIndex, deadlineNanos));
      }
      values.add(codec.decode(content.toByteArray()));
    }
    return values;
  }

  /** Sends {@code content} in parts, of which only the last is shorter than {@link #PART_BYTES}. */
  private void announceContent(String name, byte[] content) {
    try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      for (int start = 0; start <= content.length; start += PART_BYTES) {
        var announcement =
            new WorkloadApplication.Announcement(
                formatPartName(shard.index(), start / PART_BYTES),
                Arrays.copyOfRange(content, start, Math.min(content.length, start + PART_BYTES)));
        Outcome outcome =
            producer.submit(WorkloadApplication.RENDEZVOUS, name, announcement).join();
        if (outcome.status() != Outcome.Status.PROCESSED) {
          throw new IllegalStateException("the announcement of '" + name + "' ended as " + outcome);
        }
      }
    }
  }

  private byte[] awaitPart(String name, int generatorIndex, int partIndex, long deadlineNanos)
      throws InterruptedException {
    String partName = formatPartName(generatorIndex, partIndex);
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<byte[]> part =
          client
              .getStateReader()
              .readMapEntry(
                  WorkloadApplication.RENDEZVOUS, name, WorkloadApplication.ANNOUNCEMENTS, partName)
              .join();
      if (part.isPresent()) {
        return part.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IllegalStateException(
        "generator %d has not reached '%s' within %d s"
            .formatted(generatorIndex, name, TIMEOUT.toSeconds()));
  }

  private static String formatPartName(int generatorIndex, int partIndex) {
    return generatorIndex + "/" + partIndex;
  }
}
