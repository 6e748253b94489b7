package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.readChunks;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 1L << 30})
final class PointRowStoreTest {
  @Parameter long rowIndexBytes;
  @TempDir Path directory;

  private StateStore store;
  private PartitionStore partition;

  @BeforeEach
  void openStore() {
    store =
        RocksDbStateStore.open(
            directory, new StateStoreSettings(1 << 20, rowIndexBytes), /* hashSeed= */ 0);
    partition = store.openPartition(0);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysWithTheSameHashStayDistinct(boolean readsBeforeWriting) {
    List<String> keys = findCollidingKeys();
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> expected = new HashMap<>();
    for (int index = 1; index <= 40; index++) {
      RowCache cache = new RowCache(partition);
      for (String key : keys) {
        if (readsBeforeWriting) {
          assertThat(getValue(cache, key)).isEqualTo(expected.get(key));
        }
        int choice = random.nextInt(4);
        if (choice == 0) {
          cache.delete(toBytes(key));
          expected.remove(key);
        } else if (choice > 1) {
          cache.put(toBytes(key), toBytes(key + index));
          expected.put(key, key + index);
        }
      }
      partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
      if (index % 10 == 0) {
        reopenStore();
      }

      assertThat(readAllRows(partition)).isEqualTo(expected);
    }
  }

  @Test
  void diskUseAndFileCountLevelOffUnderChurn() throws IOException {
    int keyCount = 2000;
    int valueBytes = 1000;
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> expected = new HashMap<>();
    String[] keys = new String[keyCount];
    RowCache cache = new RowCache(partition);
    for (int index = 1; index <= 60; index++) {
      for (int slot = 0; slot < keyCount; slot += index == 1 ? 1 : random.nextInt(1, 20)) {
        if (keys[slot] != null) {
          cache.delete(toBytes(keys[slot]));
          expected.remove(keys[slot]);
        }
        keys[slot] = POINT + slot + (random.nextBoolean() ? "/" + index : "");
        expected.put(keys[slot], createRandomText(random, valueBytes));
        cache.put(toBytes(keys[slot]), toBytes(expected.get(keys[slot])));
      }
      partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
      cache.releaseFrozenChanges();

      assertThat(listSegments()).hasSizeLessThanOrEqualTo(10);
      assertThat(listSegments().stream().mapToLong(file -> file.toFile().length()).sum())
          .isLessThan((long) (1.65 * keyCount * valueBytes));
    }
    reopenStore();

    assertThat(readAllRows(partition).equals(expected)).isTrue();
  }

  @Test
  void unchangedRowsAreNotRewrittenEvenIfTheyAreRead() throws IOException {
    writeRows(
        partition, 1, Map.of(POINT + "large", createRandomText(new SplittableRandom(1), 5 << 20)));
    Path largeSegment = listSegments().getFirst();

    for (int index = 2; index < 30; index++) {
      RowCache cache = new RowCache(partition);
      assertThat(cache.get(toBytes(POINT + "large"))).hasSize(5 << 20);
      cache.put(toBytes(POINT + index), toBytes("small"));
      partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
    }

    assertThat(listSegments())
        .filteredOn(file -> file.toFile().length() > 10_000)
        .containsExactly(largeSegment);
  }

  @Test
  void snapshotOfSeveralSegmentsOutlivesTheirCollection() throws IOException {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, RowSegment.MAX_ROW_COUNT + 10).forEach(key -> rows.put(POINT + key, "old"));
    writeRows(partition, 1, rows);
    List<Path> oldSegments = listSegments();

    try (SnapshotReader reader = partition.openSnapshot();
        SnapshotWriter writer = store.createSnapshotWriter(1)) {
      Map<String, String> newRows = new HashMap<>(rows);
      newRows.replaceAll((_, _) -> "new");
      writeRows(partition, 2, newRows);
      readChunks(reader, 1 << 20).forEach(writer::writeChunk);

      assertThat(readAllRows(writer.install(reader.getCheckpoint())).equals(rows)).isTrue();
    }
    assertThat(listSegments()).hasSize(4).doesNotContainAnyElementsOf(oldSegments);
  }

  @Test
  void readsOnAnotherThreadFindEveryRowWhileSegmentsAreCollected() {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 2000).forEach(key -> rows.put(POINT + key, "kept"));
    writeRows(partition, 1, rows);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 2; index < 60; index++) {
                RowCache cache = new RowCache(partition);
                for (int key = index % 7; key < 2000; key += 1 + index % 3) {
                  cache.put(toBytes(POINT + key), toBytes("kept"));
                  cache.put(toBytes(POINT + key + "/" + index), new byte[10]);
                  cache.delete(toBytes(POINT + key + "/" + (index - 1)));
                }
                partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
              }
            });

    do {
      assertThat(rows.keySet()).allMatch(key -> "kept".equals(getValue(partition, key)));
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void interruptedThreadReadsWithoutClosingTheFile() {
    writeRows(partition, 1, Map.of(POINT + "a", "1"));

    Thread.currentThread().interrupt();
    String value = getValue(partition, POINT + "a");

    assertThat(Thread.interrupted()).isTrue();
    assertThat(value).isEqualTo("1");
    assertThat(getValue(partition, POINT + "a")).isEqualTo("1");
  }

  @Test
  void everyDamagedByteOrTruncationOfASegmentIsCorruption() throws IOException {
    writeRows(partition, 1, Map.of(POINT + "a", "1"));
    Path segment = listSegments().getFirst();
    byte[] intact = Files.readAllBytes(segment);

    for (int offset = 0; offset < intact.length; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      for (byte[] bytes : List.of(damaged, Arrays.copyOf(intact, offset))) {
        Files.write(segment, bytes);
        assertCorruption();
      }
    }
    Files.delete(segment);
    assertCorruption();
  }

  @Test
  void collectionDoesNotCopyADamagedRow() throws IOException {
    writeRows(partition, 1, Map.of(POINT + "a", "1", POINT + "b", "kept"));
    Path segment = listSegments().getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[TestRows.toText(bytes).indexOf("kept")] ^= 1;
    Files.write(segment, bytes);
    RowCache cache = new RowCache(partition);
    cache.delete(toBytes(POINT + "a"));

    assertThatThrownBy(() -> partition.writeCheckpoint(new Checkpoint(2, 1), cache.freezeChanges()))
        .isInstanceOf(CorruptStateStoreException.class);
    assertThatThrownBy(this::reopenStore).isInstanceOf(CorruptStateStoreException.class);
  }

  @Test
  void abandonedSnapshotsAndDeletedPartitionsLeaveNoSegment() throws IOException {
    byte[] chunk = TestRows.createChunks(1, Map.of(POINT + "a", "1")).getFirst();
    try (SnapshotWriter writer = store.createSnapshotWriter(1)) {
      writer.writeChunk(chunk);
    }
    writeRows(partition, 1, Map.of(POINT + "a", "1"));
    partition.close();
    store.deletePartition(0);
    assertThat(listSegments()).isEmpty();

    store.createSnapshotWriter(1).writeChunk(chunk);
    assertThat(listSegments()).hasSize(1);
    reopenStore();
    assertThat(listSegments()).isEmpty();
  }

  @Test
  void failedCheckpointLeaksIntoNoSnapshotOrLaterCheckpoint() throws IOException {
    writeRows(partition, 1, Map.of(POINT + "a", "1"));
    Path scratch = directory.resolve("scratch");
    Path movedScratch = Files.move(scratch, directory.resolve("moved"));
    assertThatThrownBy(() -> writeRows(partition, 2, Map.of(POINT + "a", "2")))
        .isInstanceOf(StateStoreException.class);
    Files.move(movedScratch, scratch);

    assertThatThrownBy(partition::openSnapshot).isInstanceOf(StateStoreException.class);
    assertThatThrownBy(() -> writeRows(partition, 3, Map.of(POINT + "b", "3")))
        .isInstanceOf(StateStoreException.class);
    reopenStore();
    assertThat(partition.getCheckpoint().index()).isEqualTo(1);
    assertThat(readAllRows(partition)).isEqualTo(Map.of(POINT + "a", "1"));
    assertThat(listSegments()).hasSize(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void closedStoreHasNoOpenSegment() throws IOException {
    writeRows(partition, 1, Map.of(POINT + "a", "1"));
    File segment = listSegments().getFirst().toFile().getCanonicalFile();
    assertThat(listOpenFiles()).contains(segment);

    store.close();

    assertThat(listOpenFiles()).doesNotContain(segment);
  }

  @Test
  void reclamationRewritesNoTableFileUnlessRowsWereDeleted() throws IOException {
    writeRows(partition, 1, Map.of("a", "1", POINT + "header", "1"));
    partition.reclaimSpace();
    writeRows(partition, 2, Map.of("b", "2", POINT + "header", "2"));
    File database = directory.resolve("rocksdb").toFile();
    String[] tableFiles = database.list((_, name) -> name.endsWith(".sst"));

    partition.reclaimSpace();

    assertThat(database.list()).contains(tableFiles);
  }

  @Test
  void rewritingAllPriorityRowsLeavesTheSegmentOfTheOthers() throws IOException {
    RowCache cache = new RowCache(partition, Long.MAX_VALUE, key -> key[1] == 'p');
    List<Path> previousSegments = List.of();
    for (int index = 1; index <= 2; index++) {
      previousSegments = listSegments();
      for (int rowIndex = 0; rowIndex < RowSegment.MAX_ROW_COUNT / 8; rowIndex++) {
        cache.put(toBytes(POINT + "p" + rowIndex), toBytes("value " + index));
        if (index == 1) {
          cache.put(toBytes(POINT + "o" + rowIndex), toBytes("value"));
        }
      }
      partition.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
      cache.releaseFrozenChanges();
    }

    assertThat(previousSegments).hasSize(2);
    assertThat(listSegments()).hasSize(2).filteredOn(previousSegments::contains).hasSize(1);
  }

  private static List<File> listOpenFiles() throws IOException {
    List<File> files = new ArrayList<>();
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      files.add(descriptor.getCanonicalFile());
    }
    return files;
  }

  private void assertCorruption() throws IOException {
    assertThatThrownBy(
            () -> {
              reopenStore();
              getValue(partition, POINT + "a");
              if (rowIndexBytes < RowIndex.HEAP_BYTES_PER_RESIDENT_ROW) {
                // A start does not read the footer of a segment that the index's file covers.
                partition.writeCheckpoint(
                    new Checkpoint(2, 1), new RowCache(partition).freezeChanges());
              }
            })
        .isInstanceOf(CorruptStateStoreException.class);
    Files.delete(directory.resolve("CORRUPT"));
  }

  private List<String> findCollidingKeys() {
    Map<Integer, String> keysByHash = new HashMap<>();
    for (int index = 0; ; index++) {
      String key = POINT + index;
      String other = keysByHash.put(partition.getKeyHasher().hashKey(toBytes(key)), key);
      if (other != null) {
        return List.of(other, key);
      }
    }
  }

  private static String createRandomText(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return TestRows.toText(bytes);
  }

  private void reopenStore() {
    closeStore();
    openStore();
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("segments"))) {
      return files.filter(file -> file.toString().endsWith(".rows")).toList();
    }
  }
}
