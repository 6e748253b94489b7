package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.cli.BackupFixture.CARRIERS;
import static dev.dockslip.server.cli.BackupFixture.ERASED_KEY;
import static dev.dockslip.server.cli.BackupFixture.KEYS;
import static dev.dockslip.server.cli.BackupFixture.SHIPMENT;
import static dev.dockslip.server.cli.BackupFixture.SHIPMENTS;
import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ListedKey;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.Fixture;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Continues from the backups and data directories that releases have written after a split and an
 * erasure. Every release must pass this with the stored files unchanged.
 */
class BackupFormatTest {
  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    return Fixture.listFiles(Path.of("src/test/backup-fixtures"));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresAStoredBackup(Path fixture) throws IOException {
    try (LocalCluster cluster = extractFixture(fixture, "archive").create()) {
      Path file = cluster.getNode(1).getConfigurationFile();
      assertThat(runCommand("backup", "verify", "--config", file).expectSuccess())
          .contains("Problems: 0");
      // An empty state directory, here on another volume, is no data.
      Path volume = Files.createDirectory(directory.resolve("volume"));
      Path dataDirectory = Files.createDirectories(cluster.getNode(1).getDataDirectory());
      Files.createSymbolicLink(dataDirectory.resolve("state"), volume);
      runCommand("restore", "--config", file).expectSuccess();
      assertThat(volume).isNotEmptyDirectory();
      cluster.start();
      checkContents(cluster);
      checkJournals(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void continuesFromAStoredDataDirectory(Path fixture) throws IOException {
    try (LocalCluster cluster = extractFixture(fixture, "archive", "node-1").create()) {
      cluster.startAndRecover();
      checkContents(cluster);
      checkJournals(cluster);
    }
  }

  /** Whether the journals outlast the start depends on the fixture's age. */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void continuesFromAStoredPurgeMark(Path fixture) throws IOException {
    try (LocalCluster cluster =
        extractFixture(fixture, "archive", "node-1")
            .setting("erasure.deadline", BackupFixture.ERASURE_DEADLINE)
            .create()) {
      cluster.startAndRecover();
      checkContents(cluster);
    }
  }

  /** Whether {@code backup verify} passes under that deadline depends on the fixture's age. */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresAStoredBackupUnderItsErasureDeadline(Path fixture) throws IOException {
    try (LocalCluster cluster =
        extractFixture(fixture, "archive")
            .setting("erasure.deadline", BackupFixture.ERASURE_DEADLINE)
            .create()) {
      runCommand("restore", "--config", cluster.getNode(1).getConfigurationFile()).expectSuccess();
      cluster.start();
      checkContents(cluster);
      checkJournals(cluster);
    }
  }

  private LocalClusterBuilder extractFixture(Path fixture, String... names) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      for (String name : names) {
        Fixture.copyDirectory(zip.getPath("/", name), directory.resolve(name));
      }
    }
    return BackupFixture.configureCluster(directory).founder(_ -> {});
  }

  private static void checkContents(LocalCluster cluster) {
    try (DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
        Producer producer = client.openProducer(ProducerSettings.named(BackupFixture.PRODUCER))) {
      assertThat(client.getPlacement().partitions()).hasSize(2);
      assertThat(producer.getResumePosition()).isEqualTo(1 + 2 * KEYS.size());
      KeyQuery query =
          KeyQuery.of(SHIPMENTS)
              .where(BackupFixture.CARRIER, KeyQuery.Comparison.EQUAL, CARRIERS.getLast());
      assertThat(awaitResult(client.getKeyReader().listKeys(query, null, 1000)).keys())
          .map(ListedKey::getKey)
          .containsExactlyInAnyOrderElementsOf(KEYS);
      for (String key : KEYS) {
        assertThat(awaitResult(client.getStateReader().readValue(SHIPMENTS, key, SHIPMENT)))
            .contains(new BackupFixture.Shipment(CARRIERS.getLast(), 2));
      }
      assertThat(awaitResult(client.getStateReader().readValue(SHIPMENTS, ERASED_KEY, SHIPMENT)))
          .isEmpty();
      assertThat(countJournalRecords(client, ERASED_KEY)).isZero();
    }
  }

  private static void checkJournals(LocalCluster cluster) {
    try (DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      KEYS.forEach(key -> assertThat(countJournalRecords(client, key)).as(key).isEqualTo(2));
    }
  }

  private static int countJournalRecords(DockslipClient client, String key) {
    return awaitResult(client.getJournalReader().readJournal(SHIPMENTS.name(), key, 10))
        .records()
        .size();
  }
}
