package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A source has applied 4 records. The broker is restored, with its metadata, from a backup that has
 * the first 2, and receives 4 new ones in a leader epoch that it has used before.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class RestoredBrokerTest {
  private static final String TOPIC = "restored-broker";

  private final KafkaFixture fixture;
  private final Path directory;
  private final LocalBroker broker;

  RestoredBrokerTest(KafkaFixture fixture) throws IOException, InterruptedException {
    this.fixture = fixture;
    directory = fixture.directory.resolve(TOPIC);
    broker = new LocalBroker(directory, KafkaFixture.JVM_OPTIONS);
  }

  @BeforeEach
  @Timeout(300)
  void restoreBroker() throws IOException, InterruptedException {
    Path logs = directory.resolve("logs");
    Path backup = directory.resolve("backup");
    broker.createTopic(TOPIC, 1);
    sendPings(broker, TOPIC, 0, 2);
    broker.close();
    copyDirectory(logs, backup);
    broker.restart();
    sendPings(broker, TOPIC, 0, 2);
    try (var source = RunningConnector.startSource(TOPIC, fixture.client, broker.getClients())) {
      source.expectWhileRunning("4 events", () -> fixture.readEventCount(TOPIC) == 4);
    }
    int readEpoch = readLeaderEpoch(3);
    broker.close();
    Files.move(logs, directory.resolve("lost"));
    Files.move(backup, logs);
    broker.restart();
    sendPings(broker, TOPIC, 0, 4);
    // A broker that misses its heartbeats starts a further epoch, which reveals the truncation.
    assumeTrue(readLeaderEpoch(3) == readEpoch, "the restored broker has another leader epoch");
  }

  @AfterEach
  void stopBroker() {
    broker.close();
  }

  @Test
  @ExpectedFailure(bugs = "EDGE-F4", message = "the connector has continued")
  void stopsAtRecordsThatRepeatTheOffsetsAndLeaderEpochOfLostOnes() throws InterruptedException {
    try (var source = RunningConnector.startSource(TOPIC, fixture.client, broker.getClients())) {
      source.expectFailure("Kafka has lost records", () -> fixture.readEventCount(TOPIC) > 4);
    }
  }

  private int readLeaderEpoch(long offset) {
    var partition = new TopicPartition(TOPIC, 0);
    try (var consumer = broker.getClients().createConsumer()) {
      consumer.assign(LocalBroker.listPartitions(TOPIC, 1));
      consumer.seek(partition, offset);
      ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
      while (records.isEmpty()) {
        records = consumer.poll(Duration.ofMillis(100));
      }
      return records.records(partition).getFirst().leaderEpoch().orElseThrow();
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
