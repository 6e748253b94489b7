package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's clients resolve the bootstrap servers in their constructors. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(120)
class UnresolvedBrokerTest {
  /** A malformed IPv6 literal is an unknown host without a query to a name server. */
  private static final String UNRESOLVED_ADDRESS = "[1::2::3]:9092";

  private final KafkaFixture fixture;
  private final String topic = "unresolved-" + UUID.randomUUID();
  private final AtomicInteger creationCount = new AtomicInteger();

  UnresolvedBrokerTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"use_all_dns_ips", "resolve_canonical_bootstrap_servers_only"})
  void sinkCreatesItsProducerOnceTheNameResolves(String lookupMode) throws InterruptedException {
    var unresolvedClients =
        new KafkaClients(
            Map.of("bootstrap.servers", UNRESOLVED_ADDRESS, "client.dns.lookup", lookupMode));
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaProducer<byte[], byte[]> createProducer(@Nullable String transactionalId) {
            return creationCount.incrementAndGet() == 1
                ? unresolvedClients.createProducer(transactionalId)
                : super.createProducer(transactionalId);
          }
        };
    var settings = new SinkSettings("name", "output", topic, topic + "-cursors");

    try (var writer =
        new TransactionWriter(settings, UUID.randomUUID(), clients, new CompletableFuture<>())) {
      assertThat(writer.claimSink()).isEmpty();
    }
  }

  @Test
  void sourceReplacesItsConsumerOnceTheNameResolves() throws InterruptedException {
    sendPings(fixture.broker, topic, 0, 2);
    var unresolvedClients = new KafkaClients(Map.of("bootstrap.servers", UNRESOLVED_ADDRESS));
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaConsumer<byte[], byte[]> createConsumer() {
            return switch (creationCount.incrementAndGet()) {
              case 1 -> createFailingConsumer();
              case 2 -> unresolvedClients.createConsumer();
              default -> super.createConsumer();
            };
          }
        };

    try (var source = RunningConnector.startSource(topic, fixture.client, clients)) {
      source.expectWhileRunning("2 events", () -> fixture.readEventCount(topic) == 2);
    }
  }

  /** Returns a consumer that fails after it has passed records, so it must not be polled again. */
  private KafkaConsumer<byte[], byte[]> createFailingConsumer() {
    Map<String, Object> properties =
        Map.of(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, fixture.broker.getAddress());
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer()) {
      @Override
      public ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        ConsumerRecords<byte[], byte[]> records = super.poll(timeout);
        if (!records.isEmpty()) {
          throw new NetworkException("injected failure after " + records.count() + " records");
        }
        return records;
      }
    };
  }
}
