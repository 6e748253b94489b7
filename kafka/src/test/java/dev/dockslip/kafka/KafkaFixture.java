package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import tools.jackson.databind.json.JsonMapper;

/** A broker and three nodes that run the freight example, shared by all tests of the module. */
final class KafkaFixture implements AutoCloseable {
  /** Keeps start-up short and memory low on a small machine. */
  static final List<String> JVM_OPTIONS = List.of("-Xmx384m", "-XX:TieredStopAtLevel=1");

  final Path directory = Files.createTempDirectory(Path.of("target"), "fixture-").toAbsolutePath();
  final LocalBroker broker;
  final LocalCluster cluster;
  final DockslipClient client;
  final AdminClient admin;

  /** Passes the fixture to test constructors, and closes it after the last test. */
  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == KafkaFixture.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(KafkaFixture.class);
    }
  }

  KafkaFixture() throws IOException, InterruptedException {
    broker = new LocalBroker(directory.resolve("broker"), JVM_OPTIONS);
    cluster = configureCluster(directory).start();
    client = DockslipClient.connect(cluster.getClientAddresses());
    admin = broker.getClients().createAdmin();
  }

  static LocalClusterBuilder configureCluster(Path directory) {
    return LocalCluster.builder(directory.resolve("cluster"))
        .partitionCount(3)
        .applicationProvider(FreightApplication.class)
        // Pings call no service.
        .applicationProperty(
            FreightApplication.SERVICES_URL, "http://127.0.0.1:" + LoopbackPorts.reserveRange(1))
        .setting("log.retention", "8MiB")
        .setting("limits.min-free-disk", "16MiB")
        .jvmOptions(JVM_OPTIONS);
  }

  static ProducerRecord<byte[], byte[]> createPing(String topic, String key, String eventId) {
    String event =
        "{\"type\":\"gps_ping\",\"event_id\":\""
            + eventId
            + "\",\"lat\":1,\"lon\":2,\"speed_kph\":3,\"heading\":4,\"recorded_at\":5}";
    return new ProducerRecord<>(topic, key.getBytes(UTF_8), event.getBytes(UTF_8));
  }

  /** Appends {@code count} pings to {@code partition}, each in a batch of its own. */
  static void sendPings(LocalBroker broker, String topic, int partition, int count)
      throws InterruptedException {
    ProducerRecord<byte[], byte[]> ping = createPing(topic, topic, "ping");
    try (var producer = broker.getClients().createProducer(null)) {
      for (int index = 0; index < count; index++) {
        KafkaRequests.awaitResult(
            producer.send(new ProducerRecord<>(topic, partition, ping.key(), ping.value())));
      }
    }
  }

  static ShipmentUpdate decodeUpdate(ConsumerRecord<byte[], byte[]> record) {
    return FreightApplication.SHIPMENT_UPDATES.codec().decode(record.value());
  }

  /** The tests' own timeout turns a hang into a failure. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  long readEventCount(String key) {
    return readEventCount(client, key);
  }

  static long readEventCount(DockslipClient client, String key) {
    return client
        .getStateReader()
        .readKey(FreightApplication.SHIPMENTS.name(), key)
        .join()
        .values()
        .stream()
        .mapToLong(
            value -> JsonMapper.shared().readTree(value.value()).path("event_count").asLong(0))
        .sum();
  }

  /** Returns once the broker has applied {@code settings}. */
  void configureTopic(String topic, Map<String, String> settings) throws Exception {
    List<AlterConfigOp> operations = new ArrayList<>();
    settings.forEach(
        (name, value) ->
            operations.add(
                new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET)));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    admin.incrementalAlterConfigs(Map.of(resource, operations)).all().get();
    waitUntil(() -> readTopicSettings(topic).entrySet().containsAll(settings.entrySet()));
  }

  void deleteCursor(String cursorTopic, String transactionalId) throws InterruptedException {
    try (var producer = broker.getClients().createProducer(null)) {
      KafkaRequests.awaitResult(
          producer.send(
              new ProducerRecord<>(cursorTopic, 0, transactionalId.getBytes(UTF_8), null)));
    }
  }

  /** Does what {@code kafka-transactions.sh abort} does, and returns whether one was open. */
  boolean abortOpenTransaction(TopicPartition partition) throws Exception {
    for (ProducerState state :
        admin
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()) {
      if (state.currentTransactionStartOffset().isPresent()) {
        var transaction =
            new AbortTransactionSpec(
                partition,
                state.producerId(),
                (short) state.producerEpoch(),
                state.coordinatorEpoch().orElse(0));
        admin.abortTransaction(transaction).all().get();
        return true;
      }
    }
    return false;
  }

  Map<String, String> readTopicSettings(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var config = admin.describeConfigs(List.of(resource)).values().get(resource);
    return config.toCompletionStage().toCompletableFuture().join().entries().stream()
        .collect(Collectors.toMap(ConfigEntry::name, entry -> String.valueOf(entry.value())));
  }

  KafkaConsumer<byte[], byte[]> createReader(String topic, int partitionCount) {
    KafkaConsumer<byte[], byte[]> consumer = broker.getClients().createConsumer();
    consumer.assign(LocalBroker.listPartitions(topic, partitionCount));
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
    return consumer;
  }

  /** Returns the committed records of {@code topic}, up to the first with {@code lastValue}. */
  List<String> readValuesUntil(String topic, String lastValue) {
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<byte[], byte[]> reader = createReader(topic, 1)) {
      while (!values.contains(lastValue)) {
        reader
            .poll(Duration.ofMillis(100))
            .forEach(record -> values.add(new String(record.value(), UTF_8)));
      }
    }
    return values;
  }

  @Override
  public void close() throws IOException {
    admin.close(Duration.ZERO);
    client.close();
    cluster.close();
    broker.close();
    try (Stream<Path> paths = Files.walk(directory)) {
      paths
          .filter(path -> !path.getFileName().toString().matches("\\D.*\\.log"))
          .sorted(Comparator.reverseOrder())
          .forEach(path -> path.toFile().delete());
    }
  }
}
