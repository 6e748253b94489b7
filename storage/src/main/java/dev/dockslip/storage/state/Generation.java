package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * The rows of a partition from one snapshot installation to the next, in a column family named
 * {@code <partition>-<number>}. The column family is dropped with the last reference.
 */
final class Generation {
  /** With this many files, compaction has fallen behind, and its rate limit is raised. */
  private static final int LAGGING_LEVEL0_FILE_COUNT =
      2 * RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT;

  /** Ingestion ignores RocksDB's write stalls, so checkpoints wait for compaction at this bound. */
  private static final int MAX_LEVEL0_FILE_COUNT = 3 * RocksDbOptions.LEVEL0_COMPACTION_FILE_COUNT;

  /** Bounds the part of a checkpoint's duration that depends on the size of deleted prefixes. */
  private static final int MAX_PREFIX_TOMBSTONE_COUNT = 65_536;

  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(10);

  final int partition;
  final long number;
  private final Database database;
  private final ColumnFamilyHandle columnFamily;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile Checkpoint checkpoint = Checkpoint.EMPTY;

  private Generation(
      Database database, ColumnFamilyHandle columnFamily, int partition, long number) {
    this.database = database;
    this.columnFamily = columnFamily;
    this.partition = partition;
    this.number = number;
  }

  /** Creates an empty generation with one reference. */
  static Generation create(Database database, int partition, long number) {
    byte[] name = (partition + "-" + number).getBytes(UTF_8);
    ColumnFamilyHandle columnFamily =
        database.call(
            "create a partition", db -> db.createColumnFamily(database.describeColumnFamily(name)));
    return new Generation(database, columnFamily, partition, number);
  }

  /** Returns the generation in an existing column family, with one reference. */
  static Generation open(Database database, ColumnFamilyHandle columnFamily) {
    String name = new String(database.call("open", _ -> columnFamily.getName()), UTF_8);
    int separatorIndex = name.lastIndexOf('-');
    return new Generation(
        database,
        columnFamily,
        Integer.parseInt(name.substring(0, separatorIndex)),
        Long.parseLong(name.substring(separatorIndex + 1)));
  }

  /** Loads the stored checkpoint, or returns false if nothing was ever ingested. */
  boolean loadCheckpoint() {
    byte[] value = get(RowKeys.CHECKPOINT_KEY);
    if (value != null) {
      checkpoint = Checkpoint.readFrom(ByteBuffer.wrap(value));
    }
    return value != null;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Adds a reference, or returns false if the last one has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      database.runCleanup(
          "delete replaced rows",
          db -> {
            db.dropColumnFamily(columnFamily);
            columnFamily.close();
          });
    }
  }

  byte @Nullable [] get(byte[] key) {
    return database.<byte @Nullable []>call("read a row", db -> db.get(columnFamily, key));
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

  /** Writes the checkpoint row and the changes to one table file. */
  synchronized void writeCheckpoint(Checkpoint newCheckpoint, RowChanges changes) {
    newCheckpoint.checkNotBefore(checkpoint);
    database.run(
        "write a checkpoint",
        db -> {
          waitForCompaction(db);
          if (changes.orderedRows.needsRangeDeletion(this::scan, MAX_PREFIX_TOMBSTONE_COUNT)) {
            flushChanges(db, newCheckpoint, changes);
          } else {
            ingestChanges(newCheckpoint, changes);
          }
          deleteObsoleteFiles(db);
        });
  }

  void reclaimSpace() {
    database.run(
        "compact a partition",
        db -> {
          database.options.raiseCompactionRate();
          db.compactRange(columnFamily);
          deleteObsoleteFiles(db);
        });
  }

  private void ingestChanges(Checkpoint newCheckpoint, RowChanges changes)
      throws RocksDBException, IOException {
    try (TableFileWriter writer = new TableFileWriter(database)) {
      writer.putCheckpoint(newCheckpoint);
      changes.writeTo(this::scan, writer);
      Path file = writer.finish();
      loadIntoPageCache(file);
      ingestFiles(List.of(file), newCheckpoint);
    }
  }

  private void flushChanges(RocksDB db, Checkpoint newCheckpoint, RowChanges changes)
      throws RocksDBException {
    try (CheckpointBatch batch = new CheckpointBatch(database, columnFamily)) {
      batch.writeCheckpoint(db, newCheckpoint, changes);
    }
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
    checkpoint = newCheckpoint;
  }

  /** Opens a snapshot, which holds a reference until it is closed. */
  SnapshotReader openSnapshot() {
    return database.call(
        "open a snapshot",
        db -> {
          ReadOptions options = database.registerResource(new ReadOptions().setFillCache(false));
          RocksIterator iterator = database.registerResource(db.newIterator(columnFamily, options));
          // An iterator pins one set of files, so its checkpoint row matches its other rows.
          iterator.seekToFirst();
          Row checkpointRow = readNextRow(iterator);
          referenceCount.incrementAndGet();
          return new IteratorSnapshotReader(
              checkpointRow == null
                  ? Checkpoint.EMPTY
                  : Checkpoint.readFrom(ByteBuffer.wrap(checkpointRow.value())),
              options,
              iterator);
        });
  }

  private static void visitRows(RocksIterator iterator, byte[] startKey, RowVisitor visitor)
      throws RocksDBException {
    for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
      byte[] key = iterator.key();
      if (!Arrays.equals(key, RowKeys.CHECKPOINT_KEY) && !visitor.visitRow(key, iterator.value())) {
        return;
      }
    }
    iterator.status();
  }

  private static @Nullable Row readNextRow(RocksIterator iterator) throws RocksDBException {
    if (!iterator.isValid()) {
      iterator.status();
      return null;
    }
    Row row = new Row(iterator.key(), iterator.value());
    iterator.next();
    return row;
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

  private final class IteratorSnapshotReader extends ChunkedSnapshotReader {
    private final ReadOptions options;
    private final RocksIterator iterator;
    private boolean closed;

    IteratorSnapshotReader(Checkpoint checkpoint, ReadOptions options, RocksIterator iterator) {
      super(checkpoint);
      this.options = options;
      this.iterator = iterator;
    }

    @Override
    @Nullable Row readRow() {
      if (closed) {
        throw new IllegalStateException("snapshot reader is closed");
      }
      return database.<@Nullable Row>call("read a snapshot", _ -> readNextRow(iterator));
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        database.runCleanup(
            "close a snapshot",
            _ -> {
              database.closeResource(iterator);
              database.closeResource(options);
            });
        release();
      }
    }
  }
}
