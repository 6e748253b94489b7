package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import dev.dockslip.kafka.local.LocalBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * A broker that is cut off from Kafka's controller keeps answering reads as a leader, from an old
 * log. A second broker, which has received only a prefix of the writes, stands in for it.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class StaleBrokerTest {
  private static final long HISTORY_ID = 7;
  private static LocalBroker staleBroker;

  private final KafkaFixture fixture;
  private final UUID clusterId = UUID.randomUUID();
  private final String topic = "stale-" + clusterId;

  /** How many of the next consumers read from the stale broker. */
  private final AtomicInteger staleConsumerCount = new AtomicInteger();

  StaleBrokerTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
    staleBroker.createTopic(topic, 1);
  }

  @BeforeAll
  static void startStaleBroker(@TempDir Path directory) throws IOException, InterruptedException {
    staleBroker = new LocalBroker(directory, KafkaFixture.JVM_OPTIONS);
  }

  @AfterAll
  static void stopStaleBroker() {
    staleBroker.close();
  }

  @Test
  void startingSinkReadsLatestCursor() throws InterruptedException {
    writeBatches(staleBroker.getClients(), 1);
    writeBatches(fixture.broker.getClients(), 5);
    // One for the check of the cursor's topic, and one for the read of the latest cursor.
    staleConsumerCount.set(2);

    try (TransactionWriter writer = createWriter(createClients(staleBroker))) {
      assertThat(writer.claimSink()).isEqualTo(Map.of(0, new Position(5, HISTORY_ID)));
    }
  }

  @Test
  void sinkReadsCursorFromLeaderWhileBootstrapServerStaysStale() throws InterruptedException {
    writeBatches(staleBroker.getClients(), 1);
    writeBatches(fixture.broker.getClients(), 5);
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaConsumer<byte[], byte[]> createConsumer() {
            return staleBroker.getClients().createConsumer();
          }
        };

    try (TransactionWriter writer = createWriter(clients)) {
      assertThat(writer.claimSink()).isEqualTo(Map.of(0, new Position(5, HISTORY_ID)));
    }
  }

  @Test
  void runningSinkKeepsLatestCursorAfterFailedTransaction() throws Exception {
    // Both brokers have the same log, until the second instance has claimed the sink.
    writeBatches(fixture.broker.getClients(), 1);
    writeBatches(staleBroker.getClients(), 1);
    try (TransactionWriter writer = createWriter(createClients(staleBroker))) {
      writer.claimSink();
      writeBatches(staleBroker.getClients(), 0);
      for (int sequence = 2; sequence <= 9; sequence++) {
        writer.writeBatches(List.of(createBatch(sequence)));
      }
      fixture.admin.fenceProducers(List.of("dockslip/" + clusterId + "/output/name")).all().get();
      staleConsumerCount.set(2);

      assertThat(writer.writeBatches(List.of())).isEqualTo(Map.of(0, new Position(9, HISTORY_ID)));
    }
  }

  @Test
  void sourceContinuesAfterDeposedLeaderReportsShorterLog() throws Exception {
    sendPings(staleBroker, topic, 0, 1);
    sendPings(fixture.broker, topic, 0, 1);
    // Starts a new leader epoch.
    fixture.broker.restart();
    sendPings(fixture.broker, topic, 0, 2);
    KafkaClients clients = createClients(fixture.broker);
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      source.expectWhileRunning("3 events", () -> fixture.readEventCount(topic) == 3);
    }
    sendPings(fixture.broker, topic, 0, 1);
    staleConsumerCount.set(1);

    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(topic) == 4);
    }
  }

  @Test
  void sourceStopsAtRecreatedTopicThatStaleBrokerHides() throws Exception {
    sendPings(staleBroker, topic, 0, 2);
    try (var source =
        RunningConnector.startSource(topic, fixture.client, staleBroker.getClients())) {
      source.expectWhileRunning("2 events", () -> fixture.readEventCount(topic) == 2);
    }
    sendPings(fixture.broker, topic, 0, 5);

    try (var source =
        RunningConnector.startSource(topic, fixture.client, createClients(staleBroker))) {
      source.expectFailure("was recreated", () -> fixture.readEventCount(topic) > 2);
    }
  }

  private KafkaClients createClients(LocalBroker adminBroker) {
    return new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
      @Override
      public AdminClient createAdmin() {
        return adminBroker.getClients().createAdmin();
      }

      @Override
      KafkaConsumer<byte[], byte[]> createConsumer(String bootstrapServers) {
        return staleConsumerCount.getAndDecrement() > 0
            ? staleBroker.getClients().createConsumer()
            : super.createConsumer(bootstrapServers);
      }
    };
  }

  private void writeBatches(KafkaClients clients, int batchCount) throws InterruptedException {
    try (TransactionWriter writer = createWriter(clients)) {
      writer.claimSink();
      for (int sequence = 1; sequence <= batchCount; sequence++) {
        writer.writeBatches(List.of(createBatch(sequence)));
      }
    }
  }

  private TransactionWriter createWriter(KafkaClients clients) {
    return new TransactionWriter(
        new SinkSettings("name", "output", topic, topic + "-cursors"),
        clusterId,
        clients,
        new CompletableFuture<>());
  }

  private static EmitBatch<byte[]> createBatch(long sequence) {
    return new EmitBatch<>(
        0,
        new Cursor(1, sequence - 1, HISTORY_ID),
        HISTORY_ID,
        List.of(new Emitted<>(0, sequence, "type", "key", sequence, "v".getBytes(UTF_8), null)));
  }
}
