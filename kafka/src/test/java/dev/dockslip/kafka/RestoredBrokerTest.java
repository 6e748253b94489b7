package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;

import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A source has applied 4 records. The broker is restored, with its metadata, from a backup that has
 * the first 2, and receives 4 new ones in a leader epoch that it has used before. The record at the
 * source's last offset is the same in both logs, even in its timestamp.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class RestoredBrokerTest {
  private final String topic = "restored-" + UUID.randomUUID();
  private final long timestampMillis = System.currentTimeMillis();
  private final KafkaFixture fixture;
  private final Path directory;
  private final LocalBroker broker;

  RestoredBrokerTest(KafkaFixture fixture) throws IOException, InterruptedException {
    this.fixture = fixture;
    directory = fixture.directory.resolve(topic);
    broker = new LocalBroker(directory, KafkaFixture.JVM_OPTIONS);
  }

  @BeforeEach
  @Timeout(300)
  void backUpBroker() throws IOException, InterruptedException {
    broker.createTopic(topic, 1);
    sendPings(broker, topic, 0, 2);
    broker.close();
    copyDirectory(directory.resolve("logs"), directory.resolve("backup"));
    broker.restart();
    sendPing("lost");
    sendPing("repeated");
  }

  @AfterEach
  void stopBroker() {
    broker.close();
  }

  @Test
  void stopsAtRecordsThatRepeatTheOffsetsAndLeaderEpochOfLostOnes() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(topic) == 4);
    }
    restoreBroker();

    for (int attempt = 0; attempt < 2; attempt++) {
      try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
        source.expectFailure("Kafka has lost records", () -> fixture.readEventCount(topic) > 4);
      }
    }

    var settings =
        new SourceSettings(topic, topic, "shipment", SourceSettings.Start.EARLIEST, null);
    try (var source =
        new RunningConnector(
            stop ->
                new KafkaSource(
                    settings, false, true, fixture.client, broker.getClients(), stop))) {
      source.expectWhileRunning("6 events", () -> fixture.readEventCount(topic) == 6);
    }
  }

  @Test
  void stopsIfKafkaHasDeletedTheRecordsThatReplacedLostOnes() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(topic) == 4);
    }
    restoreBroker();
    try (var admin = broker.getClients().createAdmin()) {
      var deletion = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(4));
      admin.deleteRecords(deletion).all().get();
    }

    try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
      source.expectFailure("--skip-deleted-records", () -> fixture.readEventCount(topic) > 4);
    }
  }

  @Test
  void stopsIfItHasStartedAtTheEndAndReadNothing() throws Exception {
    var settings = new SourceSettings(topic, topic, "shipment", SourceSettings.Start.LATEST, null);
    Function<CompletableFuture<Void>, Connector> factory =
        stop -> new KafkaSource(settings, false, fixture.client, broker.getClients(), stop);
    try (var source = new RunningConnector(factory);
        var admin = broker.getClients().createAdmin()) {
      String groupId = "dockslip/" + fixture.client.getPlacement().clusterId() + "/" + topic;
      source.expectWhileRunning(
          "a committed offset",
          () ->
              !admin
                  .listConsumerGroupOffsets(groupId)
                  .partitionsToOffsetAndMetadata()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join()
                  .isEmpty());
    }
    restoreBroker();

    try (var source = new RunningConnector(factory)) {
      source.expectFailure("Kafka has lost records", () -> fixture.readEventCount(topic) > 0);
    }
  }

  @Test
  void sourceThatRunsThroughTheRestoreStops() throws Exception {
    var pollLock = new ReentrantLock(/* fair= */ true);
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", broker.getAddress())) {
          @Override
          public KafkaConsumer<byte[], byte[]> createConsumer() {
            return new KafkaConsumer<>(
                Map.of("bootstrap.servers", broker.getAddress(), "auto.offset.reset", "none"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer()) {
              @Override
              public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
                pollLock.lock();
                try {
                  return super.poll(timeout);
                } finally {
                  pollLock.unlock();
                }
              }
            };
          }
        };
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(topic) == 4);
      // The source does not see the restored log before it has passed the source's offset.
      pollLock.lock();
      try {
        restoreBroker();
      } finally {
        pollLock.unlock();
      }

      source.expectFailure("Kafka has lost records", () -> fixture.readEventCount(topic) > 4);
    }
  }

  @Test
  @ExpectedFailure(bugs = "EDGE-F4", message = "the connector has continued")
  void stopsIfItsConsumerGroupIsNewerThanTheRestoredTopic() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(topic) == 4);
    }
    String groupId = "dockslip/" + fixture.client.getPlacement().clusterId() + "/" + topic;
    Map<TopicPartition, OffsetAndMetadata> offsets;
    try (var admin = broker.getClients().createAdmin()) {
      offsets = admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get();
    }
    restoreBroker();
    try (var admin = broker.getClients().createAdmin()) {
      admin.alterConsumerGroupOffsets(groupId, offsets).all().get();
    }

    try (var source = RunningConnector.startSource(topic, fixture.client, broker.getClients())) {
      source.expectFailure("Kafka has lost records", () -> fixture.readEventCount(topic) > 4);
    }
  }

  private void restoreBroker() throws IOException, InterruptedException {
    broker.close();
    Files.move(directory.resolve("logs"), directory.resolve("lost"));
    Files.move(directory.resolve("backup"), directory.resolve("logs"));
    broker.restart();
    sendPing("new");
    sendPing("repeated");
    sendPings(broker, topic, 0, 2);
  }

  private void sendPing(String eventId) throws InterruptedException {
    ProducerRecord<byte[], byte[]> ping = KafkaFixture.createPing(topic, topic, eventId);
    try (var producer = broker.getClients().createProducer(null)) {
      KafkaRequests.awaitResult(
          producer.send(new ProducerRecord<>(topic, 0, timestampMillis, ping.key(), ping.value())));
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
