package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.cli.BackupFixture.CARRIERS;
import static dev.dockslip.server.cli.BackupFixture.ERASED_KEY;
import static dev.dockslip.server.cli.BackupFixture.SHIPMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.Fixture;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the data directory and the backup of a node to a new file for {@link BackupFormatTest}. It
 * runs only by name; docs/formats.md has the command.
 */
class BackupFixtureWriter {
  @Test
  void writeFixture(@TempDir Path directory) throws IOException {
    Path file = Path.of(System.getProperty("fixture.file"));
    assertThat(file).as("a stored fixture is never replaced").doesNotExist();

    try (LocalCluster cluster =
            BackupFixture.configureCluster(directory)
                .setting("erasure.deadline", BackupFixture.ERASURE_DEADLINE)
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      try (Producer producer =
          client.openProducer(ProducerSettings.named(BackupFixture.PRODUCER))) {
        awaitResult(producer.submit(SHIPMENTS, ERASED_KEY, CARRIERS.getLast()));
        submitToEachKey(producer, CARRIERS.getFirst());
        waitUntil(
            "the partition is split",
            () ->
                CommandResult.runCommand("partition", "split", 0, "--data-directory", directory)
                        .exitStatus()
                    == 0);
        submitToEachKey(producer, CARRIERS.getLast());
      }
      awaitResult(client.getAdmin().eraseKey(SHIPMENTS.name(), ERASED_KEY));
      RegionLossTest.waitUntilRestorable(cluster.getNode(1).getConfigurationFile(), Instant.now());
      cluster.getNode(1).stop();
    }

    try (FileSystem zip = FileSystems.newFileSystem(file, Map.of("create", true))) {
      Fixture.copyDirectory(directory.resolve("node-1"), zip.getPath("/node-1"));
      Fixture.copyDirectory(directory.resolve("archive"), zip.getPath("/archive"));
    }
  }

  private static void submitToEachKey(Producer producer, String carrier) {
    BackupFixture.KEYS.forEach(key -> awaitResult(producer.submit(SHIPMENTS, key, carrier)));
  }
}
