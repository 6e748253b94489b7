package dev.dockslip.benchmarks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.load.EmitReader;
import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.client.Outcome;
import dev.dockslip.kafka.KafkaCommand;
import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A broker and a connector process. An event counts as acknowledged once its emit has been read,
 * committed, from the output topic.
 */
public final class KafkaPipeline implements AutoCloseable {
  private static final String INPUT_TOPIC = "events";
  private static final String OUTPUT_TOPIC = "progress";
  private static final int PARTITION_COUNT = 4;
  private static final List<String> JVM_OPTIONS = List.of("-Xmx1g");
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Outcome PROCESSED = new Outcome(Outcome.Status.PROCESSED, null, null);

  private final Workload workload;
  private final LocalBroker broker;
  private final ChildProcess connectors;
  private final Map<Integer, CompletableFuture<Outcome>> outcomesBySequence =
      new ConcurrentHashMap<>();

  public KafkaPipeline(Path directory, List<String> addresses, Workload workload)
      throws IOException, InterruptedException {
    this.workload = workload;
    System.getProperties().putIfAbsent(KafkaCommand.LOG_LEVEL_PROPERTY, "warn");
    broker = new LocalBroker(directory, JVM_OPTIONS);
    broker.createTopic(INPUT_TOPIC, PARTITION_COUNT);
    broker.createTopic(OUTPUT_TOPIC, PARTITION_COUNT);
    Path file = directory.resolve("connectors.properties");
    SettingsFile.write(
        file,
        Map.of(
            "kafka.bootstrap.servers",
            broker.getAddress(),
            "source.bench.topic",
            INPUT_TOPIC,
            "source.bench.key-type",
            WorkloadApplication.SHIPMENTS.name(),
            "sink." + WorkloadApplication.SUBSCRIPTION + ".output",
            WorkloadApplication.PROGRESS.name(),
            "sink." + WorkloadApplication.SUBSCRIPTION + ".topic",
            OUTPUT_TOPIC));
    List<String> arguments =
        List.of("kafka", "--config", file.toString(), "--address", String.join(",", addresses));
    connectors =
        ChildProcess.start(
            JavaCommand.create(JVM_OPTIONS, List.of(), KafkaCommand.class.getName(), arguments),
            Map.of(),
            directory.resolve("connectors.log"));
  }

  public EventSubmitter createSubmitter() {
    return new TopicWriter();
  }

  public EmitReader createReader(Consumer<Progress> listener) {
    return new TopicReader(listener);
  }

  @Override
  public void close() {
    connectors.close();
    broker.close();
  }

  private final class TopicWriter implements EventSubmitter {
    private final KafkaProducer<byte[], byte[]> producer = broker.getClients().createProducer(null);

    @Override
    public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
      CompletableFuture<Outcome> outcome = new CompletableFuture<>();
      outcomesBySequence.put(sequence, outcome);
      var _ =
          producer.send(
              new ProducerRecord<>(INPUT_TOPIC, key.getBytes(UTF_8), event),
              (_, failure) -> {
                if (failure != null) {
                  outcome.complete(new Outcome(Outcome.Status.UNKNOWN, null, failure.toString()));
                }
              });
      return outcome;
    }

    @Override
    public void close() {
      producer.close(Duration.ZERO);
    }
  }

  private final class TopicReader implements EmitReader {
    private final CompletableFuture<Void> termination;
    private volatile boolean isClosed;

    TopicReader(Consumer<Progress> listener) {
      termination =
          CompletableFuture.runAsync(
              () -> readEmits(listener),
              Thread.ofPlatform().name("bench-consumer").daemon()::start);
    }

    private void readEmits(Consumer<Progress> listener) {
      try (KafkaConsumer<byte[], byte[]> consumer = broker.getClients().createConsumer()) {
        consumer.assign(LocalBroker.listPartitions(OUTPUT_TOPIC, PARTITION_COUNT));
        consumer.seekToBeginning(consumer.assignment());
        while (!isClosed) {
          connectors.checkAlive("the connector process");
          for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
            Progress emit = WorkloadApplication.PROGRESS.codec().decode(record.value());
            listener.accept(emit);
            // The listener reports a repeated or foreign emit, which has no outcome.
            CompletableFuture<Outcome> outcome =
                outcomesBySequence.remove(workload.parseSequence(emit.eventId()));
            if (outcome != null) {
              outcome.complete(PROCESSED);
            }
          }
        }
      }
    }

    @Override
    public Future<?> getTermination() {
      return termination;
    }

    @Override
    public void close() {
      isClosed = true;
      termination.handle((_, _) -> true).join();
    }
  }
}
