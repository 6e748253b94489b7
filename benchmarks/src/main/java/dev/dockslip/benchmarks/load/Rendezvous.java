package dev.dockslip.benchmarks.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.GeneratorId;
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
import java.util.concurrent.TimeUnit;

/**
 * Synchronizes the generators of a run, and exchanges their results. They communicate through the
 * state of the cluster under test, so they need no connections or credentials of their own.
 */
public final class Rendezvous {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The histograms of a long run exceed the size limit of an event. */
  private static final int PART_BYTES = 256 << 10;

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** The occasion and the part under which any generator reports why it has stopped. */
  private static final String FAILURE = "failure";

  private static final int FAILURE_TIMEOUT_SECONDS = 10;

  record Verdict(int generatorIndex, long violationCount, List<String> descriptions) {}

  private final DockslipClient client;
  private final GeneratorId generator;

  public Rendezvous(DockslipClient client, GeneratorId generator) {
    this.client = client;
    this.generator = generator;
  }

  /**
   * Announces {@code value} under {@code name}, waits until every generator has announced its own,
   * and returns all values in the order of the generators.
   *
   * @throws IllegalStateException if a generator has not announced its value within the timeout
   */
  public <T> List<T> exchangeValues(String name, Class<T> type, T value)
      throws InterruptedException {
    if (generator.count() == 1) {
      return List.of(value);
    }
    Codec<T> codec = Codec.json(type);
    announceContent(name, codec.encode(value));
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<T> values = new ArrayList<>();
    for (int generatorIndex = 0; generatorIndex < generator.count(); generatorIndex++) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      for (int partIndex = 0; content.size() == partIndex * PART_BYTES; partIndex++) {
        content.writeBytes(awaitPart(name, generatorIndex, partIndex, deadlineNanos));
      }
      values.add(codec.decode(content.toByteArray()));
    }
    return values;
  }

  /** Throws {@link IllegalStateException} unless all generators pass the same {@code options}. */
  public void checkEqualOptions(String options) throws InterruptedException {
    List<String> all = exchangeValues("options", String.class, options);
    if (all.stream().distinct().count() > 1) {
      throw new IllegalStateException("the generators have different options: " + all);
    }
  }

  /** Adds the other generators' violations, so that none reports figures of a failed run. */
  public void mergeViolations(Violations violations) throws InterruptedException {
    var own = new Verdict(generator.index(), violations.getCount(), violations.getDescriptions());
    exchangeValues("verified", Verdict.class, own).stream()
        .filter(verdict -> verdict.generatorIndex() != generator.index())
        .forEach(verdict -> violations.addAll(verdict.violationCount(), verdict.descriptions()));
  }

  /** Makes the other generators fail with {@code cause}, if the cluster still takes input. */
  public void announceFailure(String cause) {
    if (generator.count() > 1) {
      String message = "generator %d has failed: %s".formatted(generator.index(), cause);
      var announcement = new WorkloadApplication.Announcement(FAILURE, message.getBytes(UTF_8));
      var _ =
          client
              .openProducerAsync(ProducerSettings.anonymous())
              .thenCompose(
                  producer ->
                      producer.submit(WorkloadApplication.RENDEZVOUS, FAILURE, announcement))
              .orTimeout(FAILURE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .handle((_, _) -> true)
              .join();
    }
  }

  /** Sends {@code content} in parts, of which only the last is shorter than {@link #PART_BYTES}. */
  private void announceContent(String name, byte[] content) {
    try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      for (int start = 0; start <= content.length; start += PART_BYTES) {
        var announcement =
            new WorkloadApplication.Announcement(
                formatPartName(generator.index(), start / PART_BYTES),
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
      Optional<byte[]> part = readPart(name, partName);
      if (part.isPresent()) {
        return part.get();
      }
      Optional<byte[]> failure = readPart(FAILURE, FAILURE);
      if (failure.isPresent()) {
        throw new IllegalStateException(new String(failure.get(), UTF_8));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IllegalStateException(
        "generator %d has not reached '%s' within %d s"
            .formatted(generatorIndex, name, TIMEOUT.toSeconds()));
  }

  private Optional<byte[]> readPart(String name, String partName) {
    return client
        .getStateReader()
        .readMapEntry(
            WorkloadApplication.RENDEZVOUS, name, WorkloadApplication.ANNOUNCEMENTS, partName)
        .join();
  }

  private static String formatPartName(int generatorIndex, int partIndex) {
    return generatorIndex + "/" + partIndex;
  }
}
