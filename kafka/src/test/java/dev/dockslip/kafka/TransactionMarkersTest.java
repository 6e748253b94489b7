package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeProducersResult;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * The fixture's broker is the leader. Stubs add an unreachable broker, and a former leader that is
 * cut off from Kafka's controller and answers each request that does not name the leader.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(120)
class TransactionMarkersTest {
  private static final int LEADER_ID = 1;
  private static final Node STALE_BROKER = new Node(2, "stale.invalid", 1);
  private static final Node UNREACHABLE_BROKER = new Node(3, "unreachable.invalid", 1);

  private final KafkaFixture fixture;
  private final String topic = "markers-" + UUID.randomUUID();
  private final TopicPartition partition = new TopicPartition(topic, 0);
  private final ProducerRecord<byte[], byte[]> record =
      new ProducerRecord<>(topic, "one".getBytes(UTF_8));
  private boolean isLeaderReachable = true;

  TransactionMarkersTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
  }

  @Test
  void commitsDespiteTransactionThatIsOpenOnlyOnFormerLeader() throws Exception {
    long producerId = fixture.admin.fenceProducers(List.of(topic)).producerId(topic).get();
    var openState = new ProducerState(producerId, 0, 0, 0, OptionalInt.empty(), OptionalLong.of(0));
    try (Admin admin = createAdmin(List.of(openState));
        var producer =
            new SinkProducer(
                fixture.broker.getClients().createProducer(topic), createMarkers(admin))) {
      assertThat(producer.initialize(List.of(partition))).isEmpty();
      producer.commitRecords(List.of(record));
    }

    assertThat(fixture.readValuesUntil(topic, "one")).containsExactly("one");
  }

  @Test
  void reportsOpenTransactionThatFormerLeaderLacks() throws Exception {
    try (Admin admin = createAdmin(List.of());
        var producer = fixture.broker.getClients().createProducer(topic)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(record).get();

      assertThat(createMarkers(admin).findUnmarkedOffsets(List.of(partition)))
          .isEqualTo(Map.of(partition, 0L));
    }
  }

  @Test
  void retriesIfOnlyTheFormerLeaderAnswers() throws Exception {
    long producerId = fixture.admin.fenceProducers(List.of(topic)).producerId(topic).get();
    var openState = new ProducerState(producerId, 0, 0, 0, OptionalInt.empty(), OptionalLong.of(0));
    isLeaderReachable = false;
    try (Admin admin = createAdmin(List.of(openState))) {
      assertThatThrownBy(() -> createMarkers(admin).findUnmarkedOffsets(List.of(partition)))
          .isInstanceOf(RetriableException.class)
          .hasMessageContaining("may have replaced the leader");
    }
  }

  private Admin createAdmin(List<ProducerState> staleStates) throws Exception {
    Node leader = fixture.admin.describeCluster().nodes().get().iterator().next();
    var clusterConstructor = DescribeClusterResult.class.getDeclaredConstructors()[0];
    clusterConstructor.setAccessible(true);
    var brokers = KafkaFuture.completedFuture(List.of(UNREACHABLE_BROKER, leader, STALE_BROKER));
    var cluster = (DescribeClusterResult) clusterConstructor.newInstance(brokers, null, null, null);
    var producersConstructor = DescribeProducersResult.class.getDeclaredConstructor(Map.class);
    producersConstructor.setAccessible(true);
    DescribeProducersResult staleResult =
        producersConstructor.newInstance(
            Map.of(
                partition, KafkaFuture.completedFuture(new PartitionProducerState(staleStates))));
    return new ForwardingAdmin(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
      @Override
      public DescribeClusterResult describeCluster(DescribeClusterOptions options) {
        return cluster;
      }

      @Override
      public DescribeProducersResult describeProducers(
          Collection<TopicPartition> partitions, DescribeProducersOptions options) {
        return options.brokerId().equals(OptionalInt.of(LEADER_ID))
            ? super.describeProducers(partitions, options)
            : staleResult;
      }
    };
  }

  private TransactionMarkers createMarkers(Admin admin) {
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          MetadataReader createMetadataReader() {
            return createStubbedReader();
          }
        };
    return new TransactionMarkers(admin, clients, topic);
  }

  private MetadataReader createStubbedReader() {
    var configuration =
        new ConsumerConfig(
            Map.<String, Object>of(
                "bootstrap.servers", fixture.broker.getAddress(),
                "key.deserializer", ByteArrayDeserializer.class,
                "value.deserializer", ByteArrayDeserializer.class));
    return new MetadataReader(configuration) {
      @Override
      TopicMetadata readTopic(Node broker, String topicName) {
        if (broker.equals(UNREACHABLE_BROKER) || (broker.id() == LEADER_ID && !isLeaderReachable)) {
          throw new NetworkException("broker " + broker + " is not connected");
        }
        // Each of the others reports itself as the leader.
        var metadata =
            new PartitionMetadata(
                Errors.NONE,
                partition,
                Optional.of(broker.id()),
                Optional.of(broker.equals(STALE_BROKER) ? 4 : 5),
                List.of(LEADER_ID, STALE_BROKER.id()),
                List.copyOf(new TreeSet<>(List.of(LEADER_ID, broker.id()))),
                List.of());
        return new TopicMetadata(Errors.NONE, topicName, false, List.of(metadata));
      }
    };
  }
}
