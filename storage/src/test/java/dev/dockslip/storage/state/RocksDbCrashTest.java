package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.installRows;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that writes checkpoints and installs snapshots, and verifies what remains. */
final class RocksDbCrashTest {
  private static final int KILL_COUNT = 6;

  @TempDir Path directory;

  @Test
  @Timeout(300)
  void rowsMatchTheirCheckpointAndNoFileLeaksAfterEachKill() throws Exception {
    Path storeDirectory = directory.resolve("store");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    SplittableRandom random = new SplittableRandom(1);
    for (int kill = 0; kill < KILL_COUNT; kill++) {
      Process process = startProcess(Writer.class, storeDirectory, temporaryDirectory);
      long confirmedIndex = 0;
      try (BufferedReader output = process.inputReader(UTF_8)) {
        confirmedIndex = Long.parseLong(output.readLine());
        Thread.sleep(random.nextInt(300));
        process.toHandle().destroyForcibly();
        confirmedIndex = output.lines().mapToLong(Long::parseLong).max().orElse(confirmedIndex);
      } finally {
        process.destroyForcibly().waitFor();
      }

      try (StateStore store =
              RocksDbStateStore.open(
                  storeDirectory, StateStoreSettings.DEFAULT, /* hashSeed= */ 0);
          PartitionStore partition = store.openPartition(0)) {
        long index = partition.getCheckpoint().index();
        assertThat(index).isBetween(confirmedIndex, confirmedIndex + 1);
        assertThat(readAllRows(partition)).isEqualTo(createRows(index));
      }
      assertThat(temporaryDirectory).isEmptyDirectory();
      assertThat(storeDirectory.resolve("scratch")).isEmptyDirectory();
    }
  }

  static Process startProcess(Class<?> mainClass, Path storeDirectory, Path temporaryDirectory)
      throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + temporaryDirectory,
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            storeDirectory.toString())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static Map<String, String> createRows(long index) {
    Map<String, String> rows = new HashMap<>();
    for (int key = 0; key < 500; key++) {
      rows.put(POINT + key, "value " + index);
      rows.put("q" + index + "/" + key, "");
    }
    return rows;
  }

  /** Prints each index once it is durable. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) {
      StateStore store =
          RocksDbStateStore.open(
              Path.of(arguments[0]), StateStoreSettings.DEFAULT, /* hashSeed= */ 0);
      while (!System.out.checkError()) {
        try (PartitionStore partition = store.openPartition(0)) {
          long index = partition.getCheckpoint().index() + 1;
          if (index % 12 == 0) {
            installRows(store, 0, index, createRows(index)).close();
          } else {
            RowCache cache = new RowCache(partition);
            cache.deletePrefix(toBytes("q"));
            createRows(index).forEach((key, value) -> cache.put(toBytes(key), toBytes(value)));
            partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
          }
          System.out.println(index);
        }
      }
    }
  }
}
