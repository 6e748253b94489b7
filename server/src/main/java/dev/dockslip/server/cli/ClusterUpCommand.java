package dev.dockslip.server.cli;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.server.ClusterRestore;
import dev.dockslip.server.application.ApplicationJars;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.deployment.JarStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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
final class ClusterUpCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int DEFAULT_BASE_PORT = 7400;

  record NodeResult(int id, long pid, URI httpUrl, String clientAddress, String logFile) {}

  record MockResult(long pid, String url) {}

  record Result(
      List<NodeResult> nodes, @Nullable MockResult mockServices, @Nullable RestoreReport restore) {}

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
      names = "--restore-from",
      paramLabel = "URI",
      description =
          "Found the cluster from this archive. Needs --archive, and a directory without a cluster.")
  @Nullable String restoreSource;

  @Option(
      names = "--restore-time",
      paramLabel = "TIME",
      converter = RestoreCommand.TimeConverter.class,
      description = "Restore the state at this time (default: the latest).")
  @Nullable Instant restoreTime;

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

  private @Nullable RestoreReport restoreReport;

  @Override
  public Integer call() throws IOException {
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
    if (requestedJar != null && existing.isPresent() && JarStore.hasBundles(existing.get())) {
      throw new IllegalArgumentException(
          "--app has no effect on a cluster that runs deployed jars; use 'dockslip deploy'");
    }
    if (jar != null) {
      checkApplicationJars(jar);
      builder.applicationJar(jar);
    }
    Integer mockPort = usesMocks(existing) ? FreightMocks.getPort(basePort, nodeCount) : null;
    if (mockPort != null) {
      builder.applicationProperty(FreightMocks.URL_PROPERTY, FreightMocks.getUrl(mockPort));
      builder.applicationProperty(FreightMocks.DEDUPLICATION_PROPERTY, "true");
    } else if (existing.filter(ClusterUpCommand::hasMockTexts).isPresent()) {
      builder.applicationProperty(FreightMocks.DEDUPLICATION_PROPERTY, "false");
    }
    properties.forEach(builder::applicationProperty);
    if (archive != null) {
      settings.put("archive.uri", ArchiveSettings.parseLocation(archive, Path.of("")));
    }
    if (restoreSource != null) {
      if (existing.isPresent()) {
        throw new IllegalArgumentException(
            "--restore-from needs a new directory, but %s holds a cluster".formatted(directory));
      }
      settings.putAll(RestoreCommand.findClusterSettings(restoreSource, settings));
      RestoreTarget target =
          new RestoreTarget(
              ArchiveSettings.parseLocation(restoreSource, Path.of("")),
              /* timelineId= */ null,
              restoreTime);
      builder.founder(
          configurations -> {
            RestorePlan plan = ClusterRestore.restoreAllNodes(target, configurations);
            try (ClusterRestore restore = new ClusterRestore(configurations.getFirst())) {
              restoreReport =
                  RestoreReport.create(
                      restore,
                      plan,
                      /* isStored= */ true,
                      RestoreReport.DEFAULT_MAX_LOST_CALL_COUNT);
            }
          });
    } else if (restoreTime != null) {
      throw new IllegalArgumentException("--restore-time needs --restore-from");
    }
    settings.forEach(builder::setting);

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
    return 0;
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

  /** What holds for the mock does not hold for the service that replaces it. */
  private static boolean hasMockTexts(ServerConfiguration configuration) {
    return configuration.application().properties().containsKey(FreightMocks.DEDUPLICATION_PROPERTY)
        && !hasOwnServices(configuration);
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

  private Result startProcesses(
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
    return new Result(nodes, mockResult, restoreReport);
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
    if (result.restore() != null) {
      lines.addAll(0, result.restore().formatLines());
    }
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
