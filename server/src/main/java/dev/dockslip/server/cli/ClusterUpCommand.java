package dev.dockslip.server.cli;

import dev.dockslip.server.application.ApplicationJars;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a detached {@link LocalCluster}. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a cluster, and return once every partition serves.",
      "An existing cluster is restarted with its data, and keeps the options that are not given."
    })
final class ClusterUpCommand implements Runnable {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int DEFAULT_BASE_PORT = 7400;

  record NodeResult(int id, long pid, URI httpUrl, String clientAddress, String logFile) {}

  record MockResult(long pid, String url) {}

  record Result(List<NodeResult> nodes, @Nullable MockResult mockServices) {}

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes (default: " + DEFAULT_NODE_COUNT + ").")
  @Nullable Integer requestedNodeCount;

  @Option(
      names = "--app",
      paramLabel = "PATH",
      description =
          "The application's jar, or a directory of jars (default: the freight example, with its mock services).")
  @Nullable Path requestedJar;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Holds the configuration, data and logs (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of(ClusterCommand.DEFAULT_DIRECTORY);

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first port. Each node takes three, and the mock services one (default: "
              + DEFAULT_BASE_PORT
              + ").")
  @Nullable Integer requestedBasePort;

  @Option(
      names = "--archive",
      paramLabel = "URI",
      description = "Where the nodes upload the backup: a directory, or s3://BUCKET/PREFIX.")
  @Nullable String archive;

  @Option(
      names = "--property",
      paramLabel = "NAME=VALUE",
      description = "An application property. Repeatable.")
  Map<String, String> properties = new TreeMap<>();

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting of every node. Repeatable.")
  Map<String, String> settings = new TreeMap<>();

  @Mixin OutputFormat output = new OutputFormat();

  @Override
  public void run() {
    Optional<ServerConfiguration> existing = LocalCluster.findConfiguration(directory);
    int nodeCount =
        Objects.requireNonNullElse(
            requestedNodeCount,
            existing.map(ClusterUpCommand::getNodeCount).orElse(DEFAULT_NODE_COUNT));
    int basePort =
        Objects.requireNonNullElse(
            requestedBasePort, existing.map(LocalCluster::getBasePort).orElse(DEFAULT_BASE_PORT));
    ProcessRegistry registry = new ProcessRegistry(directory);
    LocalClusterBuilder builder =
        LocalCluster.builder(directory)
            .nodeCount(nodeCount)
            .basePort(basePort)
            .jvmOptions(List.of(registry.getJvmOption()))
            .detached();

    Path jar =
        requestedJar != null
            ? requestedJar
            : existing.isEmpty() ? FreightMocks.getExampleJar() : null;
    if (jar != null) {
      checkApplicationJars(jar);
      builder.applicationJar(jar);
    }
    Integer mockPort = usesMocks(existing) ? FreightMocks.getPort(basePort, nodeCount) : null;
    if (mockPort != null) {
      builder.applicationProperty(FreightMocks.URL_PROPERTY, FreightMocks.getUrl(mockPort));
    }
    properties.forEach(builder::applicationProperty);
    settings.forEach(builder::setting);
    if (archive != null) {
      builder.archive(archive);
    }

    // The options are validated before a running cluster is stopped.
    LocalCluster cluster = builder.create();
    var _ = ProcessRegistry.stopProcesses(directory);
    try {
      printResult(startProcesses(cluster, mockPort, registry));
    } catch (RuntimeException exception) {
      cluster.close();
      var _ = ProcessRegistry.stopProcesses(directory);
      throw exception;
    }
  }

  private static void checkApplicationJars(Path path) {
    try {
      var _ = ApplicationJars.findJars(path);
    } catch (IllegalArgumentException | IOException exception) {
      throw new IllegalArgumentException(
          "--app " + path + ": " + exception.getMessage(), exception);
    }
  }

  /** Returns whether the application is the example, and nobody has given it real services. */
  private boolean usesMocks(Optional<ServerConfiguration> existing) {
    Path jar =
        requestedJar != null
            ? requestedJar.toAbsolutePath().normalize()
            : existing.isEmpty()
                ? FreightMocks.getExampleJar()
                : existing.get().application().jar();
    return FreightMocks.getExampleJar().equals(jar)
        && !properties.containsKey(FreightMocks.URL_PROPERTY)
        && existing.filter(ClusterUpCommand::hasOwnServices).isEmpty();
  }

  private static boolean hasOwnServices(ServerConfiguration configuration) {
    String url = configuration.application().properties().get(FreightMocks.URL_PROPERTY);
    int mockPort =
        FreightMocks.getPort(LocalCluster.getBasePort(configuration), getNodeCount(configuration));
    return url != null && !url.equals(FreightMocks.getUrl(mockPort));
  }

  private static int getNodeCount(ServerConfiguration configuration) {
    return configuration.placement().members().size();
  }

  private static Result startProcesses(
      LocalCluster cluster, @Nullable Integer mockPort, ProcessRegistry registry) {
    List<NodeResult> nodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      node.start();
      registry.addProcess("node-" + node.getId(), node.getPid());
      nodes.add(
          new NodeResult(
              node.getId(),
              node.getPid(),
              node.getHttpUrl(),
              node.getClientAddress(),
              node.getLogFile().toString()));
    }
    MockResult mockResult = null;
    if (mockPort != null) {
      ChildProcess mocks =
          FreightMocks.start(cluster.getDirectory(), mockPort, registry.getJvmOption());
      registry.addProcess("mock-services", mocks.getPid());
      FreightMocks.awaitListening(mocks, mockPort);
      mockResult = new MockResult(mocks.getPid(), FreightMocks.getUrl(mockPort));
    }
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    return new Result(nodes, mockResult);
  }

  private void printResult(Result result) {
    List<String> lines =
        new ArrayList<>(
            OutputFormat.formatTable(
                List.of("NODE", "PID", "CLIENT ADDRESS", "HTTP", "LOG"),
                result.nodes().stream()
                    .map(
                        node ->
                            List.of(
                                node.id(),
                                node.pid(),
                                node.clientAddress(),
                                node.httpUrl(),
                                node.logFile()))
                    .toList()));
    if (result.mockServices() != null) {
      lines.add(
          "Mock services: %s (pid %d)"
              .formatted(result.mockServices().url(), result.mockServices().pid()));
    }
    lines.add(
        "Every partition serves. To stop: dockslip cluster down --data-directory " + directory);
    output.printResult(result, lines);
  }
}
