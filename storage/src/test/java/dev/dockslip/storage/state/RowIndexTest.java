package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store with many more rows than its index has heap for. */
final class RowIndexTest {
  private static final long INDEX_BYTES = 400 * RowIndex.HEAP_BYTES_PER_RESIDENT_ROW;

  @TempDir Path parent;

  private final Map<String, String> expectedRows = new HashMap<>();
  private RocksDbStateStore store;
  private PartitionStore partition;

  @BeforeEach
  void openStore() throws IOException {
    StateStoreSettings settings = new StateStoreSettings(1 << 20, INDEX_BYTES);
    store = StoreRepair.openOrRepair(parent.resolve("state"), settings, /* hashSeed= */ 0);
    partition = store.openPartition(0);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void collidingAndOtherRowsSurviveSpillsAndRestartsWithinTheBudget() throws IOException {
    List<String> keys = findCollidingKeys(200);
    IntStream.range(0, 1000).forEach(index -> keys.add(POINT + "other" + index));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 1; index <= 30; index++) {
      RowCache cache = new RowCache(partition);
      for (int count = random.nextInt(400); count > 0; count--) {
        String key = keys.get(random.nextInt(keys.size()));
        if (random.nextInt(4) > 0) {
          assertThat(getValue(cache, key)).isEqualTo(expectedRows.get(key));
        }
        if (random.nextInt(4) == 0) {
          cache.delete(toBytes(key));
          expectedRows.remove(key);
        } else {
          expectedRows.put(key, key + "/" + index);
          cache.put(toBytes(key), toBytes(expectedRows.get(key)));
        }
      }
      partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
      if (index % 7 == 0) {
        reopenStore();
      }
      assertThat(store.estimateIndexBytes()).isLessThanOrEqualTo(INDEX_BYTES);
      assertThat(keys)
          .allSatisfy(key -> assertThat(getValue(partition, key)).isEqualTo(expectedRows.get(key)));
      assertRows(random.nextInt(1, 100));
    }
  }

  @Test
  void restartIndexesOnlyTheRowsThatTheFileLacks() throws IOException {
    putRows(1, 5000);
    putRows(2, 10);

    reopenStore();

    assertThat(store.estimateIndexBytes()).isEqualTo(10 * RowIndex.HEAP_BYTES_PER_RESIDENT_ROW);
    assertRows(500);
  }

  @Test
  void missingTruncatedOrOutdatedFileIsRebuilt() throws IOException {
    putRows(1, 2000);
    Path file = findIndexFile();
    byte[] outdated = Files.readAllBytes(file);
    putRows(2, 500);
    byte[] current = Files.readAllBytes(file);
    assertThat(current).isNotEqualTo(outdated);

    for (byte[] bytes :
        List.of(outdated, new byte[0], Arrays.copyOf(current, current.length - 1))) {
      closeStore();
      Files.write(file, bytes);
      openStore();
      assertRows(500);
    }
    closeStore();
    Files.delete(file);
    openStore();
    assertRows(500);
    assertThat(store.estimateIndexBytes()).isLessThanOrEqualTo(INDEX_BYTES);
  }

  /** A copy of a running store can have such a file. It lacks rows that have died since. */
  @Test
  void fileThatIsNewerThanTheCheckpointHidesNoRow() throws IOException {
    putRows(1, 2000);
    closeStore();
    Path backup = parent.resolve("backup");
    try (Stream<Path> paths = Files.walk(parent.resolve("state"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(parent.resolve("state").relativize(path)));
      }
    }
    openStore();
    Map<String, String> laterRows = new HashMap<>();
    IntStream.range(0, 500).forEach(key -> laterRows.put(POINT + key, "later"));
    writeRows(partition, 2, laterRows);
    byte[] newerFile = Files.readAllBytes(findIndexFile());
    closeStore();
    StoreDirectory.deleteTree(parent.resolve("state"));
    Files.move(backup, parent.resolve("state"));
    Files.write(findIndexFile(), newerFile);

    openStore();

    assertRows(500);
  }

  @Test
  void damagedPageIsReportedAndItsRepairLosesNoRow() throws IOException {
    putRows(1, 2000);
    byte[] bytes = Files.readAllBytes(findIndexFile());
    bytes[5] ^= 1;
    Files.write(findIndexFile(), bytes);

    assertThatThrownBy(() -> assertRows(500)).isInstanceOf(CorruptStateStoreException.class);
    reopenStore();

    assertRows(500);
  }

  @Test
  void fileShrinksWithDeletionsAndIsDeletedWithItsPartition() throws IOException {
    putRows(1, 5000);
    Path file = findIndexFile();
    RowCache cache = new RowCache(partition);
    IntStream.range(100, 5000).forEach(key -> cache.delete(toBytes(POINT + key)));

    partition.writeCheckpoint(new Checkpoint(2, 1), cache.freezeChanges());

    assertThat(Files.size(file)).isLessThan(5000);
    partition.close();
    store.deletePartition(0);
    assertThat(file.getParent()).isEmptyDirectory();
  }

  private void putRows(int checkpointIndex, int rowCount) {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, rowCount).forEach(key -> rows.put(POINT + key, key + "/" + checkpointIndex));
    writeRows(partition, checkpointIndex, rows);
    expectedRows.putAll(rows);
  }

  private void assertRows(int pageSize) {
    assertThat(TestRows.listPointKeys(new RowCache(partition), pageSize).stream().sorted().toList())
        .isEqualTo(expectedRows.keySet().stream().sorted().toList());
    expectedRows.forEach((key, value) -> assertThat(getValue(partition, key)).isEqualTo(value));
    assertThat(TestRows.readAllRows(partition).equals(expectedRows)).isTrue();
  }

  private List<String> findCollidingKeys(int pairCount) {
    List<String> keys = new ArrayList<>();
    Map<Integer, Integer> numbersByHash = new HashMap<>();
    for (int number = 0; keys.size() < 2 * pairCount; number++) {
      int hash = partition.getKeyHasher().hashKey(toBytes(POINT + number));
      Integer other = numbersByHash.put(hash, number);
      if (other != null) {
        keys.addAll(List.of(POINT + other, POINT + number));
      }
    }
    return keys;
  }

  private Path findIndexFile() throws IOException {
    try (Stream<Path> files = Files.list(parent.resolve("state/segments"))) {
      return files.filter(file -> file.toString().endsWith(".index")).findAny().orElseThrow();
    }
  }

  private void reopenStore() throws IOException {
    closeStore();
    openStore();
  }
}
