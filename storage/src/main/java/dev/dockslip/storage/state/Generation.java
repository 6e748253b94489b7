package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.storage.state.PointRowStore.CollectionState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/**
 * The rows of a partition from one snapshot installation to the next, with the point rows in a
 * {@link PointRowStore} and all else in a column family named {@code <partition>-<number>-<hash
 * seed>}. Both are deleted with the last reference.
 *
 * <p>In format 1, the name has no seed and the column family also holds the point rows. Such a
 * generation only yields the snapshot that migrates it.
 */
final class Generation {
  /** With this many files, compaction has fallen behind, and its rate limit is raised. */
  private static final int LAGGING_LEVEL0_FILE_COUNT =
      2 * RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT;

  /** Ingestion ignores RocksDB's write stalls, so checkpoints wait for compaction at this bound. */
  private static final int MAX_LEVEL0_FILE_COUNT = 3 * RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT;

  /** Bounds the part of a checkpoint's duration that depends on the size of deleted prefixes. */
  private static final int MAX_PREFIX_TOMBSTONE_COUNT = 65_536;

  /** A compaction for tombstones rewrites at most this many entries for each of them. */
  private static final int MAX_ENTRIES_PER_TOMBSTONE = 16;

  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(10);

  final int partition;
  final long number;
  private final Database database;
  private final ColumnFamilyHandle columnFamily;
  private final PointRowStore pointRows;

  /** Null in format 1. */
  private final @Nullable String hashSeed;

  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final AtomicInteger openSnapshotCount = new AtomicInteger();
  private volatile Checkpoint checkpoint = Checkpoint.EMPTY;
  private volatile long storedBytes;
  private volatile boolean isCompactionSuspended;

  /** False while no ordered row has been deleted since {@link #reclaimSpace}. */
  private final AtomicBoolean mayHaveDeletedRows = new AtomicBoolean(true);

  /** False while no ordered row has been deleted since the tombstones were counted. */
  private final AtomicBoolean hasUncountedTombstones = new AtomicBoolean(true);

  /** Whether {@link #pointRows} may be ahead of {@link #checkpoint}. Guarded by this. */
  private boolean hasUnfinishedCheckpoint;

  /** Whether RocksDB may have stored the latest checkpoint, even if it failed. Guarded by this. */
  private boolean hasStartedCommit;

  private Generation(Database database, ColumnFamilyHandle columnFamily, String name) {
    this.database = database;
    this.columnFamily = columnFamily;
    partition = parsePartition(name);
    number = parseNumber(name);
    String[] nameFields = name.split("-", -1);
    hashSeed = nameFields.length > 2 ? nameFields[2] : null;
    pointRows = new PointRowStore(database, number);
    database.rowIndexBudget.addIndex();
  }

  /**
   * Creates empty generations with one reference each, and numbers from {@code firstNumber} on.
   * Each call that adds or drops column families rewrites the options of all of them.
   */
  static List<Generation> createAll(Database database, List<Integer> partitions, long firstNumber) {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (int partition : partitions) {
      String name = partition + "-" + (firstNumber + descriptors.size()) + "-" + database.hashSeed;
      descriptors.add(database.describeColumnFamily(name.getBytes(UTF_8)));
    }
    List<ColumnFamilyHandle> columnFamilies =
        database.call("create a partition", db -> db.createColumnFamilies(descriptors));
    database.pollSchedule.recordActivity();
    return columnFamilies.stream().map(columnFamily -> open(database, columnFamily)).toList();
  }

  /** Releases a reference to each of {@code generations}, and deletes the unused ones together. */
  static void releaseAll(Database database, List<Generation> generations) {
    List<Generation> unused = new ArrayList<>(0);
    for (Generation generation : generations) {
      if (generation.referenceCount.decrementAndGet() == 0) {
        database.rowIndexBudget.removeIndex();
        unused.add(generation);
      }
    }
    if (!unused.isEmpty()) {
      database.runCleanup(
          "delete replaced rows",
          db -> {
            db.dropColumnFamilies(
                unused.stream().map(generation -> generation.columnFamily).toList());
            unused.forEach(generation -> generation.columnFamily.close());
            database.updateManifestMirror();
            for (Generation generation : unused) {
              generation.pointRows.deleteFiles();
            }
          });
    }
  }

  /** Returns the generation in an existing column family, with one reference. */
  static Generation open(Database database, ColumnFamilyHandle columnFamily) {
    String name = new String(database.call("open", _ -> columnFamily.getName()), UTF_8);
    return new Generation(database, columnFamily, name);
  }

  static int parsePartition(String name) {
    return Integer.parseInt(name.split("-", -1)[0]);
  }

  static long parseNumber(String name) {
    return Long.parseLong(name.split("-", -1)[1]);
  }

  /** Loads the stored checkpoint, or returns false if nothing was ever ingested. */
  boolean loadCheckpoint() {
    byte[] value =
        database.<byte @Nullable []>call(
            "open", db -> db.get(columnFamily, RowKeys.CHECKPOINT_KEY));
    if (value != null) {
      checkpoint = Checkpoint.readFrom(ByteBuffer.wrap(value));
    }
    return value != null;
  }

  /** Opens the stored point rows, which suffices for a snapshot. Called once, before any use. */
  void openPointRows() {
    if (hashSeed != null) {
      database.run(
          "open segments", _ -> pointRows.openSegments(SegmentManifest.readFrom(this::scan)));
    }
  }

  /** Like {@link #openPointRows}, but also indexes them, unless they need a migration. */
  void loadPointRows() {
    openPointRows();
    if (!needsMigration()) {
      database.run("index segments", _ -> pointRows.indexSegments());
      storedBytes = pointRows.estimateLiveBytes() + getTableFileBytes();
    }
  }

  /** Returns whether the rows have an earlier format or another hash seed than the database. */
  boolean needsMigration() {
    return !database.hashSeed.equals(hashSeed);
  }

  KeyHasher getKeyHasher() {
    return database.keyHasher;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Adds a reference, or returns false if the last one has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    releaseAll(database, List.of(this));
  }

  byte @Nullable [] get(byte[] key) {
    return database.<byte @Nullable []>call(
        "read a row",
        db -> RowKeys.isPointKey(key) ? pointRows.get(key) : db.get(columnFamily, key));
  }

  long estimateIndexBytes() {
    return pointRows.estimateIndexBytes();
  }

  List<byte[]> listPointKeys(long position, int minCount, Runnable progressListener) {
    return database.call(
        "list keys", _ -> pointRows.listKeys(position, minCount, progressListener));
  }

  void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    database.run(
        "scan rows",
        db -> {
          // The upper bound also stops the iterator from skipping tombstones beyond the prefix.
          byte[] prefixEnd = RowKeys.getPrefixEnd(prefix);
          try (Slice upperBound = prefixEnd == null ? null : new Slice(prefixEnd);
              ReadOptions options = new ReadOptions()) {
            if (upperBound != null) {
              options.setIterateUpperBound(upperBound);
            }
            try (RocksIterator iterator = db.newIterator(columnFamily, options)) {
              visitRows(iterator, RowKeys.getGreaterKey(prefix, startKey), visitor);
            }
          }
        });
  }

  /**
   * Writes the point rows to segments, and then commits them and all else with one table file. A
   * collection that exceeds the disk space continues in further commits of the same checkpoint.
   */
  synchronized void writeCheckpoint(Checkpoint newCheckpoint, RowChanges changes) {
    newCheckpoint.checkNotBefore(checkpoint);
    changes.checkNotReleased();
    checkCheckpointFinished();
    database.run(
        "write a checkpoint",
        db -> {
          commitChanges(db, newCheckpoint, changes);
          while (pointRows.getCollectionState() == CollectionState.RESUMABLE
              && !database.isClosing()) {
            commitChanges(db, newCheckpoint, RowChanges.createEmpty(database.keyHasher));
          }
          storedBytes = pointRows.estimateLiveBytes() + readTableFileBytes(db);
        });
  }

  boolean hasPendingCollection() {
    return pointRows.getCollectionState() == CollectionState.BLOCKED_BY_SNAPSHOT
        && openSnapshotCount.get() == 0;
  }

  void reclaimSpace() {
    database.run(
        "compact a partition",
        db -> {
          if (mayHaveDeletedRows.getAndSet(false)) {
            database.options.raiseCompactionRate();
            compactRows(db);
          }
          deleteObsoleteFiles(db);
        });
  }

  /**
   * Rewrites the files that have deleted or overwritten rows, and returns whether none is left. It
   * commits one segment at a time, so that the partition's checkpoints continue.
   */
  boolean purgeDeletedRows() {
    for (long segmentNumber : listSegmentsWithDeadRows()) {
      if (database.isClosing() || !purgeSegment(segmentNumber)) {
        return false;
      }
      LockSupport.parkNanos(COMPACTION_POLL_INTERVAL.toNanos());
    }
    return database.call(
        "purge a partition",
        db -> {
          try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(
                CompactRangeOptions.BottommostLevelCompaction.kForce);
            // An open snapshot makes the compaction keep its rows.
            boolean hadSnapshot = hasOpenSnapshot();
            boolean isComplete =
                runCompaction(() -> db.compactRange(columnFamily, null, null, options));
            deleteObsoleteFiles(db);
            return isComplete && !hadSnapshot && !hasOpenSnapshot();
          }
        });
  }

  /** Commits no change, which adds a record to RocksDB's manifest. Returns false if it is empty. */
  synchronized boolean repeatCheckpoint() {
    boolean hasCheckpoint = checkpoint.index() > 0;
    if (hasCheckpoint) {
      writeCheckpoint(checkpoint, RowChanges.createEmpty(database.keyHasher));
    }
    return hasCheckpoint;
  }

  private boolean hasOpenSnapshot() {
    return openSnapshotCount.get() > 0;
  }

  private synchronized List<Long> listSegmentsWithDeadRows() {
    return pointRows.listSegmentsWithDeadRows();
  }

  private synchronized boolean purgeSegment(long segmentNumber) {
    pointRows.purgeSegment(segmentNumber);
    repeatCheckpoint();
    return !listSegmentsWithDeadRows().contains(segmentNumber);
  }

  void compactTombstonesIfNeeded() {
    if (!isCompactionSuspended && hasUncountedTombstones.getAndSet(false)) {
      database.runCleanup(
          "compact tombstones",
          db -> {
            if (hasManyTombstones(db)) {
              compactRows(db);
              deleteObsoleteFiles(db);
            }
          });
    }
  }

  boolean isCompacting() {
    return database.call(
        "list table files",
        db ->
            db.getColumnFamilyMetaData(columnFamily).levels().stream()
                .flatMap(level -> level.files().stream())
                .anyMatch(SstFileMetaData::beingCompacted));
  }

  long getTableFileBytes() {
    return database.call("list table files", this::readTableFileBytes);
  }

  private long readTableFileBytes(RocksDB db) throws RocksDBException {
    return db.getLongProperty(columnFamily, "rocksdb.live-sst-files-size");
  }

  /** See {@link PartitionStore#estimateStoredBytes}. */
  long getStoredBytes() {
    return storedBytes;
  }

  boolean isCompactionSuspended() {
    return isCompactionSuspended;
  }

  /** While suspended, only {@link #reclaimSpace} compacts, and checkpoints wait for none. */
  void setCompactionSuspended(boolean isSuspended) {
    isCompactionSuspended = isSuspended;
    database.run(
        "set the options of a partition",
        db ->
            db.setOptions(
                columnFamily,
                MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(isSuspended)
                    .build()));
    database.pollSchedule.recordActivity();
  }

  private void compactRows(RocksDB db) throws RocksDBException {
    runCompaction(() -> db.compactRange(columnFamily));
  }

  private interface Compaction {
    void run() throws RocksDBException;
  }

  /** Returns false if the compaction was aborted. */
  private boolean runCompaction(Compaction compaction) throws RocksDBException {
    database.pollSchedule.recordActivity();
    try {
      compaction.run();
      return true;
    } catch (RocksDBException e) {
      // The CompactionGuard or the closing of the store has aborted it.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      recordDeletions();
      return false;
    }
  }

  private void recordDeletions() {
    mayHaveDeletedRows.set(true);
    hasUncountedTombstones.set(true);
  }

  private boolean hasManyTombstones(RocksDB db) throws RocksDBException {
    Collection<TableProperties> files = db.getPropertiesOfAllTables(columnFamily).values();
    long tombstoneCount = files.stream().mapToLong(TableProperties::getNumDeletions).sum();
    return tombstoneCount >= RowCache.MAX_TOMBSTONE_COUNT
        && tombstoneCount * MAX_ENTRIES_PER_TOMBSTONE
            >= files.stream().mapToLong(TableProperties::getNumEntries).sum();
  }

  /** Patches are not idempotent, so rows must never be newer than their checkpoint. */
  private void checkCheckpointFinished() {
    if (hasUnfinishedCheckpoint) {
      throw new StateStoreException(
          "a checkpoint of partition " + partition + " has failed; the store must be reopened",
          null);
    }
  }

  private void commitChanges(RocksDB db, Checkpoint newCheckpoint, RowChanges changes)
      throws RocksDBException, IOException {
    waitForCompaction(db);
    hasUnfinishedCheckpoint = true;
    storeChanges(db, newCheckpoint, changes);
    hasUnfinishedCheckpoint = false;
    database.updateManifestMirror();
    pointRows.finishCommit();
    deleteObsoleteFiles(db);
  }

  private void storeChanges(RocksDB db, Checkpoint newCheckpoint, RowChanges changes)
      throws RocksDBException, IOException {
    hasStartedCommit = false;
    try {
      SegmentManifest manifest = pointRows.writeChanges(changes.pointRows, changes.getPacer());
      if (changes.orderedRows.needsRangeDeletion(this::scan, MAX_PREFIX_TOMBSTONE_COUNT)) {
        flushChanges(db, newCheckpoint, manifest, changes.orderedRows);
      } else {
        ingestChanges(newCheckpoint, manifest, changes.orderedRows);
      }
    } catch (RocksDBException | IOException | RuntimeException failure) {
      // The next opening would delete them too, but on a full disk it fails before that.
      if (!hasStartedCommit) {
        try {
          pointRows.unlinkNewSegments();
        } catch (IOException e) {
          failure.addSuppressed(e);
        }
      }
      throw failure;
    }
  }

  private void ingestChanges(
      Checkpoint newCheckpoint, SegmentManifest manifest, OrderedRowChanges changes)
      throws RocksDBException, IOException {
    try (TableFileWriter writer = new TableFileWriter(database)) {
      writer.putCheckpoint(newCheckpoint);
      manifest.writeTo(writer);
      long manifestDeletionCount = writer.getDeletionCount();
      changes.writeTo(this::scan, writer);
      Path file = writer.finish();
      loadIntoPageCache(file);
      hasStartedCommit = true;
      ingestFiles(List.of(file), newCheckpoint);
      if (writer.getDeletionCount() > manifestDeletionCount) {
        recordDeletions();
      }
    }
  }

  private void flushChanges(
      RocksDB db, Checkpoint newCheckpoint, SegmentManifest manifest, OrderedRowChanges changes)
      throws RocksDBException {
    hasStartedCommit = true;
    try (CheckpointBatch batch = new CheckpointBatch(database, columnFamily)) {
      batch.writeCheckpoint(db, newCheckpoint, manifest, changes);
    }
    database.pollSchedule.recordActivity();
    recordDeletions();
    checkpoint = newCheckpoint;
  }

  /**
   * Moves {@code files}, one of which holds the row of {@code newCheckpoint}, into the column
   * family. RocksDB syncs the files and their directory, and adds all of them in one synced
   * manifest record.
   */
  void ingestFiles(List<Path> files, Checkpoint newCheckpoint) {
    List<String> paths = files.stream().map(Path::toString).toList();
    database.run(
        "ingest table files",
        db -> {
          try {
            db.ingestExternalFile(columnFamily, paths, database.options.ingestion);
          } catch (RocksDBException e) {
            database.recordFailedIngestion(e);
            throw e;
          }
        });
    database.pollSchedule.recordActivity();
    checkpoint = newCheckpoint;
  }

  /** Opens a snapshot, which holds a reference until it is closed. */
  synchronized SnapshotReader openSnapshot() {
    checkCheckpointFinished();
    return database.call(
        "open a snapshot",
        db -> {
          referenceCount.incrementAndGet();
          openSnapshotCount.incrementAndGet();
          return new GenerationSnapshotReader(
              database,
              checkpoint,
              pointRows.openCursors(),
              options -> openRowIterator(db, options),
              () -> {
                openSnapshotCount.decrementAndGet();
                release();
              });
        });
  }

  /** Returns an iterator at the first row after the checkpoint row and the manifest. */
  private RocksIterator openRowIterator(RocksDB db, ReadOptions options) {
    RocksIterator iterator = db.newIterator(columnFamily, options);
    iterator.seek(
        hashSeed == null ? Arrays.copyOf(RowKeys.CHECKPOINT_KEY, 2) : RowKeys.FIRST_ORDERED_KEY);
    return iterator;
  }

  private static void visitRows(RocksIterator iterator, byte[] startKey, RowVisitor visitor)
      throws RocksDBException {
    for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
      if (!visitor.visitRow(iterator.key(), iterator.value())) {
        return;
      }
    }
    iterator.status();
  }

  private int countLevel0Files(RocksDB db) throws RocksDBException {
    return Integer.parseInt(db.getProperty(columnFamily, "rocksdb.num-files-at-level0"));
  }

  /** Stops waiting after a compaction error, which the following ingestion reports. */
  private void waitForCompaction(RocksDB db) throws RocksDBException {
    if (countLevel0Files(db) >= LAGGING_LEVEL0_FILE_COUNT) {
      database.options.raiseCompactionRate();
    }
    while (countLevel0Files(db) >= MAX_LEVEL0_FILE_COUNT
        && !database.isClosing()
        && !isCompactionSuspended
        && db.getLongProperty("rocksdb.background-errors") == 0) {
      database.options.raiseCompactionRate();
      LockSupport.parkNanos(COMPACTION_POLL_INTERVAL.toNanos());
    }
  }

  /**
   * If an ingestion or a read overlaps the end of a compaction, RocksDB keeps the compaction's
   * input files until the next one. Re-enabling deletions is its only API that deletes them
   * earlier.
   */
  private static void deleteObsoleteFiles(RocksDB db) throws RocksDBException {
    db.disableFileDeletions();
    db.enableFileDeletions();
  }

  /**
   * RocksDB evicts a finished table file from the page cache, and its Java API cannot prevent that.
   * One sequential read here, which compaction would need anyway, saves handlers many random ones.
   */
  private static void loadIntoPageCache(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
  }
}
