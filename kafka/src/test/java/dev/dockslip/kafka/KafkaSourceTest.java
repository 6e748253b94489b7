package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.createPing;
import static dev.dockslip.kafka.KafkaFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.dockslip.client.DockslipClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Each test has a topic and a key with the test's name. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(120)
class KafkaSourceTest {
  private final KafkaFixture fixture;
  private String name;
  private SourceSettings settings;
  private KafkaClients clients;

  /** A source on a thread of this JVM. */
  private final class RunningSource implements AutoCloseable {
    private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Void> termination;

    RunningSource(DockslipClient client, boolean skipsDeletedRecords) {
      termination =
          KafkaCommand.startConnector(
              "source",
              () -> new KafkaSource(settings, skipsDeletedRecords, client, clients, stopRequest));
    }

    RunningSource() {
      this(fixture.client, false);
    }

    void expectEventCount(long expectedCount) throws InterruptedException {
      waitUntil(() -> termination.isDone() || fixture.readEventCount(name) >= expectedCount);
      termination.getNow(null);
      assertThat(fixture.readEventCount(name)).isEqualTo(expectedCount);
    }

    void expectFailure(String... messageParts) {
      assertThatThrownBy(termination::get).hasMessageContainingAll(messageParts);
    }

    @Override
    public void close() {
      stopRequest.complete(null);
      termination.exceptionally(_ -> null).join();
    }
  }

  KafkaSourceTest(KafkaFixture fixture) {
    this.fixture = fixture;
    clients = fixture.broker.getClients();
  }

  @BeforeEach
  void createTopic(TestInfo test) throws InterruptedException {
    name = test.getTestMethod().orElseThrow().getName();
    settings = new SourceSettings("test", name, "shipment", SourceSettings.Start.EARLIEST, null);
    fixture.broker.createTopic(name, 1);
  }

  @Test
  void stopsWhenTopicIsRecreated() throws Exception {
    sendPings(2);
    try (RunningSource source = new RunningSource()) {
      source.expectEventCount(2);

      fixture.admin.deleteTopics(List.of(name)).all().get();
      fixture.broker.createTopic(name, 1);
      sendPings(5);

      assertThatThrownBy(source.termination::get)
          .hasMessageFindingMatch("was recreated|does not exist");
    }
    new RunningSource().expectFailure("topic " + name + " was recreated");
    assertThat(fixture.readEventCount(name)).isEqualTo(2);
  }

  @Test
  void stopsWhenRetentionPassesUnreadRecordsOnly() throws Exception {
    sendPings(3);
    deleteRecordsBefore(1);
    try (RunningSource source = new RunningSource()) {
      source.expectEventCount(2);
    }
    // Offset 3 is the marker of the first transaction.
    deleteRecordsBefore(4);
    sendPings(1);
    try (RunningSource source = new RunningSource()) {
      source.expectEventCount(3);
    }
    sendPings(3);
    deleteRecordsBefore(8);

    new RunningSource().expectFailure("offsets 6 to 7 of " + name + "-0 were deleted");
    try (RunningSource source = new RunningSource(fixture.client, true)) {
      source.expectEventCount(4);
    }
  }

  @Test
  void stopsAtInvalidRecordUntilDeadLetterTopicIsSet() throws Exception {
    byte[] key = name.getBytes(UTF_8);
    sendPings(1);
    sendRecords(
        List.of(
            new ProducerRecord<>(name, null, "no key".getBytes(UTF_8)),
            new ProducerRecord<>(name, new byte[] {(byte) 0xff}, key),
            new ProducerRecord<>(name, new byte[513], key),
            new ProducerRecord<>(name, key, null),
            new ProducerRecord<>(name, key, new byte[(1 << 20) + 1]),
            new ProducerRecord<>(name, key, "not JSON".getBytes(UTF_8)),
            createPing(name, name, "last")));

    new RunningSource()
        .expectFailure(name + "-0@2", "key is null", "source.test.dead-letter-topic");
    // The source waits only until an event is durable, which can precede its run.
    waitUntil(() -> fixture.readEventCount(name) > 0);
    assertThat(fixture.readEventCount(name)).isEqualTo(1);

    settings =
        new SourceSettings("test", name, "shipment", SourceSettings.Start.EARLIEST, "invalid");
    new RunningSource().expectFailure("topic invalid does not exist");
    fixture.broker.createTopic("invalid", 1);
    List<String> errors = new ArrayList<>();
    try (RunningSource source = new RunningSource();
        KafkaConsumer<byte[], byte[]> reader = fixture.createReader("invalid", 1)) {
      source.expectEventCount(2);
      while (errors.size() < 5) {
        reader
            .poll(Duration.ofMillis(100))
            .forEach(
                record ->
                    errors.add(
                        new String(record.headers().lastHeader("dockslip-error").value(), UTF_8)));
      }
    }
    assertThat(errors)
        .containsExactly(
            "key is null",
            "key is not UTF-8",
            "key has 513 bytes; the limit is 512",
            "value is null (a tombstone)",
            "event has 1048577 bytes; the limit is 1048576");
    assertThat(fixture.client.getAdmin().listDeadLetters(10).join())
        .anyMatch(letter -> letter.key().equals(name));
  }

  @Test
  void splitsRecordThatExceedsLimitOfDeadLetterTopic() throws Exception {
    byte[] largeBytes = new byte[1_200_000];
    new SplittableRandom(1).nextBytes(largeBytes);
    String deadLetterTopic = name + "-invalid";
    fixture.broker.createTopic(deadLetterTopic, 1);
    fixture.configureTopic(name, Map.of("max.message.bytes", "8000000"));
    var record = new ProducerRecord<>(name, largeBytes, largeBytes);
    record.headers().add("photo", largeBytes).add("flag", null);
    sendRecords(List.of(record, createPing(name, name, "last")));
    settings =
        new SourceSettings(
            "test", name, "shipment", SourceSettings.Start.EARLIEST, deadLetterTopic);

    List<ConsumerRecord<byte[], byte[]>> fragments = new ArrayList<>();
    try (RunningSource source = new RunningSource();
        KafkaConsumer<byte[], byte[]> reader = fixture.createReader(deadLetterTopic, 1)) {
      source.expectEventCount(1);
      while (fragments.size() < 7) {
        reader.poll(Duration.ofMillis(100)).forEach(fragments::add);
      }
    }

    byte[] firstHalf = Arrays.copyOfRange(largeBytes, 0, 600_000);
    byte[] secondHalf = Arrays.copyOfRange(largeBytes, 600_000, 1_200_000);
    assertThat(fragments)
        .extracting(
            fragment ->
                new String(fragment.headers().lastHeader("dockslip-fragment").value(), UTF_8),
            ConsumerRecord::value)
        .containsExactly(
            tuple("0/1200000 key", firstHalf),
            tuple("600000/1200000 key", secondHalf),
            tuple("0/1200000 header photo", firstHalf),
            tuple("600000/1200000 header photo", secondHalf),
            tuple("0/0 header flag", null),
            tuple("0/1200000 value", firstHalf),
            tuple("600000/1200000 value", secondHalf));
  }

  @Test
  void connectsToAddressFromConfigProvider(@TempDir Path directory) throws Exception {
    Path secretsFile =
        Files.writeString(
            directory.resolve("secrets"), "count=5\naddress=" + fixture.broker.getAddress());
    String text =
        ConnectorConfigurationTest.FILE_PROVIDER_SETTINGS
            + """
            kafka.config.providers.file.param.allowed.paths = %1$s
            kafka.bootstrap.servers = ${file:%1$s:address}
            kafka.max.poll.records = ${file:%1$s:count}
            source.test.topic = %2$s
            source.test.key-type = shipment
            """
                .formatted(secretsFile, name);
    clients =
        ConnectorConfiguration.load(Files.writeString(directory.resolve("connectors"), text))
            .clients();
    sendPings(1);

    try (RunningSource source = new RunningSource()) {
      source.expectEventCount(1);
    }
  }

  @Test
  void startsAtEndAndReadsAddedPartitionFromItsStart() throws Exception {
    sendPings(3);
    settings = new SourceSettings("test", name, "shipment", SourceSettings.Start.LATEST, null);
    new RunningSource().close();
    sendPings(1);
    try (RunningSource source = new RunningSource()) {
      source.expectEventCount(1);

      fixture.admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all().get();
      ProducerRecord<byte[], byte[]> ping = createPing(name, name, "added");
      sendRecords(List.of(new ProducerRecord<>(name, 1, ping.key(), ping.value())));

      source.expectEventCount(2);
    }
  }

  @Test
  void refusesUnknownKeyType() {
    settings = new SourceSettings("test", name, "parcel", SourceSettings.Start.EARLIEST, null);

    new RunningSource().expectFailure("unknown key type 'parcel'");
  }

  private void deleteRecordsBefore(long offset) throws Exception {
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  private void sendPings(int count) throws InterruptedException {
    sendRecords(Collections.nCopies(count, createPing(name, name, "ping")));
  }

  /** Returns once the transaction's marker is in the log, which can be after the commit returns. */
  private void sendRecords(List<ProducerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    try (KafkaProducer<byte[], byte[]> producer = fixture.broker.getClients().createProducer(name);
        KafkaConsumer<byte[], byte[]> consumer = fixture.broker.getClients().createConsumer()) {
      producer.initTransactions();
      producer.beginTransaction();
      var last = KafkaRequests.awaitResult(records.stream().map(producer::send).toList().getLast());
      producer.commitTransaction();
      TopicPartition partition = new TopicPartition(name, last.partition());
      waitUntil(() -> consumer.endOffsets(List.of(partition)).get(partition) > last.offset() + 1);
    }
  }
}
