package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.server.cluster.LocalNode;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A source whose topic gets another partition, or whose dead letters would not be kept. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class SourceRecoveryTest {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final KafkaFixture fixture;
  private final KafkaClients clients;
  private final String topic = "source-" + UUID.randomUUID();
  private final String producerPrefix = "kafka/" + topic + "/" + topic + "/";

  SourceRecoveryTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    clients = fixture.broker.getClients();
    fixture.broker.createTopic(topic, 1);
    sendPings(fixture.broker, topic, 0, 1);
  }

  @Test
  void supersededSourceDoesNotFenceSuccessorOnAddedPartition() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 1);
      openProducer("0");
      Producer successor = openProducer("1");

      addPartitionWithPing();

      source.expectFailure("FENCED", () -> fixture.readEventCount(topic) > 1);
      assertThatCode(() -> successor.advancePosition(1).join()).doesNotThrowAnyException();
    }
  }

  @Test
  void supersededFirstRunDoesNotStoreEndOfTopic() throws Exception {
    addPartitionWithPing();
    // Like a paused process, it may have opened partition 1's producer after its successor's claim.
    try (var source = startAtEnd(() -> openProducer("0"))) {
      source.expectFailure("FENCED", () -> false);
    }

    assertThat(openProducer("0").getHighestPosition()).as("stored offset").isZero();
    assertThat(openProducer("1").getHighestPosition()).as("stored offset").isZero();
  }

  @Test
  void firstRunReopensPartitionThatPredecessorHasOpenedLate() throws Exception {
    addPartitionWithPing();
    CompletableFuture<Void> termination;
    try (var source = startAtEnd(() -> openProducer("1"))) {
      termination = source.getTermination();
    }

    termination.join();
    assertThat(openProducer("0").getResumePosition()).isEqualTo(1);
    assertThat(openProducer("1").getResumePosition()).isEqualTo(1);
  }

  @Test
  void sourceReopensPartitionThatPredecessorHasOpenedLate() throws Exception {
    addPartitionWithPing();
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 2);

      openProducer("1");
      sendPings(fixture.broker, topic, 1, 1);
      sendPings(fixture.broker, topic, 0, 1);

      expectEventCount(source, 4);
    }
  }

  @Test
  void stopsIfARecordAfterItsTokenDiffersFromTheSubmittedOne() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 1);
    }
    try (Producer killedInstance = openProducer("0")) {
      byte[] lost = KafkaFixture.createPing(topic, topic, "lost").value();
      var _ = killedInstance.submit(Submission.ofBytes("shipment", topic, lost).withPosition(2));
    }
    sendPings(fixture.broker, topic, 0, 1);

    for (int attempt = 0; attempt < 2; attempt++) {
      try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
        source.expectFailure("offset 1 of .* no longer holds", () -> false);
      }
    }

    sendPings(fixture.broker, topic, 0, 1);
    var settings =
        new SourceSettings(topic, topic, "shipment", SourceSettings.Start.EARLIEST, null);
    try (var source =
        new RunningConnector(
            stop -> new KafkaSource(settings, false, true, fixture.client, clients, stop))) {
      expectEventCount(source, 3);
    }
  }

  @Test
  void continuesInAnIntactLogAfterKafkaHasExpiredItsConsumerGroup() throws Exception {
    sendPings(fixture.broker, topic, 0, 2);
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 3);
    }
    String groupId = "dockslip/" + fixture.client.getPlacement().clusterId() + "/" + topic;
    fixture.admin.deleteConsumerGroups(List.of(groupId)).all().get();
    sendPings(fixture.broker, topic, 0, 1);

    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 4);
    }
    assertThat(
            fixture
                .admin
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(topic, 0))
                .offset())
        .isEqualTo(4);
  }

  @Test
  void continuesAfterAComparisonThatOutlastsTheIdleTimeout() throws Exception {
    int recordCount = 40;
    sendPings(fixture.broker, topic, 0, recordCount - 1);
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, recordCount);
    }
    String groupId = "dockslip/" + fixture.client.getPlacement().clusterId() + "/" + topic;
    fixture.admin.deleteConsumerGroups(List.of(groupId)).all().get();
    sendPings(fixture.broker, topic, 0, 1);

    // Each poll returns one batch after 100 ms, so the comparison takes 4 s.
    var slowClients =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", fixture.broker.getAddress(),
                "connections.max.idle.ms", "3000",
                "fetch.min.bytes", "1000000",
                "fetch.max.wait.ms", "100",
                "max.partition.fetch.bytes", "1"));
    try (var source = RunningConnector.startSource(topic, fixture.client, slowClients)) {
      expectEventCount(source, recordCount + 1);
    }
  }

  @Test
  void readsACompactedTopicOnlyIfAllowed() throws Exception {
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      expectEventCount(source, 1);
      fixture.configureTopic(topic, Map.of("cleanup.policy", "delete,compact"));
      source.expectFailure("allow-compaction", () -> false);
    }
    sendPings(fixture.broker, topic, 0, 1);
    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      source.expectFailure("allow-compaction", () -> fixture.readEventCount(topic) > 1);
    }

    var settings =
        new SourceSettings(
            topic,
            topic,
            "shipment",
            SourceSettings.Start.EARLIEST,
            null,
            /* allowsCompaction= */ true);
    try (var source =
        new RunningConnector(
            stop -> new KafkaSource(settings, false, fixture.client, clients, stop))) {
      expectEventCount(source, 2);
    }
  }

  @Test
  void waitsForClusterToOpenAddedPartition() throws Exception {
    ClientSettings settings = ClientSettings.DEFAULTS.withRequestTimeout(REQUEST_TIMEOUT);
    try (var client = DockslipClient.connect(fixture.cluster.getClientAddresses(), settings);
        var source = RunningConnector.startSource(topic, client, clients)) {
      expectEventCount(source, 1);

      List<LocalNode> nodes = fixture.cluster.getNodes();
      nodes.forEach(LocalNode::pause);
      try {
        addPartitionWithPing();
        Thread.sleep(REQUEST_TIMEOUT.multipliedBy(2));
      } finally {
        nodes.forEach(LocalNode::resume);
      }
      fixture.client.getAdmin().waitUntilServing(Duration.ofSeconds(90)).join();

      expectEventCount(source, 2);
    }
  }

  @Test
  void stopsInsteadOfCopyingRecordToCompactedTopic() throws Exception {
    String deadLetterTopic = topic + "-invalid";
    fixture.broker.createTopic(deadLetterTopic, 1);
    try (var source = new RunningConnector(stop -> createSource(deadLetterTopic, stop));
        var producer = clients.createProducer(null)) {
      expectEventCount(source, 1);

      fixture.configureTopic(deadLetterTopic, Map.of("cleanup.policy", "compact,delete"));
      producer.send(new ProducerRecord<>(topic, new byte[] {'k'}, null)).get();
      sendPings(fixture.broker, topic, 0, 1);

      source.expectFailure("cleanup.policy=compact", () -> fixture.readEventCount(topic) > 1);
    }
    fixture.configureTopic(deadLetterTopic, Map.of("cleanup.policy", "delete"));
    try (var source = new RunningConnector(stop -> createSource(deadLetterTopic, stop))) {
      expectEventCount(source, 2);
    }
  }

  private KafkaSource createSource(String deadLetterTopic, CompletableFuture<Void> stopRequest) {
    var settings =
        new SourceSettings(
            topic, topic, "shipment", SourceSettings.Start.EARLIEST, deadLetterTopic);
    return new KafkaSource(settings, false, fixture.client, clients, stopRequest);
  }

  /** Runs {@code afterOpening} once, when the source has opened the producers of its partitions. */
  private RunningConnector startAtEnd(Runnable afterOpening) {
    Map<String, String> properties = Map.of("bootstrap.servers", fixture.broker.getAddress());
    var hasRun = new AtomicBoolean();
    var interceptingClients =
        new KafkaClients(properties) {
          @Override
          public KafkaConsumer<byte[], byte[]> createConsumer() {
            var deserializer = new ByteArrayDeserializer();
            return new KafkaConsumer<>(Map.copyOf(properties), deserializer, deserializer) {
              @Override
              public void assign(Collection<TopicPartition> partitions) {
                if (!hasRun.getAndSet(true)) {
                  afterOpening.run();
                }
                super.assign(partitions);
              }
            };
          }
        };
    var settings = new SourceSettings(topic, topic, "shipment", SourceSettings.Start.LATEST, null);
    return new RunningConnector(
        stop -> new KafkaSource(settings, false, fixture.client, interceptingClients, stop));
  }

  private Producer openProducer(String suffix) {
    return fixture.client.openProducer(ProducerSettings.named(producerPrefix + suffix));
  }

  private void addPartitionWithPing() throws Exception {
    fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    sendPings(fixture.broker, topic, 1, 1);
  }

  private void expectEventCount(RunningConnector source, long count) throws InterruptedException {
    source.expectWhileRunning(count + " events", () -> fixture.readEventCount(topic) == count);
  }
}
