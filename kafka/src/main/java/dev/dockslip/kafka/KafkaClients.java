package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.server.config.ConfigurationException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Creates Kafka clients from the user's properties, and those that exactly-once depends on. */
public class KafkaClients {
  private static final Map<String, String> CONSUMER_REQUIREMENTS =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
          ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class.getName(),
          ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class.getName());
  private static final Map<String, String> PRODUCER_REQUIREMENTS =
      Map.of(
          ProducerConfig.ACKS_CONFIG, "all",
          ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true",
          ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, "false",
          ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class.getName(),
          ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class.getName());

  /**
   * A source checks the topic's id once per poll, so polls are large. The OS sizes the socket's
   * receive buffer: with Kafka's fixed 64 KiB, large responses stalled for 200 ms on loopback.
   */
  private static final Map<String, String> CONSUMER_DEFAULTS =
      Map.of(
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
          "20000",
          ConsumerConfig.RECEIVE_BUFFER_CONFIG,
          "-1");

  /** A request holds an emit of the largest size. The topic's own limit still applies. */
  private static final Map<String, String> PRODUCER_DEFAULTS =
      Map.of(
          ProducerConfig.BATCH_SIZE_CONFIG, Integer.toString(256 << 10),
          ProducerConfig.MAX_REQUEST_SIZE_CONFIG, Integer.toString(16 << 20),
          ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");

  private static final int TIMEOUT_EXTENSION_FACTOR = 4;

  private final Map<String, String> properties;

  /** The least timeout of a new consumer's requests, which a slow link has shown to need. */
  private final AtomicInteger minReadTimeoutMillis = new AtomicInteger();

  /**
   * Each of {@code properties} must have passed {@link PropertyValidator#checkProperty}.
   *
   * @throws ConfigurationException if they are invalid in combination
   */
  public KafkaClients(Map<String, String> properties) {
    if (properties.getOrDefault(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, "").isEmpty()) {
      throw new ConfigurationException("setting kafka.bootstrap.servers is missing");
    }
    this.properties = Map.copyOf(properties);
    try {
      PropertyValidator.checkVariables(properties);
      // Refuses the values that conflict with idempotence, on which the order of retries depends.
      var _ = new ProducerConfig(createProducerProperties());
    } catch (KafkaException exception) {
      throw new ConfigurationException(
          "invalid kafka.* settings: " + exception.getMessage(), exception);
    }
  }

  public AdminClient createAdmin() {
    return AdminClient.create(mergeProperties(AdminClientConfig.configNames(), Map.of(), Map.of()));
  }

  /** Returns a consumer of committed records, which belongs to no group and never resets. */
  public KafkaConsumer<byte[], byte[]> createConsumer() {
    return createConsumer(requireNonNull(properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)));
  }

  /** Returns such a consumer, which reads its first metadata from {@code bootstrapServers}. */
  KafkaConsumer<byte[], byte[]> createConsumer(String bootstrapServers) {
    Map<String, Object> merged = createConsumerProperties();
    merged.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    return createMonitoredConsumer(merged);
  }

  /** Returns a consumer that also reads the records of open and aborted transactions. */
  KafkaConsumer<byte[], byte[]> createUncommittedConsumer() {
    Map<String, Object> merged = createConsumerProperties();
    merged.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
    return createMonitoredConsumer(merged);
  }

  private KafkaConsumer<byte[], byte[]> createMonitoredConsumer(Map<String, Object> merged) {
    var config = new ConsumerConfig(merged);
    int minTimeoutMillis = minReadTimeoutMillis.get();
    int timeoutMillis =
        Math.max(minTimeoutMillis, config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG));
    merged.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, timeoutMillis);
    // A request for offsets can wait behind a fetch.
    merged.put(
        ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
        Math.max(minTimeoutMillis, config.getInt(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG)));
    int extendedTimeoutMillis =
        Math.clamp((long) timeoutMillis * TIMEOUT_EXTENSION_FACTOR, 0, Integer.MAX_VALUE);
    return new MonitoredConsumer(
        merged,
        Duration.ofMillis(timeoutMillis),
        () -> minReadTimeoutMillis.accumulateAndGet(extendedTimeoutMillis, Math::max));
  }

  BrokerClient createBrokerClient() {
    return new BrokerClient(new ConsumerConfig(createConsumerProperties()));
  }

  MetadataReader createMetadataReader() {
    return new MetadataReader(new ConsumerConfig(createConsumerProperties()));
  }

  /** Returns an idempotent producer, which is transactional if it has a {@code transactionalId}. */
  public KafkaProducer<byte[], byte[]> createProducer(@Nullable String transactionalId) {
    Map<String, Object> merged = createProducerProperties();
    if (transactionalId != null) {
      merged.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    }
    return new KafkaProducer<>(merged);
  }

  /** Returns the shortest of the timeouts that a slow transaction can exceed. */
  Duration getTransactionTimeout() {
    var config = new ProducerConfig(createProducerProperties());
    return Duration.ofMillis(
        Math.min(
            config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG),
            Math.min(
                config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG),
                config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG))));
  }

  private Map<String, Object> createConsumerProperties() {
    return mergeProperties(ConsumerConfig.configNames(), CONSUMER_DEFAULTS, CONSUMER_REQUIREMENTS);
  }

  private Map<String, Object> createProducerProperties() {
    return mergeProperties(ProducerConfig.configNames(), PRODUCER_DEFAULTS, PRODUCER_REQUIREMENTS);
  }

  private Map<String, Object> mergeProperties(
      Set<String> knownNames, Map<String, String> defaults, Map<String, String> requirements) {
    Map<String, Object> merged = new HashMap<>(defaults);
    merged.putAll(properties);
    merged.putAll(requirements);
    // Each client resolves the variables itself, so a new one reads a rotated secret.
    merged
        .keySet()
        .removeIf(
            name -> !knownNames.contains(name) && !PropertyValidator.isProviderProperty(name));
    return merged;
  }

  static boolean hasRequiredValue(String name) {
    return CONSUMER_REQUIREMENTS.containsKey(name) || PRODUCER_REQUIREMENTS.containsKey(name);
  }
}
