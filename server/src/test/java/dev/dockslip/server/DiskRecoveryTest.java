package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.ScriptedApplication.ENTRIES;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes that restart with a lost, corrupt or copied data directory. */
class DiskRecoveryTest {
  private static final int KEY_COUNT = 200;
  private static final int VALUE_BYTES = 100_000;

  @TempDir Path directory;
  private ScriptedCluster cluster;

  /** Writes more than the log retains, so that a recovery needs snapshots. */
  @BeforeEach
  void fillCluster() throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    List<CompletableFuture<Outcome>> submissions = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      submissions.add(
          cluster.submitScript("key-" + index, Action.PUT_ENTRY.with("entry", createValue(index))));
    }
    submissions.forEach(ScriptedCluster::awaitReply);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void dataSurvivesLossOfEachDiskSequentially() throws IOException {
    for (LocalNode node : cluster.nodes.getNodes()) {
      node.kill();
      if (node.getId() == 2) {
        Files.writeString(
            findFile(node.getDataDirectory().resolve("state/rocksdb"), "MANIFEST-"), "damaged");
        Files.writeString(node.getDataDirectory().resolve("state/MIRROR"), "damaged");
      } else {
        Files.move(node.getDataDirectory(), directory.resolve("lost-" + node.getId()));
      }
      cluster.nodes.start();
    }

    checkAllValues();
    assertThat(findFile(cluster.nodes.getNode(2).getDataDirectory(), "state.corrupt-"))
        .isDirectory();
  }

  @Test
  void intactPartitionsSurviveCorruptionThatEveryNodeHasFound() throws IOException {
    cluster.nodes.getNodes().forEach(LocalNode::kill);
    for (LocalNode node : cluster.nodes.getNodes()) {
      Files.writeString(node.getDataDirectory().resolve("state/CORRUPT"), "checksum mismatch");
    }

    cluster.nodes.start();

    checkAllValues();
  }

  @Test
  void dataSurvivesDamageToEveryNodesManifest() throws IOException {
    cluster.nodes.getNodes().forEach(LocalNode::stop);
    for (LocalNode node : cluster.nodes.getNodes()) {
      Files.writeString(
          findFile(node.getDataDirectory().resolve("state/rocksdb"), "MANIFEST-"), "damaged");
    }

    cluster.nodes.start();

    checkAllValues();
  }

  @Test
  void restoredCopiesRepairTheirManifests() throws IOException {
    cluster.nodes.getNodes().forEach(LocalNode::stop);
    for (LocalNode node : cluster.nodes.getNodes()) {
      Files.writeString(
          findFile(node.getDataDirectory().resolve("state/rocksdb"), "MANIFEST-"), "damaged");
      DockslipServer.markRestored(ServerConfiguration.load(node.getConfigurationFile()));
    }

    cluster.nodes.startAndRecover();

    checkAllValues();
  }

  @Test
  void copiedClusterServesAfterARecovery() throws IOException {
    cluster.nodes.getNodes().forEach(LocalNode::stop);
    for (LocalNode node : cluster.nodes.getNodes()) {
      Path original =
          Files.move(node.getDataDirectory(), directory.resolve("original-" + node.getId()));
      try (Stream<Path> files = Files.walk(original)) {
        for (Path file : files.toList()) {
          Files.copy(file, node.getDataDirectory().resolve(original.relativize(file)));
        }
      }
    }

    cluster.nodes.startAndRecover();

    checkAllValues();
  }

  private void checkAllValues() {
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(
              awaitResult(
                  cluster
                      .client
                      .getStateReader()
                      .readMapEntry(SCRIPTS, "key-" + index, ENTRIES, "entry")))
          .contains(createValue(index));
    }
  }

  private static String createValue(int seed) {
    byte[] bytes = new byte[VALUE_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static Path findFile(Path parent, String namePrefix) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(namePrefix))
          .max(Comparator.naturalOrder())
          .orElseThrow();
    }
  }
}
