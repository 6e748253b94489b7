package dev.dockslip.kafka.local;

import dev.dockslip.kafka.KafkaClients;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.SettingsFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * One KRaft broker on loopback, in a process that ends with this JVM. The class path must include
 * {@code org.apache.kafka:kafka_2.13}.
 */
public final class LocalBroker implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Path directory;
  private final List<String> jvmOptions =
      new ArrayList<>(List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"));
  private final int port = LoopbackPorts.reserveRange(2);
  private final KafkaClients clients =
      new KafkaClients(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, getAddress()));
  private ChildProcess process;

  /** Formats {@code directory}, and returns once the broker listens. */
  public LocalBroker(Path directory, List<String> jvmOptions)
      throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    this.jvmOptions.addAll(jvmOptions);
    SettingsFile.write(getConfigurationFile(), createSettings());
    ChildProcess formatter =
        startProcess(
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + Uuid.randomUuid(),
            "--config",
            getConfigurationFile().toString());
    while (formatter.isAlive()) {
      Thread.sleep(POLL_INTERVAL);
    }
    process = startBroker();
  }

  /** Sends SIGSTOP. */
  public void pause() {
    process.pause();
  }

  public void resume() {
    process.resume();
  }

  public String getAddress() {
    return LoopbackPorts.HOST + ":" + port;
  }

  public KafkaClients getClients() {
    return clients;
  }

  /**
   * Creates {@code topic}, and returns once the broker leads all its partitions and coordinates
   * groups.
   */
  public void createTopic(String topic, int partitionCount) throws InterruptedException {
    try (AdminClient admin = clients.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
      admin.listConsumerGroupOffsets(topic).all().get();
    } catch (ExecutionException exception) {
      throw new IllegalStateException(
          "cannot create topic " + topic + ": " + exception.getCause(), exception);
    }
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      consumer.endOffsets(listPartitions(topic, partitionCount));
    }
  }

  public static List<TopicPartition> listPartitions(String topic, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }

  /** Sends SIGKILL, and starts the broker again with its data. */
  public void restart() throws InterruptedException {
    process.kill();
    process = startBroker();
  }

  @Override
  public void close() {
    process.kill();
  }

  private ChildProcess startBroker() throws InterruptedException {
    ChildProcess broker = startProcess("kafka.Kafka", getConfigurationFile().toString());
    while (!isListening()) {
      broker.checkAlive("the Kafka broker");
      Thread.sleep(POLL_INTERVAL);
    }
    return broker;
  }

  private boolean isListening() {
    try (var _ = new Socket(InetAddress.ofLiteral(LoopbackPorts.HOST), port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private ChildProcess startProcess(String mainClass, String... arguments) {
    return ChildProcess.start(
        JavaCommand.create(jvmOptions, List.of(), mainClass, List.of(arguments)),
        Map.of(),
        directory.resolve("broker.log"));
  }

  private Path getConfigurationFile() {
    return directory.resolve("broker.properties");
  }

  private Map<String, String> createSettings() {
    String controllerAddress = LoopbackPorts.HOST + ":" + (port + 1);
    Map<String, String> settings = new TreeMap<>();
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", "1");
    settings.put("listeners", "PLAINTEXT://" + getAddress() + ",CONTROLLER://" + controllerAddress);
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1@" + controllerAddress);
    settings.put("log.dirs", directory.resolve("logs").toAbsolutePath().toString());
    settings.put("auto.create.topics.enable", "false");
    settings.put("log.cleaner.dedupe.buffer.size", Integer.toString(8 << 20));
    settings.put("offsets.topic.num.partitions", "1");
    settings.put("offsets.topic.replication.factor", "1");
    settings.put("transaction.state.log.replication.factor", "1");
    settings.put("transaction.state.log.min.isr", "1");
    settings.put("transaction.state.log.num.partitions", "1");
    // A restarted broker can register only once its previous session has expired.
    settings.put("broker.heartbeat.interval.ms", "300");
    settings.put("broker.session.timeout.ms", "3000");
    return settings;
  }
}
