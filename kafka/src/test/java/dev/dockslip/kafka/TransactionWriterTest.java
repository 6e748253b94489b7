package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.examples.freight.FreightApplication;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListPartitionReassignmentsOptions;
import org.apache.kafka.clients.admin.ListPartitionReassignmentsResult;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(120)
class TransactionWriterTest {
  private static final long HISTORY_ID = Long.MAX_VALUE;

  private final KafkaFixture fixture;
  private final UUID clusterId = UUID.randomUUID();
  private final String topic = "sink-" + clusterId;

  TransactionWriterTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
  }

  @Test
  void fencesSupersededInstanceAndResumesAfterItsLastCommit() throws InterruptedException {
    try (TransactionWriter first = createWriter("cursors");
        TransactionWriter second = createWriter("cursors")) {
      assertThat(first.claimSink()).isEmpty();
      first.writeBatches(List.of(createBatch(1, "one")));

      assertThat(second.claimSink())
          .isEqualTo(Map.of(0, new SinkCheckpoint.Position(1, HISTORY_ID)));

      assertThatThrownBy(() -> first.writeBatches(List.of(createBatch(2, "stale"))))
          .hasMessageContaining("superseded");
      second.writeBatches(List.of(createBatch(2, "two")));
    }
    assertThat(fixture.readValuesUntil(topic, "two")).containsExactly("one", "two");
  }

  /** A restarting broker can complete a transaction without markers. A truncation imitates that. */
  @Test
  void doesNotCommitRecordsOfAnAbortedTransactionWithoutMarker() throws Exception {
    String transactionalId = "dockslip/" + clusterId + "/output/name";
    Path segment = fixture.directory.resolve("broker/logs/%s-0/%020d.log".formatted(topic, 0));
    long sizeWithoutMarker;
    try (var producer = fixture.broker.getClients().createProducer(transactionalId)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, "one".getBytes(UTF_8))).get();
      sizeWithoutMarker = Files.size(segment);
      producer.abortTransaction();
    }
    while (fixture
            .admin
            .describeTransactions(List.of(transactionalId))
            .description(transactionalId)
            .get()
            .state()
        != TransactionState.COMPLETE_ABORT) {
      Thread.sleep(10);
    }
    fixture.broker.close();
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(sizeWithoutMarker);
    }
    fixture.broker.restart();

    try (TransactionWriter writer = createWriter(topic + "-cursors")) {
      assertThatThrownBy(writer::claimSink)
          .hasMessageContainingAll("without its markers", topic + "-0=0");
    }
    assertThat(fixture.abortOpenTransaction(new TopicPartition(topic, 0))).isTrue();
    try (TransactionWriter writer = createWriter(topic + "-cursors")) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one"), createBatch(2, "two")));
    }

    assertThat(fixture.readValuesUntil(topic, "two"))
        .as("committed values")
        .containsExactly("one", "two");
  }

  @Test
  void doesNotReportACommitWhoseMarkersAreMissing() throws InterruptedException {
    var skipsCommit = new AtomicBoolean();
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
            if (transactionalId == null) {
              return super.createProducer(null);
            }
            return new KafkaProducer<>(
                Map.of(
                    "bootstrap.servers",
                    fixture.broker.getAddress(),
                    "transactional.id",
                    transactionalId),
                new ByteArraySerializer(),
                new ByteArraySerializer()) {
              // The partitions get no marker, and the next initialization aborts the records.
              @Override
              public void commitTransaction() {
                if (skipsCommit.getAndSet(false)) {
                  flush();
                } else {
                  super.commitTransaction();
                }
              }
            };
          }
        };
    try (TransactionWriter writer = createWriter(topic + "-cursors", clients)) {
      writer.claimSink();
      skipsCommit.set(true);
      writer.writeBatches(List.of(createBatch(1, "one")));
    }

    try (TransactionWriter successor = createWriter(topic + "-cursors")) {
      assertThat(successor.claimSink())
          .containsEntry(0, new SinkCheckpoint.Position(1, HISTORY_ID));
    }
    assertThat(fixture.readValuesUntil(topic, "one")).containsExactly("one");
  }

  @Test
  void keysStayInTheirPartitionsUntilTheCountIsSet() throws Exception {
    String cursorTopic = topic + "-cursors";
    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one")));
      fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(8))).all().get();
      KafkaFixture.waitUntil(() -> countPartitions() == 8);
      writer.writeBatches(List.of(createBatch(2, "two")));
    }
    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(3, "three")));
    }
    try (TransactionWriter writer = createWriter(cursorTopic, 9)) {
      assertThatThrownBy(writer::claimSink).hasMessageContaining("over 9 partitions");
    }
    try (TransactionWriter writer = createWriter(cursorTopic, 8)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(4, "four")));
    }

    List<String> locations = new ArrayList<>();
    try (var producer = fixture.broker.getClients().createProducer(null);
        var reader = fixture.createReader(topic, 8)) {
      while (locations.size() < 4) {
        reader
            .poll(Duration.ofMillis(100))
            .forEach(
                record -> locations.add(new String(record.value(), UTF_8) + record.partition()));
      }
      int defaultPartition =
          producer
              .send(new ProducerRecord<>(topic, "key".getBytes(UTF_8), new byte[0]))
              .get()
              .partition();
      assertThat(defaultPartition).isPositive();
      assertThat(locations)
          .containsExactlyInAnyOrder("one0", "two0", "three0", "four" + defaultPartition);
    }
  }

  private int countPartitions() {
    try (var consumer = fixture.broker.getClients().createConsumer()) {
      return consumer.partitionsFor(topic).size();
    }
  }

  /** As the sink of a drill, whose cluster has the same id. */
  @Test
  void sinkOfAnotherTopicNeitherFencesNorMovesTheCursor() throws Exception {
    String cursorTopic = topic + "-cursors";
    String otherTopic = topic + "-drill";
    fixture.broker.createTopic(otherTopic, 1);
    try (TransactionWriter production = createWriter(cursorTopic);
        TransactionWriter drill = createWriter(otherTopic, cursorTopic)) {
      production.claimSink();
      production.writeBatches(List.of(createBatch(1, "one")));

      assertThatThrownBy(drill::claimSink).hasMessageContaining("belongs to topic " + topic + ",");

      production.writeBatches(List.of(createBatch(2, "two")));
    }
    assertThat(fixture.readValuesUntil(topic, "two")).containsExactly("one", "two");

    deleteCursor(cursorTopic);
    try (TransactionWriter moved = createWriter(otherTopic, cursorTopic)) {
      assertThat(moved.claimSink()).isEmpty();
    }
  }

  @Test
  void keepsItsPartitionCountIfItsCursorIsDeleted() throws Exception {
    String cursorTopic = topic + "-cursors";
    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one")));
    }
    int partitionCount = 5;
    assertThat(BuiltInPartitioner.partitionForKey("key".getBytes(UTF_8), partitionCount))
        .isPositive();
    fixture
        .admin
        .createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
        .all()
        .get();
    KafkaFixture.waitUntil(() -> countPartitions() == partitionCount);
    deleteCursor(cursorTopic);

    try (TransactionWriter writer = createWriter(cursorTopic);
        var reader = fixture.createReader(topic, partitionCount)) {
      assertThat(writer.claimSink()).isEmpty();
      writer.writeBatches(List.of(createBatch(2, "two")));

      List<Integer> partitions = new ArrayList<>();
      while (partitions.size() < 2) {
        reader.poll(Duration.ofMillis(100)).forEach(record -> partitions.add(record.partition()));
      }
      assertThat(partitions).containsExactly(0, 0);
    }
  }

  @Test
  void resetPositionsOutlastRestartsAndApplyOnce() throws Exception {
    String cursorTopic = topic + "-cursors";
    var positions = new TreeMap<>(Map.of(0, new SinkCheckpoint.Position(1, HISTORY_ID)));
    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one"), createBatch(2, "lost")));
      writer.writeResetPositions(positions);
    }
    assertThat(claimSink(cursorTopic)).containsEntry(0, new SinkCheckpoint.Position(2, HISTORY_ID));

    deleteCursor(cursorTopic);
    assertThat(claimSink(cursorTopic)).isEqualTo(positions);

    deleteCursor(cursorTopic);
    assertThat(claimSink(cursorTopic)).isEmpty();
  }

  private Map<Integer, SinkCheckpoint.Position> claimSink(String cursorTopic)
      throws InterruptedException {
    try (TransactionWriter writer = createWriter(cursorTopic)) {
      return writer.claimSink();
    }
  }

  private void deleteCursor(String cursorTopic) throws InterruptedException {
    fixture.deleteCursor(cursorTopic, "dockslip/" + clusterId + "/output/name");
  }

  @Test
  void resumesFromACheckpointOfVersion1() throws Exception {
    String cursorTopic = topic + "-cursors";
    fixture.broker.createTopic(cursorTopic, 1);
    fixture.configureTopic(cursorTopic, Map.of("cleanup.policy", "compact"));
    try (var producer = fixture.broker.getClients().createProducer(null);
        TransactionWriter writer = createWriter(cursorTopic)) {
      String checkpoint =
          "{\"version\":1,\"epoch\":3,\"positions\":{\"0\":{\"sequence\":5,\"historyId\":7}}}";
      byte[] key = ("dockslip/" + clusterId + "/output/name").getBytes(UTF_8);
      producer.send(new ProducerRecord<>(cursorTopic, key, checkpoint.getBytes(UTF_8))).get();

      assertThat(writer.claimSink()).isEqualTo(Map.of(0, new SinkCheckpoint.Position(5, 7)));
    }
  }

  @Test
  void createsCursorTopicOnABrokerThatLacksTheDurabilitySettings() throws Exception {
    var constructor = DescribeConfigsResult.class.getDeclaredConstructor(Map.class);
    constructor.setAccessible(true);
    var config =
        KafkaFuture.completedFuture(
            new Config(List.of(new ConfigEntry("cleanup.policy", "compact"))));
    String cursorTopic = topic + "-cursors";
    var result =
        constructor.newInstance(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic), config,
                new ConfigResource(ConfigResource.Type.TOPIC, cursorTopic), config));
    try (var admin =
        new ForwardingAdmin(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public DescribeConfigsResult describeConfigs(
              Collection<ConfigResource> resources, DescribeConfigsOptions options) {
            return result;
          }
        }) {
      new CursorTopicSetup(cursorTopic, KafkaRequests.describeTopic(admin, topic), admin)
          .prepareTopic();
    }

    assertThat(Long.parseLong(fixture.readTopicSettings(cursorTopic).get("segment.bytes")))
        .isGreaterThanOrEqualTo(50 << 20);
  }

  @Test
  void fencedInstanceStopsBeforeItsSuccessorHasCommitted() throws InterruptedException {
    String cursorTopic = topic + "-cursors";
    try (TransactionWriter first = createWriter(cursorTopic)) {
      first.claimSink();
      var slowClients =
          new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
            @Override
            public KafkaConsumer<byte[], byte[]> createConsumer() {
              return fixture.broker.getClients().createConsumer();
            }

            // Runs between the successor's initialization and its first commit.
            @Override
            KafkaConsumer<byte[], byte[]> createConsumer(String bootstrapServers) {
              assertThatThrownBy(() -> first.writeBatches(List.of(createBatch(1, "stale"))))
                  .hasMessageContaining("superseded");
              return super.createConsumer(bootstrapServers);
            }
          };

      try (TransactionWriter second = createWriter(cursorTopic, slowClients)) {
        assertThat(second.claimSink()).isEmpty();
        second.writeBatches(List.of(createBatch(1, "one")));
      }
    }
    assertThat(fixture.readValuesUntil(topic, "one")).containsExactly("one");
  }

  @Test
  void instanceThatWasPausedDuringItsStartYieldsToABusySuccessor() throws InterruptedException {
    String cursorTopic = topic + "-cursors";
    try (TransactionWriter second = createWriter(cursorTopic)) {
      var pausingClients =
          new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
            private boolean hasPaused;

            // Runs between the first instance's announcement and its initialization.
            @Override
            public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
              if (transactionalId != null && !hasPaused) {
                hasPaused = true;
                assertThatCode(second::claimSink).doesNotThrowAnyException();
                appendCursorRecords(cursorTopic, 10_000);
              }
              return super.createProducer(transactionalId);
            }
          };
      try (TransactionWriter first = createWriter(cursorTopic, pausingClients)) {
        assertThatThrownBy(first::claimSink).hasMessageContaining("superseded");
      }
      second.writeBatches(List.of(createBatch(1, "one")));
    }
    assertThat(fixture.readValuesUntil(topic, "one")).containsExactly("one");
  }

  private void appendCursorRecords(String cursorTopic, int count) {
    try (var producer = fixture.broker.getClients().createProducer(null)) {
      for (int index = 0; index < count; index++) {
        var _ = producer.send(new ProducerRecord<>(cursorTopic, 0, new byte[1], new byte[1]));
      }
    }
  }

  @Test
  void doesNotCountReplicasThatReassignmentRemoves() throws Exception {
    var move = new PartitionReassignment(List.of(1, 2, 3), List.of(1), List.of(2, 3));
    var constructor =
        ListPartitionReassignmentsResult.class.getDeclaredConstructor(KafkaFuture.class);
    constructor.setAccessible(true);
    var result =
        constructor.newInstance(
            KafkaFuture.completedFuture(Map.of(new TopicPartition(topic, 0), move)));
    var admin =
        new ForwardingAdmin(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public ListPartitionReassignmentsResult listPartitionReassignments(
              Optional<Set<TopicPartition>> partitions, ListPartitionReassignmentsOptions options) {
            return result;
          }
        };

    try (admin) {
      prepareCursorTopicForThreeReplicas(topic + "-cursors", admin);
    }

    assertThat(fixture.readTopicSettings(topic + "-cursors"))
        .containsEntry("cleanup.policy", "compact");
  }

  @Test
  void createsTheCursorTopicWithTheGivenReplicationFactorInsteadOfTheBrokersDefault() {
    // The test cluster has one broker.
    assertThatThrownBy(() -> prepareCursorTopicForThreeReplicas("replicated-cursors"))
        .isInstanceOf(InvalidReplicationFactorException.class);
  }

  @Test
  void refusesCursorTopicWithFewerReplicasThanOutputTopic() throws InterruptedException {
    fixture.broker.createTopic("unreplicated-cursors", 1);

    assertThatThrownBy(() -> prepareCursorTopicForThreeReplicas("unreplicated-cursors"))
        .hasMessageContaining("has 1 replicas, fewer than the 3 of topic " + topic);
  }

  @Test
  void recoversFromFencingWithoutSuccessorAndWritesNoBatchTwice() throws Exception {
    try (TransactionWriter writer = createWriter("cursors")) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one")));
      fixture.admin.fenceProducers(List.of("dockslip/" + clusterId + "/output/name")).all().get();

      writer.writeBatches(List.of(createBatch(1, "one")));
      writer.writeBatches(List.of(createBatch(2, "two")));

      assertThatThrownBy(() -> writer.writeBatches(List.of(createBatch(4, "four"))))
          .hasMessageContaining("follows sequence 3, but Kafka holds sequence 2");
    }
    assertThat(fixture.readValuesUntil(topic, "two")).containsExactly("one", "two");
  }

  @Test
  void stopsAtEmitThatTopicRefusesWithoutAdvancingCursor() throws InterruptedException {
    byte[] randomBytes = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(randomBytes);
    var batch =
        new EmitBatch<>(
            0,
            new Cursor(1, 0, 0),
            HISTORY_ID,
            List.of(new Emitted<>(0, 1, "type", "key", 1, randomBytes, null)));
    try (TransactionWriter first = createWriter("cursors");
        TransactionWriter second = createWriter("cursors")) {
      first.claimSink();

      assertThatThrownBy(() -> first.writeBatches(List.of(batch)))
          .satisfiesAnyOf(
              failure -> assertThat(failure).isInstanceOf(RecordTooLargeException.class),
              failure -> assertThat(failure).hasRootCauseInstanceOf(RecordTooLargeException.class));

      assertThat(second.claimSink()).isEmpty();
    }
  }

  @Test
  void sinkStopsAtACheckpointOfAnotherHistory() throws InterruptedException {
    var settings =
        new SinkSettings("foreign", FreightApplication.SHIPMENT_UPDATES.name(), topic, "cursors");
    KafkaClients clients = fixture.broker.getClients();
    CompletableFuture<Void> stopRequest = new CompletableFuture<>();
    try (var writer =
        new TransactionWriter(
            settings, fixture.client.getPlacement().clusterId(), clients, stopRequest)) {
      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1_000_000, "old")));
    }

    var termination =
        KafkaCommand.startConnector(
            "sink", () -> new KafkaSink(settings, fixture.client, clients, stopRequest));

    assertThatThrownBy(termination::get)
        .hasMessageContainingAll("history " + HISTORY_ID, "from another cluster");
  }

  @Test
  void recordWithoutAValueDeletesTheCheckpoint() throws Exception {
    try (TransactionWriter first = createWriter("cursors");
        TransactionWriter second = createWriter("cursors");
        var producer = fixture.broker.getClients().createProducer(null)) {
      first.claimSink();
      first.writeBatches(List.of(createBatch(1, "one")));
      byte[] key = ("dockslip/" + clusterId + "/output/name").getBytes(UTF_8);

      producer.send(new ProducerRecord<>("cursors", 0, key, null)).get();

      assertThat(second.claimSink()).isEmpty();
    }
  }

  @Test
  void refusesCursorTopicThatIsNotCompacted() throws InterruptedException {
    fixture.broker.createTopic("expiring", 1);
    try (TransactionWriter writer = createWriter("expiring")) {
      assertThatThrownBy(writer::claimSink)
          .hasMessageContaining("cleanup.policy=delete; expected compact");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void makesCursorTopicAsDurableAsOutputTopic(boolean cursorTopicExists) throws Exception {
    String cursorTopic = topic + "-cursors";
    Map<String, String> expected =
        Map.of(
            "min.insync.replicas", "2",
            "flush.messages", "1",
            "flush.ms", "100",
            "unclean.leader.election.enable", "false");
    fixture.configureTopic(topic, expected);
    if (cursorTopicExists) {
      fixture.broker.createTopic(cursorTopic, 1);
      fixture.configureTopic(
          cursorTopic,
          Map.of("cleanup.policy", "compact", "unclean.leader.election.enable", "true"));
    }

    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
    }

    assertThat(fixture.readTopicSettings(cursorTopic)).containsAllEntriesOf(expected);
  }

  @Test
  void keepsStricterSettingsOfSharedCursorTopic() throws Exception {
    String cursorTopic = topic + "-cursors";
    Map<String, String> expected =
        Map.of("cleanup.policy", "compact", "min.insync.replicas", "2", "flush.messages", "1");
    fixture.broker.createTopic(cursorTopic, 1);
    fixture.configureTopic(cursorTopic, expected);

    try (TransactionWriter writer = createWriter(cursorTopic)) {
      writer.claimSink();
    }

    assertThat(fixture.readTopicSettings(cursorTopic)).containsAllEntriesOf(expected);
  }

  private void prepareCursorTopicForThreeReplicas(String cursorTopic) throws InterruptedException {
    prepareCursorTopicForThreeReplicas(cursorTopic, fixture.admin);
  }

  private void prepareCursorTopicForThreeReplicas(String cursorTopic, Admin admin)
      throws InterruptedException {
    List<Node> replicas = Collections.nCopies(3, Node.noNode());
    var partition = new TopicPartitionInfo(0, Node.noNode(), replicas, replicas);
    var output = new TopicDescription(topic, false, List.of(partition));
    new CursorTopicSetup(cursorTopic, output, admin).prepareTopic();
  }

  private TransactionWriter createWriter(String cursorTopic) {
    return createWriter(cursorTopic, fixture.broker.getClients());
  }

  private TransactionWriter createWriter(String sinkTopic, String cursorTopic) {
    return new TransactionWriter(
        new SinkSettings("name", "output", sinkTopic, cursorTopic),
        clusterId,
        fixture.broker.getClients(),
        new CompletableFuture<>());
  }

  private TransactionWriter createWriter(String cursorTopic, int partitionCount) {
    return new TransactionWriter(
        new SinkSettings("name", "output", topic, cursorTopic, partitionCount),
        clusterId,
        fixture.broker.getClients(),
        new CompletableFuture<>());
  }

  private TransactionWriter createWriter(String cursorTopic, KafkaClients clients) {
    return new TransactionWriter(
        new SinkSettings("name", "output", topic, cursorTopic),
        clusterId,
        clients,
        new CompletableFuture<>());
  }

  private static EmitBatch<byte[]> createBatch(long sequence, String value) {
    return new EmitBatch<>(
        0,
        new Cursor(1, sequence - 1, HISTORY_ID),
        HISTORY_ID,
        List.of(new Emitted<>(0, sequence, "type", "key", sequence, value.getBytes(UTF_8), null)));
  }
}
