package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.createPing;
import static dev.dockslip.kafka.KafkaFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs the documented connector file under continuous input while processes are killed. The output
 * topic must hold one update for each committed event, in order.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(300)
class KafkaFaultTest {
  private static final String INPUT_TOPIC = "shipment-events";
  private static final String OUTPUT_TOPIC = "shipment-updates";
  private static final String KEY_PREFIX = "SHP-";
  private static final int PARTITION_COUNT = 3;
  private static final int KEY_COUNT = 20;

  private final KafkaFixture fixture;
  private final List<ChildProcess> connectors = new ArrayList<>();
  private final Map<String, Long> updateCounts = new HashMap<>();
  private final AtomicLong roundCount = new AtomicLong();
  private final AtomicBoolean isSending = new AtomicBoolean(true);
  private KafkaConsumer<byte[], byte[]> reader;

  KafkaFaultTest(KafkaFixture fixture) {
    this.fixture = fixture;
  }

  @AfterEach
  void stopProcesses() {
    isSending.set(false);
    connectors.forEach(ChildProcess::kill);
    reader.close();
  }

  @Test
  void copiesEachCommittedRecordOnce() throws Exception {
    fixture.broker.createTopic(INPUT_TOPIC, PARTITION_COUNT);
    fixture.broker.createTopic(OUTPUT_TOPIC, PARTITION_COUNT);
    reader = fixture.createReader(OUTPUT_TOPIC, PARTITION_COUNT);
    sendAbortedPings();
    CompletableFuture<Void> sending =
        CompletableFuture.runAsync(this::sendRounds, Thread.ofPlatform().daemon()::start);
    startConnector();
    checkUpdatesUpTo(roundCount.get() + 10);

    connectors.getLast().kill();
    startConnector();
    checkUpdatesUpTo(roundCount.get() + 10);

    LocalNode leader = fixture.cluster.getNode(fixture.client.getAdmin().findLeaderId(0).join());
    leader.kill();
    checkUpdatesUpTo(roundCount.get() + 10);
    leader.start();

    fixture.broker.restart();
    checkUpdatesAfterBrokerRestart(roundCount.get() + 10);

    ChildProcess superseded = connectors.getLast();
    superseded.pause();
    startConnector();
    checkUpdatesUpTo(roundCount.get() + 10);
    superseded.resume();
    waitUntil(() -> !superseded.isAlive());
    assertThatThrownBy(() -> superseded.checkAlive("connector"))
        .hasMessageContaining("status 1")
        .hasMessageFindingMatch("error: .*(superseded|FENCED)");

    connectors.getLast().stop();
    startConnector();
    isSending.set(false);
    sending.join();
    checkUpdatesUpTo(roundCount.get());
    assertThat(updateCounts)
        .hasSize(KEY_COUNT)
        .allSatisfy(
            (key, count) ->
                assertThat(count)
                    .isEqualTo(roundCount.get())
                    .isEqualTo(fixture.readEventCount(key)));
  }

  /** A killed broker can complete a transaction without markers, which must stop the sink. */
  private void checkUpdatesAfterBrokerRestart(long round) throws Exception {
    try {
      checkUpdatesUpTo(round);
    } catch (IllegalStateException exit) {
      assertThat(exit).hasMessageContaining("without its markers");
      followAbortProcedure();
      checkUpdatesUpTo(round);
    }
  }

  /** Takes the steps of the manual. */
  private void followAbortProcedure() throws Exception {
    for (TopicPartition partition : LocalBroker.listPartitions(OUTPUT_TOPIC, PARTITION_COUNT)) {
      fixture.abortOpenTransaction(partition);
    }
    fixture.abortOpenTransaction(new TopicPartition("dockslip-cursors", 0));
    startConnector();
  }

  private void startConnector() throws IOException {
    Path file =
        Files.writeString(
            fixture.directory.resolve("connectors.properties"),
            ConnectorConfigurationTest.readDocumentedFile()
                .replace("127.0.0.1:9092", fixture.broker.getAddress()));
    List<String> arguments =
        List.of(
            "kafka",
            "--config",
            file.toString(),
            "--address",
            String.join(",", fixture.cluster.getClientAddresses()),
            "--timeout",
            "60");
    connectors.add(
        ChildProcess.start(
            JavaCommand.create(
                KafkaFixture.JVM_OPTIONS, List.of(), KafkaCommand.class.getName(), arguments),
            Map.of(),
            fixture.directory.resolve("connector-" + connectors.size() + ".log")));
  }

  private void sendAbortedPings() {
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.broker.getClients().createProducer("aborting")) {
      producer.initTransactions();
      producer.beginTransaction();
      sendRound(producer, "aborted");
      producer.flush();
      producer.abortTransaction();
    }
  }

  /** Round N sends event N to every key. The idempotent producer retries through the outage. */
  private void sendRounds() {
    try (KafkaProducer<byte[], byte[]> producer =
        fixture.broker.getClients().createProducer(null)) {
      while (isSending.get()) {
        sendRound(producer, Long.toString(roundCount.incrementAndGet()));
        producer.flush();
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      }
    }
  }

  private static void sendRound(KafkaProducer<byte[], byte[]> producer, String eventId) {
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      var _ = producer.send(createPing(INPUT_TOPIC, KEY_PREFIX + keyIndex, eventId));
    }
  }

  /** A repeated or missing event shifts the handler's count; a repeated or missing emit, ours. */
  private void checkUpdatesUpTo(long round) {
    while (updateCounts.size() < KEY_COUNT || Collections.min(updateCounts.values()) < round) {
      connectors.getLast().checkAlive("connector");
      checkNextUpdates();
    }
  }

  private void checkNextUpdates() {
    for (ConsumerRecord<byte[], byte[]> record : reader.poll(Duration.ofMillis(100))) {
      String key = new String(record.key(), UTF_8);
      if (key.startsWith(KEY_PREFIX)) {
        long count = updateCounts.merge(key, 1L, Long::sum);
        ShipmentUpdate update = KafkaFixture.decodeUpdate(record);
        assertThat(update.eventCount()).as(key).isEqualTo(count);
        assertThat(update.sourceId()).as(key).isEqualTo(Long.toString(count));
      }
    }
  }
}
