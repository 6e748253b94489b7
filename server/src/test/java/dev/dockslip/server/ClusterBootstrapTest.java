package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What founders derive from their configuration files. */
class ClusterBootstrapTest {
  @TempDir Path directory;

  @Test
  void foundersWithDifferentSettingsDoNotBothRun() throws IOException {
    try (LocalCluster cluster = createCluster(3)) {
      LocalNode misconfigured = cluster.getNode(3);
      bootstrapWithOneReplica(misconfigured);

      cluster.getNodes().forEach(LocalNode::start);

      Conditions.waitUntil("the misconfigured founder exits", () -> !misconfigured.isAlive());
      assertThat(misconfigured.getLogFile())
          .content()
          .contains("settings differ")
          .doesNotContain("leads partition");
      assertThat(List.of(cluster.getNode(1), cluster.getNode(2))).allMatch(LocalNode::isAlive);
    }
  }

  @Test
  void founderThatListsOnlyItselfDoesNotStopTheOthers() throws IOException {
    try (LocalCluster cluster = createCluster(3)) {
      LocalNode misconfigured = cluster.getNode(3);
      Path file = misconfigured.getConfigurationFile();
      Files.writeString(file, Files.readString(file).replaceAll("member\\.[12]\\..*", ""));
      bootstrapWithOneReplica(misconfigured);
      misconfigured.start();
      Conditions.waitUntil("node 3 leads", () -> hasLedPartition(misconfigured));
      misconfigured.stop();
      List<LocalNode> majority = List.of(cluster.getNode(1), cluster.getNode(2));
      majority.forEach(LocalNode::start);
      Conditions.waitUntil(
          "node 1 or 2 leads",
          () -> majority.stream().anyMatch(ClusterBootstrapTest::hasLedPartition));

      misconfigured.start();

      Conditions.waitUntil(
          "a node exits", () -> !cluster.getNodes().stream().allMatch(LocalNode::isAlive));
      assertThat(cluster.getNodes().stream().filter(LocalNode::isAlive))
          .as("running nodes")
          .isEqualTo(majority);
      assertThat(misconfigured.getLogFile()).content().contains("nodes [3]", "nodes [1, 2, 3]");
    }
  }

  @Test
  void hashSeedIsIndependentOfTheClusterId() throws IOException {
    try (LocalCluster cluster = createCluster(1)) {
      cluster.start();
      LocalNode node = cluster.getNode(1);
      node.stop();
      UUID clusterId =
          ServerConfiguration.load(node.getConfigurationFile()).placement().clusterId();
      String publicSeed =
          Long.toHexString(
              clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits());

      // The name of each column family ends with its hash seed.
      try (var manifests =
          Files.newDirectoryStream(
              node.getDataDirectory().resolve("state/rocksdb"), "MANIFEST-*")) {
        for (Path manifest : manifests) {
          assertThat(Files.readString(manifest, ISO_8859_1))
              .withFailMessage("the hash seed derives from the cluster id")
              .doesNotContain(publicSeed);
        }
      }
    }
  }

  private void bootstrapWithOneReplica(LocalNode node) throws IOException {
    Path file = node.getConfigurationFile();
    Files.writeString(
        file, Files.readString(file).replaceAll("cluster.replicas *= *3", "cluster.replicas = 1"));
    Files.move(node.getDataDirectory(), directory.resolve("unused"));
    DockslipServer.bootstrap(ServerConfiguration.load(file));
  }

  private static boolean hasLedPartition(LocalNode node) {
    try {
      return Files.readString(node.getLogFile()).contains("leads partition");
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private LocalCluster createCluster(int nodeCount) {
    return LocalCluster.builder(directory)
        .nodeCount(nodeCount)
        .replicaCount(nodeCount)
        .partitionCount(3)
        .applicationProvider(ScriptedApplication.class)
        .applicationProperty(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1/unused")
        .setting("log.retention", "8MiB")
        .setting("limits.min-free-disk", "16MiB")
        .jvmOptions(ScriptedCluster.JVM_OPTIONS)
        .create();
  }
}
