package dev.dockslip.server.cli;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** A command that connects to a running cluster. */
abstract class AdminCommand implements Runnable, CommandLine.IExitCodeGenerator {
  @Option(
      names = "--address",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The client address of any node.")
  List<String> addresses = new ArrayList<>();

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description =
          "Instead of --address or --client-config, the directory of a cluster from 'cluster up' (default: "
              + ClusterCommand.DEFAULT_DIRECTORY
              + ").")
  @Nullable Path directory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long a request is retried (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 10;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  @Mixin OutputFormat output = new OutputFormat();

  private int exitCode = CommandLine.ExitCode.OK;

  abstract void execute(DockslipClient client);

  @Override
  public final void run() {
    try (DockslipClient client = connectClient()) {
      execute(client);
    }
  }

  @Override
  public int getExitCode() {
    return exitCode;
  }

  /** Prints the {@code result} of work that has failed in part if {@code error} is not null. */
  void printOutcome(Object result, List<String> lines, @Nullable String error) {
    ObjectNode fields = OutputFormat.JSON.valueToTree(result);
    output.printResult(error == null ? fields : fields.put("error", error), lines);
    if (error != null) {
      output.printProgress("error: " + error);
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
  }

  /** Waits for {@code command}, and then prints {@code message}. */
  void awaitCommand(CompletableFuture<Void> command, String message) {
    command.join();
    output.printResult(Map.of("result", message), List.of(message));
  }

  /** Waits for {@code deletion}, and prints its count before {@code description}. */
  void awaitDeletion(CompletableFuture<Long> deletion, String description) {
    long count = deletion.join();
    output.printResult(
        Map.of("discarded_count", count), List.of("Discarded " + count + " " + description));
  }

  final DockslipClient connectClient() {
    if (directory == null) {
      return clientOptions
          .findConfiguration(addresses)
          .map(this::connectWithTimeout)
          .orElseGet(() -> connectToLocalCluster(Path.of(ClusterCommand.DEFAULT_DIRECTORY)));
    }
    if (!addresses.isEmpty()) {
      throw new IllegalArgumentException("--address and --data-directory exclude each other");
    }
    return connectToLocalCluster(directory);
  }

  /** While the directory's own cluster is down, another one can have its ports. */
  private DockslipClient connectToLocalCluster(Path clusterDirectory) {
    Placement placement = ClusterCommand.loadConfiguration(clusterDirectory).placement();
    List<String> nodeAddresses =
        placement.members().stream().map(Placement.Member::clientAddress).toList();
    DockslipClient client =
        connectWithTimeout(new ClientConfiguration(nodeAddresses, ClientSettings.DEFAULTS));

    UUID clusterId = client.getPlacement().clusterId();
    if (!clusterId.equals(placement.clusterId())) {
      client.close();
      throw new IllegalStateException(
          "directory %s holds cluster %s, but cluster %s answers on its ports"
              .formatted(clusterDirectory.toAbsolutePath(), placement.clusterId(), clusterId));
    }
    return client;
  }

  private DockslipClient connectWithTimeout(ClientConfiguration configuration) {
    return DockslipClient.connect(
        configuration.withSettings(
            settings -> settings.withRequestTimeout(Duration.ofSeconds(timeoutSeconds))));
  }
}
