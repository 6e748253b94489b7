package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.createChunks;
import static dev.dockslip.storage.state.TestRows.getValue;
import static dev.dockslip.storage.state.TestRows.installRows;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.toBytes;
import static dev.dockslip.storage.state.TestRows.toText;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class RocksDbStateStoreTest extends StateStoreContractTest {
  private static final int MANY_FILES_COUNT = 20;

  /** One table file has the ordered rows, and one the checkpoint and the manifest. */
  private static final int SNAPSHOT_FILE_COUNT = 2;

  @TempDir Path directory;

  @Override
  StateStore openStore() {
    return RocksDbStateStore.open(
        directory, new StateStoreSettings(1 << 20, /* rowIndexBytes= */ 1), /* hashSeed= */ 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORMAT", "rocksdb/CURRENT", "rocksdb/MANIFEST-*", "rocksdb/*.sst"})
  void missingFileIsCorruption(String glob) throws IOException {
    Files.delete(writeRowsAndFindFile(glob));

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptStateStoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORMAT", "rocksdb/CURRENT", "rocksdb/MANIFEST-*", "rocksdb/*.sst"})
  void emptiedFileIsCorruption(String glob) throws IOException {
    Files.write(writeRowsAndFindFile(glob), new byte[0]);

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptStateStoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FORMAT", "rocksdb/CURRENT", "rocksdb/MANIFEST-*", "rocksdb/*.sst"})
  void damagedFileIsCorruption(String glob) throws IOException {
    invertByte(writeRowsAndFindFile(glob), 10);

    assertThatThrownBy(this::openStore)
        .isInstanceOf(CorruptStateStoreException.class)
        .hasMessageContaining(directory.toString());
  }

  @Test
  void missingTableFileIsCorruptionAmongMoreFilesThanRocksDbChecks() throws IOException {
    Files.delete(writeManyFilesAndFindLast());

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptStateStoreException.class);
  }

  @Test
  void scanThatAdvancesIsNoBlockedRead() {
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 1, Map.of("map/1", "a", "map/2", "b", "map/3", "c"));
    List<Boolean> advances = new ArrayList<>();

    partition.scan(
        toBytes("map/"),
        toBytes("map/"),
        (_, _) -> advances.add(store.getReadTracker().tryAdvanceEpoch()));

    assertThat(advances).containsExactly(true, true, true);
  }

  @Test
  void firstScanAfterARestartPassesFewTombstones() throws Exception {
    checkFirstScan(RowCache.MAX_TOMBSTONE_COUNT, /* awaitsCompaction= */ true);
  }

  @Test
  @ExpectedFailure(bugs = "STORAGE-F5", message = "tombstones that the first scan passed")
  void firstScanWithoutACompactionPassesFewTombstones() throws Exception {
    checkFirstScan(19_999, /* awaitsCompaction= */ false);
  }

  private void checkFirstScan(int deletedRowCount, boolean awaitsCompaction) throws Exception {
    List<byte[]> keys =
        IntStream.rangeClosed(0, deletedRowCount)
            .mapToObj(index -> toBytes("map/" + index))
            .toList();
    PartitionStore partition = store.openPartition(0);
    RowCache cache = new RowCache(partition);
    keys.forEach(key -> cache.put(key, key));
    partition.writeCheckpoint(new Checkpoint(1, 1), cache.freezeChanges());
    cache.releaseFrozenChanges();

    keys.subList(1, keys.size()).forEach(cache::delete);
    partition.writeCheckpoint(new Checkpoint(2, 1), cache.freezeChanges());
    if (awaitsCompaction) {
      waitUntilTableFileCountIsAtMost(1);
    }
    store.close();

    try (Database database = openDatabase()) {
      Generation generation = Generation.open(database, database.initialColumnFamilies.getLast());
      List<String> scannedKeys = new ArrayList<>();
      long tombstoneCount =
          database.call(
              "count tombstones",
              db -> {
                db.setPerfLevel(PerfLevel.ENABLE_COUNT);
                db.getPerfContext().reset();
                generation.scan(
                    toBytes("map/"), toBytes("map/"), (key, _) -> scannedKeys.add(toText(key)));
                return db.getPerfContext().getInternalDeleteSkippedCount();
              });

      assertThat(scannedKeys).containsExactly("map/0");
      assertThat(tombstoneCount).as("tombstones that the first scan passed").isLessThan(1000);
    }
  }

  @Test
  void failedIngestionThatReachedTheManifestLeavesThePreviousCheckpoint() throws IOException {
    Path ingestedFile = writeManyFilesAndFindLast();
    try (Database database = openDatabase()) {
      Generation generation = Generation.open(database, database.initialColumnFamilies.getLast());
      List<Path> absentFiles = List.of(directory.resolve("absent"));
      assertThatThrownBy(() -> generation.ingestFiles(absentFiles, Checkpoint.EMPTY))
          .isExactlyInstanceOf(StateStoreException.class);
    }
    Files.delete(ingestedFile);
    store = openStore();
    reopenStore();

    for (int partition = 0; partition < MANY_FILES_COUNT; partition++) {
      assertThat(store.openPartition(partition).getCheckpoint().index()).isEqualTo(1);
      assertThat(readAllRows(store.openPartition(partition))).isEqualTo(ROWS);
    }
  }

  @Test
  void failedIngestionReportsItsCauseIfTheMarkerCannotBeWritten() throws IOException {
    store.close();
    try (Database database = openDatabase()) {
      Path marker = Files.createDirectory(directory.resolve("scratch/INGESTION_FAILED"));
      Generation generation = Generation.createAll(database, List.of(0), 1).getFirst();
      Path absentFile = directory.resolve("absent");

      assertThatThrownBy(() -> generation.ingestFiles(List.of(absentFile), Checkpoint.EMPTY))
          .isExactlyInstanceOf(StateStoreException.class)
          .hasMessageContaining(absentFile.toString())
          .cause()
          .isInstanceOf(RocksDBException.class)
          .satisfies(
              cause ->
                  assertThat(cause.getSuppressed())
                      .singleElement()
                      .asString()
                      .contains(marker.toString()));
    }
  }

  @Test
  void compactionDuringTheCheckOfTableFilesDeletesItsInputsOnlyAfterwards() throws Exception {
    writeRows(store.openPartition(0), 1, ROWS);
    writeRows(store.openPartition(0), 2, ROWS);
    store.close();
    List<Path> inputFiles = findFiles("rocksdb/*.sst");

    try (Database database = openDatabase()) {
      ColumnFamilyHandle columnFamily = database.initialColumnFamilies.getFirst();
      database.run(
          "check table files",
          db -> Database.checkTableFiles(new CompactingView(db, columnFamily), database.directory));

      waitUntilTableFileCountIsAtMost(1);
      assertThat(findFiles("rocksdb/*.sst")).hasSize(1).doesNotContainAnyElementsOf(inputFiles);
    }
  }

  @Test
  void corruptionFoundByReadingFailsTheNextOpening() throws IOException {
    writeRows(store.openPartition(0), 1, createRandomRows(1000, 100));
    store.close();
    invertByte(findFiles("rocksdb/*.sst").getFirst(), 50_000);
    store = openStore();

    assertThatThrownBy(() -> readAllRows(store.openPartition(0)))
        .isInstanceOf(CorruptStateStoreException.class);
    assertThatThrownBy(this::reopenStore).isInstanceOf(CorruptStateStoreException.class);
  }

  /** A closed channel fails the read at the same call as an unreadable sector. */
  @Test
  void unreadableRowIsCorruption() throws IOException {
    writeRows(store.openPartition(0), 1, Map.of(POINT + "a", "value"));
    store.close();
    long segmentNumber =
        Long.parseLong(
            findFiles("segments/*.rows").getFirst().getFileName().toString().replaceAll("\\D", ""));
    try (Database database = openDatabase()) {
      RowSegment segment = new RowSegment(database.segments, segmentNumber);
      database.segments.close();

      assertThatThrownBy(
              () ->
                  database.call(
                      "read a row",
                      db -> segment.readRow(0, RowSegment.ROW_HEADER_BYTES, /* hash= */ 1)))
          .isInstanceOf(CorruptStateStoreException.class);
    }
  }

  @Test
  void corruptionFoundByCompactionFailsLaterCheckpoints() throws IOException {
    Map<String, String> rows = createRandomRows(1000, 100);
    writeRows(store.openPartition(0), 1, rows);
    invertByte(findFiles("rocksdb/*.sst").getFirst(), 50_000);

    assertThatThrownBy(
            () -> {
              for (int index = 2; index < 100; index++) {
                writeRows(store.openPartition(0), index, rows);
              }
            })
        .isInstanceOf(CorruptStateStoreException.class);
  }

  @Test
  void unknownFormatVersionIsRefusedButIsNotCorruption() throws IOException {
    Files.writeString(writeRowsAndFindFile("FORMAT"), "dockslip state store format 99\n");

    assertThatThrownBy(this::openStore)
        .isExactlyInstanceOf(StateStoreException.class)
        .hasMessageContaining("format version 99");
  }

  @Test
  void secondOpeningIsRefusedAndLeavesStagedSnapshotIntact() {
    try (SnapshotWriter writer = store.createSnapshotWriter(0)) {
      createChunks(1, ROWS).forEach(writer::writeChunk);
      assertThatThrownBy(this::openStore).isExactlyInstanceOf(StateStoreException.class);

      assertThat(readAllRows(writer.install(new Checkpoint(1, 1)))).isEqualTo(ROWS);
    }
  }

  @Test
  void reopeningDeletesReplacedRowsAndStagedSnapshots() throws Exception {
    writeRows(store.openPartition(0), 1, Map.of("old", ""));
    installRows(store, 0, 2, ROWS);
    createChunks(3, ROWS).forEach(store.createSnapshotWriter(0)::writeChunk);
    assertThat(findFiles("rocksdb/*.sst")).hasSize(1 + SNAPSHOT_FILE_COUNT);
    assertThat(findFiles("scratch/*")).hasSize(1);
    reopenStore();

    assertThat(findFiles("scratch/*")).isEmpty();
    waitUntilTableFileCountIsAtMost(SNAPSHOT_FILE_COUNT);
  }

  @Test
  void closingTheLastHandleDeletesReplacedRows() throws Exception {
    PartitionStore old = store.openPartition(0);
    writeRows(old, 1, Map.of("old", ""));
    installRows(store, 0, 2, ROWS);
    old.close();

    waitUntilTableFileCountIsAtMost(SNAPSHOT_FILE_COUNT);
    assertThat(findFiles("scratch/*")).isEmpty();
  }

  @Test
  void compactionMergesCheckpoints() throws Exception {
    PartitionStore partition = store.openPartition(0);
    for (int index = 1; index <= 60; index++) {
      writeRows(partition, index, Map.of(POINT + "a", "value " + index));
    }

    waitUntilTableFileCountIsAtMost(RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT);
    assertThat(getValue(partition, POINT + "a")).isEqualTo("value 60");
  }

  @Test
  void readsRowsThatExceedTheBlockCache() {
    Map<String, String> rows = createRandomRows(20_000, 500);
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 1, rows);

    rows.forEach((key, value) -> assertThat(getValue(partition, key)).isEqualTo(value));
  }

  @Test
  void installsSnapshotThatSpansSeveralTableFiles() throws IOException {
    int rowCount = 150;
    byte[] value = new byte[1 << 20];
    Checkpoint checkpoint = new Checkpoint(1, 1);
    try (SnapshotWriter writer = store.createSnapshotWriter(0)) {
      for (int index = 0; index < rowCount; index++) {
        List<Row> rows = List.of(new Row(toBytes("k%03d".formatted(index)), value));
        writer.writeChunk(
            new SnapshotChunk(checkpoint, index, index == rowCount - 1, rows).encode());
      }
      writer.install(checkpoint).close();
    }
    reopenStore();

    assertThat(findFiles("rocksdb/*.sst")).hasSize(SNAPSHOT_FILE_COUNT + 1);
    for (int index = 0; index < rowCount; index++) {
      assertThat(store.openPartition(0).get(toBytes("k%03d".formatted(index)))).isEqualTo(value);
    }
  }

  @Test
  void objectsOfClosedStoreThrowInsteadOfUsingFreedMemory() {
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 1, ROWS);
    try (partition;
        SnapshotReader reader = partition.openSnapshot();
        SnapshotWriter writer = store.createSnapshotWriter(0)) {
      List<byte[]> chunks = createChunks(2, ROWS);
      writer.writeChunk(chunks.get(0));
      store.close();

      assertThatIllegalStateException().isThrownBy(() -> getValue(partition, "a"));
      assertThatIllegalStateException().isThrownBy(() -> writeRows(partition, 2, ROWS));
      assertThatIllegalStateException().isThrownBy(() -> reader.readChunk(1));
      assertThatIllegalStateException().isThrownBy(() -> writer.writeChunk(chunks.get(1)));
    }
  }

  /** An open database that finishes a compaction as soon as its table files have been listed. */
  private static final class CompactingView extends RocksDB {
    private final ColumnFamilyHandle columnFamily;

    CompactingView(RocksDB owner, ColumnFamilyHandle columnFamily) {
      super(owner.getNativeHandle());
      disOwnNativeHandle();
      this.columnFamily = columnFamily;
    }

    @Override
    public List<LiveFileMetaData> getLiveFilesMetaData() {
      List<LiveFileMetaData> files = super.getLiveFilesMetaData();
      try {
        compactRange(columnFamily);
        // These calls nest, so they delete obsolete files unless the caller has disabled that.
        disableFileDeletions();
        enableFileDeletions();
      } catch (RocksDBException e) {
        throw new AssertionError("compaction failed", e);
      }
      return files;
    }
  }

  @Test
  void deletionOfALargePrefixIsStoredWithoutATombstonePerRow() throws IOException {
    Map<String, String> rows = new HashMap<>(ROWS);
    for (int index = 0; index < 100_000; index++) {
      rows.put("a-day" + index, "");
    }
    PartitionStore partition = store.openPartition(0);
    writeRows(partition, 1, rows);
    RowCache cache = new RowCache(partition);
    cache.deletePrefix(toBytes("a-day"));
    cache.put(toBytes("a-day7"), toBytes("newer"));
    cache.delete(toBytes(POINT + "p"));

    partition.writeCheckpoint(new Checkpoint(2, 1), cache.freezeChanges());

    assertThat(findFiles("rocksdb/*.sst")).hasSize(2);
    assertThat(Files.size(Collections.max(findFiles("rocksdb/*.sst")))).isLessThan(4096);
    writeRows(partition, 3, Map.of("a-day8", "newest"));
    reopenStore();
    assertThat(readAllRows(store.openPartition(0)))
        .isEqualTo(Map.of("a", "", "a-day7", "newer", "a-day8", "newest", "b", "3"));
  }

  private Database openDatabase() {
    return Database.open(
        new StoreDirectory(directory), StateStoreSettings.DEFAULT, /* hashSeed= */ 0);
  }

  private Path writeRowsAndFindFile(String glob) throws IOException {
    writeRows(store.openPartition(0), 1, ROWS);
    store.close();
    return findFiles(glob).getFirst();
  }

  /** Checkpoints many partitions, the last one twice, and closes the store. */
  private Path writeManyFilesAndFindLast() throws IOException {
    for (int partition = 0; partition < MANY_FILES_COUNT; partition++) {
      writeRows(store.openPartition(partition), 1, ROWS);
    }
    writeRows(store.openPartition(MANY_FILES_COUNT - 1), 2, Map.of("new", ""));
    store.close();
    return Collections.max(findFiles("rocksdb/*.sst"));
  }

  private List<Path> findFiles(String glob) throws IOException {
    Path pattern = directory.resolve(glob);
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> stream =
        Files.newDirectoryStream(pattern.getParent(), pattern.getFileName().toString())) {
      stream.forEach(files::add);
    }
    return files;
  }

  /** RocksDB deletes files in the background. */
  private void waitUntilTableFileCountIsAtMost(int maxFileCount) throws Exception {
    Instant deadline = Instant.now().plusSeconds(60);
    while (findFiles("rocksdb/*.sst").size() > maxFileCount) {
      assertThat(Instant.now()).as("time spent waiting for file deletion").isBefore(deadline);
      Thread.sleep(10);
    }
  }

  private static void invertByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) 0xFF;
    Files.write(file, bytes);
  }

  private static Map<String, String> createRandomRows(int rowCount, int valueLength) {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> rows = new HashMap<>();
    for (int index = 0; index < rowCount; index++) {
      byte[] value = new byte[valueLength];
      random.nextBytes(value);
      rows.put("k" + index, toText(value));
    }
    return rows;
  }
}
