package dev.dockslip.kafka;

import static dev.dockslip.examples.freight.FreightApplication.SHIPMENT_UPDATES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** How a sink starts, and how it takes over from another instance. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(240)
class KafkaSinkTest {
  private static final int KEY_COUNT = 30;

  private final KafkaFixture fixture;
  private final String name = "sink-" + UUID.randomUUID();
  private final SinkSettings settings =
      new SinkSettings(name, SHIPMENT_UPDATES.name(), name, name + "-cursors");
  private final List<String> writtenKeys = new ArrayList<>();

  KafkaSinkTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(name, 1);
  }

  @Test
  void subscriptionExistsBeforeSourceOfSameFileSubmits() throws Exception {
    String inputTopic = name + "-input";
    fixture.broker.createTopic(inputTopic, 1);
    KafkaFixture.sendPings(fixture.broker, inputTopic, 0, 1);
    createCursorTopic();
    Path file =
        Files.writeString(
            fixture.directory.resolve(name + ".properties"),
            """
            kafka.bootstrap.servers = %1$s
            source.input.topic = %2$s-input
            source.input.key-type = shipment
            sink.%2$s.output = shipment-updates
            sink.%2$s.topic = %2$s
            sink.%2$s.cursor-topic = %2$s-cursors
            """
                .formatted(fixture.broker.getAddress(), name));
    String addresses = String.join(",", fixture.cluster.getClientAddresses());
    List<String> arguments =
        List.of("kafka", "--config", file.toString(), "--address", addresses, "--timeout", "60");
    // An open transaction keeps the sink from reading its cursor.
    try (var blocker = fixture.broker.getClients().createProducer(name)) {
      blocker.initTransactions();
      blocker.beginTransaction();
      blocker.send(createForeignCursor()).get();
      ChildProcess connector =
          ChildProcess.start(
              JavaCommand.create(
                  KafkaFixture.JVM_OPTIONS, List.of(), KafkaCommand.class.getName(), arguments),
              Map.of(),
              fixture.directory.resolve(name + ".log"));
      try {
        KafkaFixture.waitUntil(
            () -> {
              connector.checkAlive("connector");
              return fixture.readEventCount(inputTopic) == 1;
            });

        for (Placement.Partition partition : fixture.client.getPlacement().partitions()) {
          assertThat(
                  fixture
                      .client
                      .getAdmin()
                      .getPartitionStatus(partition.id())
                      .join()
                      .subscriptions())
              .as("subscriptions of partition " + partition.id())
              .extracting(Response.SubscriptionLag::subscription)
              .contains(name);
        }
      } finally {
        connector.kill();
        blocker.abortTransaction();
      }
    }
  }

  @Test
  void successorTakesAllPartitionsFromInstanceThatCannotReachKafka() throws Exception {
    var isCutOff = new AtomicBoolean();
    var reconnection = new CompletableFuture<Void>();
    try (var reader = fixture.createReader(name, 1);
        var first = startSink(createBlockingClients(isCutOff, reconnection))) {
      try {
        expectEmits(first, reader, "before the takeover", 1);
        isCutOff.set(true);
        try (var second = startSink(fixture.broker.getClients())) {
          expectEmits(second, reader, "after the takeover", 2);

          reconnection.complete(null);
          first.expectFailure("superseded", () -> false);
          expectEmits(second, reader, "after the reconnection", 3);
        }
      } finally {
        reconnection.complete(null);
      }
    }
  }

  @Test
  void resumesAfterTransactionThatOutlastsItsMembership() throws Exception {
    var isCutOff = new AtomicBoolean();
    var reconnection = new CompletableFuture<Void>();
    try (var reader = fixture.createReader(name, 1);
        var sink = startSink(createBlockingClients(isCutOff, reconnection))) {
      expectEmits(sink, reader, "before the outage", 1);
      isCutOff.set(true);
      var _ = reconnection.completeOnTimeout(null, 7, TimeUnit.SECONDS);

      expectEmits(sink, reader, "of the outage", 2);
      expectEmits(sink, reader, "after the outage", 3);
    }
  }

  @Test
  void restartReadsOnlyEndOfCursorTopic() throws Exception {
    createCursorTopic();
    claimSink(fixture.broker.getClients());
    sendForeignCursors(50_000);
    claimSink(fixture.broker.getClients());
    sendForeignCursors(3_000);
    var readCount = new AtomicInteger();

    claimSink(createCountingClients(readCount));

    assertThat(readCount.get()).as("records read").isBetween(3_000, 25_000);
  }

  private KafkaClients createBlockingClients(
      AtomicBoolean isCutOff, CompletableFuture<Void> reconnection) {
    String address = fixture.broker.getAddress();
    return new KafkaClients(Map.of("bootstrap.servers", address)) {
      @Override
      public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
        if (transactionalId == null) {
          return super.createProducer(null);
        }
        return new KafkaProducer<>(
            Map.of("bootstrap.servers", address, "transactional.id", transactionalId),
            new ByteArraySerializer(),
            new ByteArraySerializer()) {
          @Override
          public void beginTransaction() {
            if (isCutOff.get()) {
              reconnection.join();
            }
            super.beginTransaction();
          }
        };
      }
    };
  }

  private KafkaClients createCountingClients(AtomicInteger readCount) {
    String address = fixture.broker.getAddress();
    return new KafkaClients(Map.of("bootstrap.servers", address)) {
      @Override
      KafkaConsumer<byte[], byte[]> createConsumer(String bootstrapServers) {
        return new KafkaConsumer<>(
            Map.of("bootstrap.servers", address, "isolation.level", "read_committed"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer()) {
          @Override
          public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            ConsumerRecords<byte[], byte[]> records = super.poll(timeout);
            readCount.addAndGet(records.count());
            return records;
          }
        };
      }
    };
  }

  private void claimSink(KafkaClients clients) throws InterruptedException {
    UUID clusterId = fixture.client.getPlacement().clusterId();
    try (var writer =
        new TransactionWriter(settings, clusterId, clients, new CompletableFuture<>())) {
      writer.claimSink();
    }
  }

  private void createCursorTopic() throws Exception {
    fixture.broker.createTopic(settings.cursorTopic(), 1);
    fixture.configureTopic(settings.cursorTopic(), Map.of("cleanup.policy", "compact"));
  }

  private ProducerRecord<byte[], byte[]> createForeignCursor() {
    return new ProducerRecord<>(settings.cursorTopic(), "other".getBytes(UTF_8), new byte[1]);
  }

  private void sendForeignCursors(int count) {
    try (var producer = fixture.broker.getClients().createProducer(null)) {
      for (int index = 0; index < count; index++) {
        var _ = producer.send(createForeignCursor());
      }
    }
  }

  private RunningConnector startSink(KafkaClients clients) {
    return new RunningConnector(stop -> new KafkaSink(settings, fixture.client, clients, stop));
  }

  /** Pings every key, and expects {@code roundCount} records for each in the topic. */
  private void expectEmits(
      RunningConnector sink, KafkaConsumer<byte[], byte[]> reader, String phase, int roundCount)
      throws InterruptedException {
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> name + index).toList();
    if (roundCount == 1) {
      // Keeps the emits until the sink has subscribed.
      for (Placement.Partition partition : fixture.client.getPlacement().partitions()) {
        fixture
            .client
            .getManualConsumer(SHIPMENT_UPDATES, name)
            .claimPartition(partition.id())
            .join();
      }
    }
    try (Producer producer = fixture.client.openProducer(ProducerSettings.anonymous())) {
      for (String key : keys) {
        byte[] ping = KafkaFixture.createPing(name, key, "ping").value();
        var _ = producer.submit(Submission.ofBytes("shipment", key, ping));
      }
    }
    sink.expectWhileRunning(
        "all emits " + phase,
        () -> {
          reader
              .poll(Duration.ofMillis(50))
              .forEach(record -> writtenKeys.add(new String(record.key(), UTF_8)));
          writtenKeys.retainAll(keys);
          return writtenKeys.size() >= KEY_COUNT * roundCount;
        });
    assertThat(keys).allMatch(key -> Collections.frequency(writtenKeys, key) == roundCount);
  }
}
