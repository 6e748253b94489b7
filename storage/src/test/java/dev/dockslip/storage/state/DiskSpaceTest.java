package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.POINT;
import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.toText;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.storage.disk.ReadTracker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

/** Compactions and checkpoints of a store whose disk is nearly full. */
final class DiskSpaceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long THROTTLED_BYTES_PER_SECOND = 1_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> sampledSegmentBytes = new HashMap<>();

  @TempDir Path directory;
  private Database database;
  private Generation generation;
  private PartitionStore store;
  private long capacityBytes = Long.MAX_VALUE;
  private long peakUsedBytes;

  @BeforeEach
  void createPartition() {
    database = openDatabase();
    Generation.createAll(database, List.of(0), 1).getFirst();
    reopenPartition();
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void compactionThatWouldFillTheDiskIsSuspendedUntilThereIsSpace() {
    AtomicLong freeBytes = new AtomicLong(3000);
    // Every compaction fills this disk at once.
    new CompactionGuard(
            database,
            List.of(generation),
            () -> freeBytes.get() - (countRunningCompactions() > 0 ? 3000 : 0))
        .startPolling();
    Map<String, String> rows = new HashMap<>();
    waitUntil(
        "the compaction is suspended",
        () -> {
          writeRandomRows(rows, 400);
          return generation.isCompactionSuspended();
        });

    // These are more files than checkpoints or RocksDB's writes otherwise tolerate.
    IntStream.range(0, 40).forEach(_ -> writeRandomRows(rows, 1));
    assertThat(listTableFiles()).hasSizeGreaterThan(40);
    assertThat(readAllRows(store)).isEqualTo(rows);

    freeBytes.set(1L << 40);
    waitUntil("the files are compacted", () -> listTableFiles().size() < 20);
    assertThat(readAllRows(store)).isEqualTo(rows);
  }

  @Test
  void abortedReclamationIsNoFailure() {
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 3).forEach(_ -> writeRandomRows(rows, 10));
    database.run("abort compactions", RocksDB::abortAllCompactions);

    store.reclaimSpace();

    assertThat(listTableFiles()).hasSize(3);
    assertThat(readAllRows(store)).isEqualTo(rows);
  }

  @Test
  void abortLiftsTheThrottlingOfCompactions() {
    database.options.rateLimiter.setBytesPerSecond(13 << 20);

    database.abortCompactions();

    assertThat(database.options.rateLimiter.getBytesPerSecond()).isEqualTo(256 << 20);
  }

  @Test
  void abortLiftsAThrottlingThatStartsAfterIt() {
    RateLimiter limiter = database.options.rateLimiter;
    database.run("abort compactions", RocksDB::abortAllCompactions);
    for (int index = 1; index <= RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT + 8; index++) {
      writeRows(store, index, createRandomRows("k" + index + "-", 100));
    }
    long requestCount = limiter.getTotalRequests();
    limiter.setBytesPerSecond(THROTTLED_BYTES_PER_SECOND);
    database.run("resume compactions", RocksDB::resumeAllCompactions);
    waitUntil("the compaction writes", () -> limiter.getTotalRequests() > requestCount);

    Thread aborter = Thread.ofPlatform().daemon().start(database::abortCompactions);

    try {
      waitUntil(
          "the abort returns",
          () -> {
            // Like RocksDB's tuning after an idle time, but to a rate that makes no progress.
            if (limiter.getBytesPerSecond() > THROTTLED_BYTES_PER_SECOND) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(6)); // One refill period.
              limiter.setBytesPerSecond(THROTTLED_BYTES_PER_SECOND);
            }
            return !aborter.isAlive();
          });
    } finally {
      database.options.raiseCompactionRate();
    }
  }

  @Test
  void closeEndsTheWaitOfACheckpointForCompaction() throws Exception {
    database.run("abort compactions", RocksDB::abortAllCompactions);
    CompletableFuture<Void> writes = new CompletableFuture<>();
    Thread writer =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    for (int index = 1; ; index++) {
                      writeRows(store, index, Map.of("k", "v"));
                    }
                  } catch (RuntimeException e) {
                    writes.completeExceptionally(e);
                  }
                });
    waitUntil("the checkpoint waits", () -> writer.getState() == Thread.State.TIMED_WAITING);

    Thread closer = Thread.ofPlatform().daemon().start(database::close);

    assertThat(closer.join(TIMEOUT)).as("close has returned").isTrue();
    assertThatThrownBy(() -> writes.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasMessageContaining("is closed");
  }

  @Test
  void failedCheckpointLeavesNoSegmentFile() throws IOException {
    writeRows(store, 1, Map.of(POINT + "old", "value"));
    Map<String, String> rows = new HashMap<>();
    IntStream.range(0, 100).forEach(index -> rows.put(POINT + index, "value"));
    // The table file, which follows the segments, cannot be created.
    Files.delete(directory.resolve("scratch"));

    assertThatThrownBy(() -> writeRows(store, 2, rows)).isInstanceOf(StateStoreException.class);

    assertThat(directory.resolve("segments").toFile().list()).containsExactly("1.rows");
    reopenPartition();
    assertThat(readAllRows(store)).isEqualTo(Map.of(POINT + "old", "value"));
  }

  @Test
  void collectionLargerThanTheFreeSpaceProceedsInSteps() {
    Map<String, String> rows = fillSegments();
    long initialFreeBytes = sampleFreeBytes();

    deleteMostRows(rows);

    assertThat(sampleFreeBytes()).isGreaterThan(3 * initialFreeBytes);
    assertThat(peakUsedBytes).as("peak size of the segments").isLessThan(capacityBytes);
    reopenPartition();
    assertThat(readAllRows(store)).isEqualTo(rows);
  }

  @Test
  void segmentsOfAnOpenSnapshotAreNotCopiedOnALowDisk() {
    Map<String, String> rows = fillSegments();
    long initialFreeBytes = sampleFreeBytes();

    try (var _ = store.openSnapshot()) {
      deleteMostRows(rows);
      assertThat(sampleFreeBytes()).as("free space").isEqualTo(initialFreeBytes);
      assertThat(store.hasPendingCollection()).isFalse();
    }
    assertThat(store.hasPendingCollection()).isTrue();
    writeRows(store, store.getCheckpoint().index(), Map.of());

    assertThat(store.hasPendingCollection()).isFalse();
    assertThat(sampleFreeBytes()).isGreaterThan(3 * initialFreeBytes);
    reopenPartition();
    assertThat(readAllRows(store)).isEqualTo(rows);
  }

  /** Writes 8 segments of 10 rows, and leaves the size of one segment free. */
  private Map<String, String> fillSegments() {
    Map<String, String> rows = new HashMap<>();
    for (int index = 1; index <= 8; index++) {
      Map<String, String> changes = createRandomRows(POINT + index + "-", 10);
      writeRows(store, index, changes);
      rows.putAll(changes);
    }
    capacityBytes = (capacityBytes - sampleFreeBytes()) / 8 * 9;
    return rows;
  }

  /** Deletes 7 of each segment's rows in one checkpoint, and removes them from {@code rows}. */
  private void deleteMostRows(Map<String, String> rows) {
    RowCache cache = new RowCache(store);
    for (String key : List.copyOf(rows.keySet())) {
      if (key.charAt(key.length() - 1) < '7') {
        cache.delete(TestRows.toBytes(key));
        rows.remove(key);
      }
    }
    store.writeCheckpoint(
        new Checkpoint(store.getCheckpoint().index() + 1, 1), cache.freezeChanges());
  }

  /**
   * Models a disk that holds only the segments. The peak assumes that no file was deleted before
   * all new ones since the previous sample were written.
   */
  private long sampleFreeBytes() {
    Map<String, Long> segmentBytes = new HashMap<>();
    for (File file : directory.resolve("segments").toFile().listFiles()) {
      segmentBytes.put(file.getName(), file.length());
    }
    sampledSegmentBytes.putAll(segmentBytes);
    peakUsedBytes =
        Math.max(peakUsedBytes, sampledSegmentBytes.values().stream().reduce(0L, Long::sum));
    sampledSegmentBytes.keySet().retainAll(segmentBytes.keySet());
    return capacityBytes - segmentBytes.values().stream().reduce(0L, Long::sum);
  }

  /** Checkpoints new values of the first {@code rowCount} keys, and adds them to {@code rows}. */
  private void writeRandomRows(Map<String, String> rows, int rowCount) {
    Map<String, String> changes = createRandomRows("k", rowCount);
    writeRows(store, store.getCheckpoint().index() + 1, changes);
    rows.putAll(changes);
  }

  private Map<String, String> createRandomRows(String keyPrefix, int rowCount) {
    Map<String, String> changes = new HashMap<>();
    for (int key = 0; key < rowCount; key++) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      changes.put(keyPrefix + key, toText(value));
    }
    return changes;
  }

  private long countRunningCompactions() {
    AtomicLong count = new AtomicLong();
    database.runCleanup(
        "count compactions",
        db -> count.set(db.getLongProperty("rocksdb.num-running-compactions")));
    return count.get();
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time until %s", description).isNegative();
      LockSupport.parkNanos(1_000_000);
    }
  }

  private List<String> listTableFiles() {
    return database.call(
        "list files",
        db -> db.getLiveFilesMetaData().stream().map(LiveFileMetaData::fileName).toList());
  }

  private void reopenPartition() {
    database.close();
    database = openDatabase();
    generation = Generation.open(database, database.initialColumnFamilies.getFirst());
    generation.loadCheckpoint();
    generation.loadPointRows();
    store = new RocksDbPartitionStore(generation, new ReadTracker());
  }

  private Database openDatabase() {
    return Database.open(
        new StoreDirectory(directory, this::sampleFreeBytes),
        new StateStoreSettings(1 << 20, /* rowIndexBytes= */ 1 << 30),
        /* hashSeed= */ 0);
  }
}
