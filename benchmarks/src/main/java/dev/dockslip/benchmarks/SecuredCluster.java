package dev.dockslip.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.setup.SetupDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Starts a local cluster with the certificates and tokens of {@code dockslip init}. */
final class SecuredCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final String TOKEN_PREFIX = "security.token.";

  private SecuredCluster() {}

  /** Starts the nodes of the new {@code cluster}, and returns an administrator's configuration. */
  static ClientConfiguration startNodes(LocalCluster cluster)
      throws IOException, InterruptedException {
    SetupDirectory setup = new SetupDirectory(cluster.getDirectory().resolve("setup"));
    String clusterId =
        SettingsFile.read(cluster.getNode(1).getConfigurationFile()).get("cluster.id");
    setup.createCluster(
        new SetupDirectory.Nodes(
            cluster.getClientAddresses(),
            LocalCluster.getBasePort(
                LocalCluster.findConfiguration(cluster.getDirectory()).orElseThrow()),
            /* zones= */ List.of(),
            /* extraHostNames= */ List.of()),
        cluster.getDirectory(),
        Map.of("cluster.id", requireNonNull(clusterId)));
    for (LocalNode node : cluster.getNodes()) {
      copySecuritySettings(setup.getNodeFile(node.getId()), node.getConfigurationFile());
      node.start();
    }
    ClientConfiguration configuration = ClientConfiguration.load(setup.getClientFile("admin"));
    awaitConvergence(cluster, configuration);
    return configuration;
  }

  private static void copySecuritySettings(Path sourceFile, Path targetFile) {
    Map<String, String> settings = new TreeMap<>(SettingsFile.read(targetFile));
    SettingsFile.read(sourceFile)
        .forEach(
            (name, value) -> {
              if (name.startsWith(TOKEN_PREFIX)) {
                settings.put(name, value);
              } else if (name.startsWith("security.")) {
                settings.put(name, sourceFile.resolveSibling(value).toString());
              }
            });
    SettingsFile.write(targetFile, settings);
  }

  /** Replaces {@link LocalCluster#awaitReady}, whose probe uses plain HTTP. */
  private static void awaitConvergence(LocalCluster cluster, ClientConfiguration configuration)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LocalCluster.START_TIMEOUT.toNanos();
    try (DockslipClient client =
        DockslipClient.connect(
            configuration.withSettings(
                settings -> settings.withRequestTimeout(LocalCluster.START_TIMEOUT)))) {
      while (!client.getClusterAdmin().getStatus().join().hasConverged()) {
        cluster.getNodes().forEach(LocalNode::checkAlive);
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IllegalStateException(
              "the cluster has not converged after %d s; see the logs in %s"
                  .formatted(LocalCluster.START_TIMEOUT.toSeconds(), cluster.getDirectory()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
