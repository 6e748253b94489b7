package dev.dockslip.verification.chaos.load.kafka;

import dev.dockslip.kafka.KafkaClients;
import dev.dockslip.kafka.KafkaCommand;
import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A broker, and a {@code dockslip kafka} process with one source and one sink. Thread-safe. */
public final class KafkaProcesses implements AutoCloseable {
  /** The name of the sink, and so of its subscription. */
  public static final String SUBSCRIPTION = "kafka";

  static final String INPUT_TOPIC = "events";
  static final String OUTPUT_TOPIC = "receipts";
  static final int PARTITION_COUNT = 3;

  /** How long a connector that starts during an outage waits for the cluster. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final List<String> connectorCommand;
  private final LocalBroker broker;
  private final List<ChildProcess> connectors = new ArrayList<>();

  /** Starts the processes, and creates the topics. */
  public KafkaProcesses(Path directory, List<String> jvmOptions, List<String> clientAddresses)
      throws IOException, InterruptedException {
    System.getProperties().putIfAbsent(KafkaCommand.LOG_LEVEL_PROPERTY, "error");
    this.directory = directory;
    broker = new LocalBroker(directory, jvmOptions);
    broker.createTopic(INPUT_TOPIC, PARTITION_COUNT);
    broker.createTopic(OUTPUT_TOPIC, PARTITION_COUNT);
    Path configurationFile = directory.resolve("connectors.properties");
    SettingsFile.write(
        configurationFile,
        Map.ofEntries(
            Map.entry("kafka.bootstrap.servers", broker.getAddress()),
            Map.entry("source.events.topic", INPUT_TOPIC),
            Map.entry("source.events.key-type", ChaosApplication.LEDGERS.name()),
            Map.entry("sink." + SUBSCRIPTION + ".output", ChaosApplication.RECEIPTS.name()),
            Map.entry("sink." + SUBSCRIPTION + ".topic", OUTPUT_TOPIC)));
    connectorCommand =
        JavaCommand.create(
            jvmOptions,
            List.of(),
            KafkaCommand.class.getName(),
            List.of(
                "kafka",
                "--config=" + configurationFile,
                "--address=" + String.join(",", clientAddresses),
                "--timeout=" + CONNECT_TIMEOUT.toSeconds()));
    startConnector();
  }

  public KafkaClients getClients() {
    return broker.getClients();
  }

  /** Throws {@link IllegalStateException} if the newest connector process has exited by itself. */
  public synchronized void checkConnector() {
    connectors.getLast().checkAlive("Kafka connector " + connectors.size());
  }

  /** Sends SIGKILL to the connector process, and starts another. */
  public synchronized void restartConnector() {
    connectors.getLast().kill();
    startConnector();
  }

  /**
   * Pauses the connector process, starts another, and resumes the first after {@code action}.
   *
   * @throws IllegalStateException if the first one does not exit then
   */
  public void supersedeConnector(Runnable action) {
    ChildProcess superseded;
    synchronized (this) {
      superseded = connectors.getLast();
      superseded.pause();
      startConnector();
    }
    action.run();
    superseded.resume();
    if (!RunClock.waitUntil(() -> !superseded.isAlive(), Workload.PROGRESS_TIMEOUT)) {
      throw new IllegalStateException(
          "a superseded connector still runs after " + Workload.PROGRESS_TIMEOUT);
    }
  }

  /** Sends SIGKILL to the broker, and starts it again with its data. */
  public void restartBroker() {
    try {
      broker.restart();
    } catch (InterruptedException exception) {
      throw new IllegalStateException("interrupted while the broker restarted", exception);
    }
  }

  @Override
  public synchronized void close() {
    connectors.forEach(ChildProcess::kill);
    broker.close();
  }

  private synchronized void startConnector() {
    Path logFile = directory.resolve("connector-" + (connectors.size() + 1) + ".log");
    connectors.add(ChildProcess.start(connectorCommand, Map.of(), logFile));
  }
}
