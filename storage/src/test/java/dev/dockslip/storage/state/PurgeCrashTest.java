package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.writeRows;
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

/**
 * Kills a process that purges deleted rows while it writes checkpoints. {@code -Dpurge.kills=N}
 * kills it more often.
 */
final class PurgeCrashTest {
  private static final int KEY_COUNT = 500;
  private static final StateStoreSettings SETTINGS =
      new StateStoreSettings(1L << 20, 1L << 20, /* isPurged= */ true);

  @TempDir Path directory;

  @Test
  @Timeout(900)
  void rowsMatchTheirCheckpointAfterEachKill() throws Exception {
    Path storeDirectory = directory.resolve("store");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    SplittableRandom random = new SplittableRandom(1);
    for (int kill = 0; kill < Integer.getInteger("purge.kills", 3); kill++) {
      Process process =
          RocksDbCrashTest.startProcess(Writer.class, storeDirectory, temporaryDirectory);
      long confirmedIndex = 0;
      try (BufferedReader output = process.inputReader(UTF_8)) {
        // The second checkpoint is the first that overwrites rows.
        for (int count = random.nextInt(2, 6); count > 0; count--) {
          confirmedIndex = Long.parseLong(output.readLine());
        }
        Thread.sleep(random.nextInt(100));
        assertThat(process.isAlive()).isTrue();
        process.toHandle().destroyForcibly();
        confirmedIndex = output.lines().mapToLong(Long::parseLong).max().orElse(confirmedIndex);
      } finally {
        process.destroyForcibly().waitFor();
      }

      try (StateStore store = RocksDbStateStore.open(storeDirectory, SETTINGS, /* hashSeed= */ 0);
          PartitionStore partition = store.openPartition(0)) {
        long index = partition.getCheckpoint().index();
        assertThat(index).isBetween(confirmedIndex, confirmedIndex + 1);
        Map<String, String> expectedRows = new HashMap<>();
        for (long earlierIndex = 1; earlierIndex <= index; earlierIndex++) {
          expectedRows.putAll(createChanges(earlierIndex));
        }
        assertThat(readAllRows(partition)).isEqualTo(expectedRows);
      }
    }
  }

  /** Changes some of the rows, so that most segments have both live and dead ones. */
  private static Map<String, String> createChanges(long index) {
    Map<String, String> rows = new HashMap<>();
    new SplittableRandom(index)
        .ints(KEY_COUNT / 5, 0, KEY_COUNT)
        .forEach(key -> rows.put((key % 2 == 0 ? POINT : "q") + key, "value " + index));
    return rows;
  }

  /** Prints each index once it is durable. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(
          (_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
          });
      RocksDbStateStore store =
          RocksDbStateStore.open(Path.of(arguments[0]), SETTINGS, /* hashSeed= */ 0);
      PartitionStore partition = store.openPartition(0);
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  var _ = store.purgeDeletedRows();
                }
              });
      while (!System.out.checkError()) {
        long index = partition.getCheckpoint().index() + 1;
        writeRows(partition, index, createChanges(index));
        System.out.println(index);
        Thread.sleep(10);
      }
    }
  }
}
