package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

final class FormatMigrationTest {
  private static final int PARTITION_COUNT = 12;

  @TempDir Path directory;

  @Test
  @Timeout(300)
  void migrationFromFormat1SurvivesKills() throws Exception {
    writeFormat1Store();
    SplittableRandom random = new SplittableRandom(1);

    for (int segmentCount = 1; segmentCount <= 7; segmentCount += 2) {
      Process process =
          RocksDbCrashTest.startProcess(Opener.class, directory, directory.resolve("tmp"));
      try {
        while (countSegments() < segmentCount) {
          assertThat(process.isAlive()).isTrue();
          Thread.sleep(1);
        }
        Thread.sleep(random.nextInt(10));
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertThat(directory.resolve("FORMAT")).content().contains("format 2");
    }

    try (StateStore store = openStore(directory, 1)) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        assertThat(store.openPartition(partition).getCheckpoint()).isEqualTo(new Checkpoint(9, 2));
        assertThat(readAllRows(store.openPartition(partition)).equals(createRows(partition)))
            .isTrue();
      }
    }
    assertThat(countSegments()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void rowsSurviveAnotherHashSeed() {
    try (StateStore store = openStore(directory, 1)) {
      writeRows(store.openPartition(0), 1, createRows(0));
    }

    try (StateStore store = openStore(directory, -2)) {
      assertThat(readAllRows(store.openPartition(0)).equals(createRows(0))).isTrue();
    }
  }

  private void writeFormat1Store() throws Exception {
    openStore(directory, 1).close();
    Files.createDirectory(directory.resolve("tmp"));
    Files.writeString(directory.resolve("FORMAT"), "dockslip state store format 1\n");
    try (Options options = new Options();
        FlushOptions flushOptions = new FlushOptions();
        WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        RocksDB db = RocksDB.open(options, directory.resolve("rocksdb").toString())) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        byte[] name = toBytes(partition + "-" + (partition + 1));
        try (ColumnFamilyHandle family = db.createColumnFamily(new ColumnFamilyDescriptor(name))) {
          db.put(family, writeOptions, RowKeys.CHECKPOINT_KEY, new Checkpoint(9, 2).encode());
          for (Map.Entry<String, String> row : createRows(partition).entrySet()) {
            db.put(family, writeOptions, toBytes(row.getKey()), toBytes(row.getValue()));
          }
          db.flush(flushOptions, family);
        }
      }
    }
  }

  private long countSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("segments"))) {
      return files.count();
    }
  }

  private static StateStore openStore(Path directory, long hashSeed) {
    return RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT, hashSeed);
  }

  /** Includes the least point key, and one that has the form of a manifest row's. */
  private static Map<String, String> createRows(int partition) {
    Map<String, String> rows = new HashMap<>(Map.of("\0\0", "least", "\0".repeat(8) + "\1", "1"));
    for (int key = 0; key < 3000; key++) {
      rows.put(POINT + key, partition + "/" + key);
      rows.put("q" + key, "");
    }
    return rows;
  }

  static final class Opener {
    private Opener() {}

    public static void main(String[] arguments) throws InterruptedException {
      try (StateStore _ = openStore(Path.of(arguments[0]), 1)) {
        Thread.sleep(Duration.ofMinutes(1));
      }
    }
  }
}
