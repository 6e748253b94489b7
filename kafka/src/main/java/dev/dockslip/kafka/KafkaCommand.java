package dev.dockslip.kafka;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.server.cli.ContinuousCommand;
import dev.dockslip.server.cli.DockslipCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the connectors of one file, each on its own thread. The first failure stops them all. */
@Command(
    name = "kafka",
    description = "Copy Kafka topics into keys, and outputs into topics, exactly once.")
public final class KafkaCommand extends ContinuousCommand {
  /** At the default level, each Kafka client logs all its properties. */
  public static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.log.org.apache.kafka";

  /** How long the other connectors get to store their progress, after one has failed. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(6);

  private record Started(List<String> sources, List<String> sinks) {}

  private interface Task {
    void run() throws InterruptedException;
  }

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The connector file.")
  Path configurationFile = Path.of("");

  @Option(
      names = "--skip-deleted-records",
      description = "Start even if Kafka has deleted records that a source has not read.")
  boolean skipsDeletedRecords;

  @Option(
      names = "--skip-truncation-check",
      description =
          "Continue at the sources' stored offsets even if a log was truncated below them.")
  boolean skipsTruncationCheck;

  /** Runs the {@code dockslip} command line, extended by this command. */
  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent(LOG_LEVEL_PROPERTY, "warn");
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return DockslipCommand.createCommandLine(new KafkaCommand());
  }

  @Override
  protected void runUntilStopped(DockslipClient client, CompletableFuture<Void> stopRequest) {
    ConnectorConfiguration configuration = ConnectorConfiguration.load(configurationFile);
    KafkaClients clients = configuration.clients();
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (SinkSettings sink : configuration.sinks()) {
      runs.add(
          startConnector(
              "sink " + sink.name(), () -> new KafkaSink(sink, client, clients, stopRequest)));
    }
    try {
      // Until a sink has its subscription, other consumers release the emits that a source causes.
      List<CompletableFuture<Void>> events = new ArrayList<>(runs);
      events.add(createSubscriptions(configuration.sinks(), client, stopRequest));
      CompletableFuture.anyOf(toArray(events)).join();
      if (stopRequest.isDone()) {
        return;
      }
      for (SourceSettings source : configuration.sources()) {
        runs.add(
            startConnector(
                "source " + source.name(),
                () ->
                    new KafkaSource(
                        source,
                        skipsDeletedRecords,
                        skipsTruncationCheck,
                        client,
                        clients,
                        stopRequest)));
      }
      var started =
          new Started(
              configuration.sources().stream().map(SourceSettings::name).toList(),
              configuration.sinks().stream().map(SinkSettings::name).toList());
      printLine(started, "Starting sources " + started.sources() + " and sinks " + started.sinks());
      CompletableFuture.anyOf(toArray(runs)).join();
    } finally {
      stopRequest.complete(null);
      CompletableFuture.allOf(toArray(runs))
          .handle((_, _) -> true)
          .completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
  }

  private static CompletableFuture<Void> createSubscriptions(
      List<SinkSettings> sinks, DockslipClient client, CompletableFuture<Void> stopRequest) {
    List<CompletableFuture<Void>> creations = new ArrayList<>();
    for (SinkSettings sink : sinks) {
      creations.add(
          startTask(
              "sink " + sink.name(),
              () -> KafkaSink.createSubscription(sink, client, stopRequest)));
    }
    return CompletableFuture.allOf(toArray(creations));
  }

  private static CompletableFuture<?>[] toArray(List<CompletableFuture<Void>> futures) {
    return futures.toArray(CompletableFuture<?>[]::new);
  }

  static CompletableFuture<Void> startConnector(String description, Supplier<Connector> factory) {
    return startTask(
        description,
        () -> {
          try (Connector connector = factory.get()) {
            connector.copyRecords();
          }
        });
  }

  private static CompletableFuture<Void> startTask(String description, Task body) {
    Runnable task =
        () -> {
          try {
            body.run();
          } catch (CancellationException _) {
            // It was told to stop during an outage. The next run resumes.
          } catch (RuntimeException | InterruptedException exception) {
            throw new IllegalStateException(
                description + " stopped: " + describeFailure(exception), exception);
          }
        };
    return CompletableFuture.runAsync(task, Thread.ofPlatform().name(description).daemon()::start);
  }

  /** Kafka wraps the cause in exceptions with messages such as "Failed to construct consumer". */
  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof KafkaException)) {
      return describeFailure(cause);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
