package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the steps of docs/backup.md#losing-a-region, with directories as the stores. */
class RegionLossTest {
  private static final String KEY = "key";

  @TempDir Path directory;

  @Test
  void clusterContinuesFromAReplicaOfItsArchive() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Map<String, String> settings = new TreeMap<>();
    settings.put("archive.uri", archive.toString());
    settings.put("archive.upload-interval", "200ms");
    Path oldFile = directory.resolve("old/node-1.properties");
    try (ScriptedCluster cluster =
        new ScriptedCluster(
            LocalCluster.builder(directory.resolve("old")).nodeCount(1), settings)) {
      cluster.runScript(KEY, Step.Action.INCREMENT.toStep());
      waitUntilRestorable(oldFile, Instant.now());
    }
    Path replica = Files.move(archive, directory.resolve("replica"));

    settings.put("archive.uri", Files.createDirectory(directory.resolve("new-archive")).toString());
    settings.putAll(RestoreCommand.findClusterSettings(replica.toString(), settings));
    LocalClusterBuilder builder =
        LocalCluster.builder(Files.createDirectory(directory.resolve("new")))
            .nodeCount(1)
            .founder(_ -> {});
    settings.forEach(builder::setting);
    builder.applicationProvider(ScriptedApplication.class).create().close();
    Path file = directory.resolve("new/node-1.properties");
    assertThat(runCommand("backup", "verify", "--config", file, "--from", replica).expectSuccess())
        .contains("Problems: 0");
    assertThat(runCommand("restore", "--config", file, "--from", replica).expectSuccess())
        .contains("All calls wait");

    try (ScriptedCluster cluster = new ScriptedCluster(directory.resolve("new"), settings)) {
      runCommand("enable-calls", "--accept-loss", "--data-directory", directory.resolve("new"))
          .expectSuccess();
      cluster.runScript(KEY, Step.Action.INCREMENT.toStep());
      assertThat(
              awaitResult(
                  cluster
                      .client
                      .getStateReader()
                      .readValue(ScriptedApplication.SCRIPTS, KEY, ScriptedApplication.COUNT)))
          .contains(2);
      waitUntilRestorable(file, Instant.now());
    }
    // The node was killed, so it may have left an unfinished write, which expires at any age.
    ServerConfiguration node = ServerConfiguration.load(file);
    try (ObjectStore store = node.archive().openStore()) {
      Archive newArchive = new Archive(store, node.placement().clusterId());
      newArchive.deleteObjects(newArchive.listIncompleteUploads());
    }
    assertThat(
            runCommand("backup", "expire", "--config", file, "--keep-days", "30").expectSuccess())
        .contains("Deleted 0 objects");
    // The days count from the last upload, because this machine's clock may be fast.
    assertThat(runCommand("backup", "expire", "--config", file, "--keep-days", "1").expectSuccess())
        .isEqualTo(runCommand("backup", "expire", "--config", file, "--keep-days", "1").output());
    runCommand("backup", "expire", "--config", file, "--keep-days", "0").expectError("at least 1");
    runCommand("backup", "expire", "--config", file).expectError("--keep-days or --keep-from");
  }

  static void waitUntilRestorable(Path file, Instant time) {
    ServerConfiguration node = ServerConfiguration.load(file);
    waitUntil(
        "the archive is complete until " + time,
        () -> {
          try (ObjectStore store = node.archive().openStore()) {
            Archive archive = new Archive(store, node.placement().clusterId());
            Instant completeTime =
                ArchiveVerifier.verifyArchive(archive, Runnable::run, Runnable::run)
                    .restorableUntil();
            return completeTime != null && completeTime.isAfter(time);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }
}
