package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreRepairTest {
  private static final StateStoreSettings SETTINGS =
      new StateStoreSettings(1 << 20, /* rowIndexBytes= */ 1);
  private static final byte[] POINT_KEY = {RowCache.POINT_ROW_TAG, 1};
  private static final byte[] ORDERED_KEY = "ordered".getBytes(UTF_8);
  private static final byte[] VALUE = "value".getBytes(UTF_8);

  @TempDir Path parent;
  private Path directory;
  private List<Path> firstPartitionFiles;

  @BeforeEach
  void writeTwoPartitions() throws IOException {
    directory = parent.resolve("state");
    try (RocksDbStateStore store = openStore()) {
      writeRows(store.openPartition(0));
      try (Stream<Path> files = Files.walk(directory)) {
        firstPartitionFiles = files.toList();
      }
      writeRows(store.openPartition(1));
    }
  }

  @ParameterizedTest
  @CsvSource({".rows, false", ".rows, true", ".sst, false", ".sst, true"})
  void damagedFileCostsOnlyItsPartition(String suffix, boolean isDeleted) throws IOException {
    Path file =
        firstPartitionFiles.stream()
            .filter(path -> path.toString().endsWith(suffix))
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] ^= (byte) 0xFF;
    Files.write(file, bytes);
    if (isDeleted) {
      Files.delete(file);
    }
    assertThatThrownBy(
            () -> {
              try (RocksDbStateStore store = RocksDbStateStore.open(directory, SETTINGS, 0)) {
                assertRows(store.openPartition(0));
              }
            })
        .isInstanceOf(CorruptStateStoreException.class);

    try (RocksDbStateStore store = openStore()) {
      assertThat(store.openPartition(0).getCheckpoint()).isEqualTo(Checkpoint.EMPTY);
      assertRows(store.openPartition(1));
    }
  }

  @Test
  void damagedManifestCostsNoPartitionWithIntactFiles() throws IOException {
    Path database = directory.resolve("rocksdb");
    Path manifest = database.resolve(Files.readString(database.resolve("CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    bytes[0] ^= (byte) 0xFF;
    Files.write(manifest, bytes);

    try (RocksDbStateStore store = openStore()) {
      PartitionStore partition = store.openPartition(1);
      assertThat(partition.getCheckpoint())
          .as("checkpoint of the undamaged partition")
          .isNotEqualTo(Checkpoint.EMPTY);
      assertRows(partition);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, -1", "true, 0", "true, 99", "false, -1", "false, 50"})
  void truncatedOrDeletedManifestCostsNoPartition(boolean isManifest, int remainingPercent)
      throws IOException {
    Path file = isManifest ? findManifest() : directory.resolve("rocksdb/CURRENT");
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    if (remainingPercent >= 0) {
      Files.write(file, Arrays.copyOf(bytes, bytes.length * remainingPercent / 100));
    }

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(0));
      assertRows(store.openPartition(1));
    }
  }

  @Test
  void mirrorNamesNoSegmentThatACheckpointHasDeleted() throws IOException {
    byte[] mirrorAtCrash;
    try (RocksDbStateStore store = openStore()) {
      PartitionStore partition = store.openPartition(2);
      TestRows.writeRows(partition, 1, Map.of(TestRows.POINT + "a", "1"));
      TestRows.writeRows(partition, 2, Map.of(TestRows.POINT + "a", "2"));
      mirrorAtCrash = Files.readAllBytes(directory.resolve("MIRROR"));
    }
    Files.write(directory.resolve("MIRROR"), mirrorAtCrash);
    Files.write(findManifest(), new byte[0]);

    try (RocksDbStateStore store = openStore()) {
      assertThat(TestRows.getValue(store.openPartition(2), TestRows.POINT + "a")).isEqualTo("2");
    }
  }

  @Test
  void restoredCopyWithADamagedManifestKeepsItsRows() throws IOException {
    byte[] bytes = Files.readAllBytes(findManifest());
    bytes[0] ^= (byte) 0xFF;
    Files.write(findManifest(), bytes);

    assertRestoredPartitionHasRows(1);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void restoredCopyWithATruncatedOrDeletedManifestKeepsItsRows(
      boolean isManifest, boolean isDeleted) throws IOException {
    Path file = isManifest ? findManifest() : directory.resolve("rocksdb/CURRENT");
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    if (!isDeleted) {
      Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    }

    StoreDirectory.deleteCorruptionMarker(directory);

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(0));
      assertRows(store.openPartition(1));
    }
  }

  @Test
  void intactManifestIsNotOverwrittenFromTheMirrorOfAnotherHistory() throws IOException {
    Path other = parent.resolve("other");
    try (RocksDbStateStore store = StoreRepair.openOrRepair(other, SETTINGS, /* hashSeed= */ 0)) {
      for (int partition = 2; partition < 6; partition++) {
        writeRows(store.openPartition(partition));
      }
    }
    assertThat(other.resolve("rocksdb").resolve(findManifest().getFileName())).exists();
    Files.write(directory.resolve("MIRROR"), Files.readAllBytes(other.resolve("MIRROR")));

    assertRestoredPartitionHasRows(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".rows"})
  void copyWithANewerMirrorKeepsTheLatestCompleteCheckpointOfEachPartition(String missingSuffix)
      throws IOException {
    byte[] copiedManifest;
    List<Path> missingFiles;
    try (RocksDbStateStore store = openStore()) {
      copiedManifest = Files.readAllBytes(findManifest());
      List<Path> earlierFiles = listFiles(missingSuffix);
      PartitionStore partition = store.openPartition(2);
      writeRows(partition);
      missingFiles = new ArrayList<>(listFiles(missingSuffix));
      missingFiles.removeAll(earlierFiles);
      writeRows(store.openPartition(3));
    }
    Files.write(findManifest(), copiedManifest);
    assertThat(missingFiles).isNotEmpty();
    for (Path file : missingFiles) {
      Files.delete(file);
    }
    List<Path> tableFiles = listTableFiles();

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(0));
      assertRows(store.openPartition(1));
      assertThat(store.openPartition(2).getCheckpoint()).isEqualTo(Checkpoint.EMPTY);
      assertRows(store.openPartition(3));
    }

    try (Stream<Path> files = Files.walk(parent)) {
      assertThat(
              files.filter(file -> file.toString().matches(".*state.corrupt-\\d+/rocksdb/.*sst")))
          .as("table files that were set aside")
          .hasSameSizeAs(tableFiles);
    }
  }

  @Test
  void restoredCopyWhoseManifestIsTruncatedAfterARecordKeepsItsRows() throws IOException {
    byte[] earlierManifest;
    try (RocksDbStateStore store = openStore()) {
      earlierManifest = Files.readAllBytes(findManifest());
      writeRows(store.openPartition(2));
    }
    Files.write(findManifest(), earlierManifest);

    assertRestoredPartitionHasRows(2);
  }

  @Test
  void copyWithAPartialRecordAndANewerMirrorKeepsItsRows() throws IOException {
    int copiedByteCount;
    List<Path> copiedFiles;
    Map<Path, byte[]> copiedSegments = new HashMap<>();
    try (RocksDbStateStore store = openStore()) {
      copiedByteCount = Files.readAllBytes(findManifest()).length + 12;
      copiedFiles = listTableFiles();
      for (Path file : listFiles(".rows")) {
        copiedSegments.put(file, Files.readAllBytes(file));
      }
      writeRows(store.openPartition(0));
    }
    // The later checkpoint has deleted a segment that the copy holds.
    for (Map.Entry<Path, byte[]> segment : copiedSegments.entrySet()) {
      Files.write(segment.getKey(), segment.getValue());
    }
    Files.write(findManifest(), Arrays.copyOf(Files.readAllBytes(findManifest()), copiedByteCount));
    for (Path file : listTableFiles()) {
      if (!copiedFiles.contains(file)) {
        Files.delete(file);
      }
    }

    assertRestoredPartitionHasRows(0);
  }

  @Test
  void everyDamagedByteOfAManifestIsDetected() throws IOException {
    Path manifest = findManifest();
    byte[] bytes = Files.readAllBytes(manifest);
    assertThat(ManifestRecords.areIntact(manifest)).isTrue();
    for (int index = 0; index < bytes.length; index++) {
      byte[] damagedBytes = bytes.clone();
      damagedBytes[index] ^= (byte) 0xFF;
      Files.write(manifest, damagedBytes);

      assertThat(ManifestRecords.areIntact(manifest)).as("damage at %d", index).isFalse();
    }
  }

  @Test
  void recordsThatSpanBlocksAreIntactUnlessTruncated() throws IOException {
    int blockBytes = 32 << 10;
    try (RocksDbStateStore store = openStore()) {
      PartitionStore partition = store.openPartition(2);
      RowCache rows = new RowCache(partition);
      // The manifest holds each table file's largest key.
      rows.put("z".repeat(3 * blockBytes).getBytes(UTF_8), VALUE);
      partition.writeCheckpoint(new Checkpoint(1, 1), rows.freezeChanges());
    }
    byte[] bytes = Files.readAllBytes(findManifest());
    assertThat(bytes).hasSizeGreaterThan(3 * blockBytes);
    assertThat(ManifestRecords.areIntact(findManifest())).isTrue();

    Files.write(findManifest(), Arrays.copyOf(bytes, 2 * blockBytes));

    assertThat(ManifestRecords.areIntact(findManifest())).isFalse();
  }

  @Test
  void repairKeepsALinkedStoreOnItsVolume() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolveSibling("link"), directory);
    Files.writeString(directory.resolve("CORRUPT"), "checksum mismatch");

    try (RocksDbStateStore store = StoreRepair.openOrRepair(link, SETTINGS, /* hashSeed= */ 0)) {
      assertRows(store.openPartition(1));
    }

    assertThat(link).as("link to the store").isSymbolicLink();
  }

  @Test
  void repairKeepsAStoreThatCannotBeRenamedInItsDirectory() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolveSibling("link"), directory);
    Files.createDirectory(directory.resolve("lost+found"));
    Files.writeString(directory.resolve("CORRUPT"), "checksum mismatch");

    try (RocksDbStateStore store =
        new StoreRepair(link, SETTINGS, /* hashSeed= */ 0, /* isInPlace= */ true).openStore(link)) {
      assertRows(store.openPartition(1));
    }

    assertThat(link).isSymbolicLink();
    assertThat(parent.toFile().list()).containsExactlyInAnyOrder("link", "state");
    assertThat(directory.toFile().list()).contains("lost+found").doesNotContain("CORRUPT");
    assertThat(directory).isDirectoryContaining("glob:**/state.corrupt-*");
  }

  /** Starts from the files that a crash leaves, with {@code movedName} in the store itself. */
  @ParameterizedTest
  @CsvSource({"state.complete, CORRUPT", "state.installing, FORMAT", "state.installing, rocksdb"})
  void interruptedRepairInPlaceIsCompleted(String replacementName, String movedName)
      throws IOException {
    Path replacement = Files.move(directory, parent.resolve(replacementName));
    replacement =
        Files.move(replacement, Files.createDirectory(directory).resolve(replacementName));
    if (Files.exists(replacement.resolve(movedName))) {
      Files.move(replacement.resolve(movedName), directory.resolve(movedName));
    } else {
      Files.writeString(directory.resolve(movedName), "of the old store");
    }

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(0));
      assertRows(store.openPartition(1));
    }
    assertThat(replacement).doesNotExist();
  }

  @Test
  void damagedMirrorChangesNoManifest() throws IOException {
    byte[] manifest = Files.readAllBytes(findManifest());
    Path mirror = directory.resolve("MIRROR");
    byte[] bytes = Files.readAllBytes(mirror);
    for (int index = 0; index < bytes.length; index++) {
      byte[] damagedBytes = bytes.clone();
      damagedBytes[index] ^= (byte) 0xFF;
      for (byte[] content : List.of(damagedBytes, Arrays.copyOf(bytes, index))) {
        Files.write(mirror, content);

        StoreRepair.repairManifest(directory, SETTINGS, /* hashSeed= */ 0);

        assertThat(findManifest()).hasBinaryContent(manifest);
      }
    }
  }

  @Test
  void mirrorFromBeforeTheLastOpeningIsIgnored() throws IOException {
    Path mirror = directory.resolve("MIRROR");
    byte[] outdatedBytes = Files.readAllBytes(mirror);
    try (RocksDbStateStore store = openStore()) {
      writeRows(store.openPartition(2));
    }
    Files.write(mirror, outdatedBytes);

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(2));
    }
  }

  @Test
  void repairThatCrashedWhileCopyingIsRepeated() throws IOException {
    Files.writeString(directory.resolve("CORRUPT"), "checksum");
    Files.writeString(Files.createDirectory(parent.resolve("state.new")).resolve("FORMAT"), "torn");

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(1));
    }
  }

  @Test
  void repairThatCrashedBetweenItsRenamesIsCompleted() throws IOException {
    Files.move(directory, parent.resolve("state.new"));

    try (RocksDbStateStore store = openStore()) {
      assertRows(store.openPartition(1));
    }
  }

  private void assertRestoredPartitionHasRows(int partitionId) throws IOException {
    StoreDirectory.deleteCorruptionMarker(directory);
    try (RocksDbStateStore store = openStore()) {
      PartitionStore partition = store.openPartition(partitionId);
      assertThat(partition.getCheckpoint())
          .as("checkpoint of the restored partition")
          .isNotEqualTo(Checkpoint.EMPTY);
      assertRows(partition);
    }
  }

  private List<Path> listTableFiles() throws IOException {
    return listFiles(".sst");
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private Path findManifest() throws IOException {
    Path database = directory.resolve("rocksdb");
    return database.resolve(Files.readString(database.resolve("CURRENT")).strip());
  }

  private RocksDbStateStore openStore() throws IOException {
    return StoreRepair.openOrRepair(directory, SETTINGS, /* hashSeed= */ 0);
  }

  private static void writeRows(PartitionStore partition) {
    RowCache rows = new RowCache(partition);
    rows.put(POINT_KEY, VALUE);
    rows.put(ORDERED_KEY, VALUE);
    partition.writeCheckpoint(new Checkpoint(1, 1), rows.freezeChanges());
  }

  private static void assertRows(PartitionStore partition) {
    assertThat(partition.getCheckpoint().index()).isOne();
    assertThat(partition.get(POINT_KEY)).isEqualTo(VALUE);
    assertThat(partition.get(ORDERED_KEY)).isEqualTo(VALUE);
  }
}
