package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes a checkpoint through RocksDB's memtable. That costs more per row than a {@link
 * TableFileWriter}, but deletes a prefix with one range tombstone, which the Java API cannot put
 * into a table file. All methods must run inside a {@link Database} operation.
 */
final class CheckpointBatch implements RowSink, AutoCloseable {
  private static final String DESCRIPTION = "write a checkpoint";

  private final Database database;
  private final ColumnFamilyHandle columnFamily;
  private final WriteBatch batch = new WriteBatch();

  CheckpointBatch(Database database, ColumnFamilyHandle columnFamily) {
    this.database = database;
    this.columnFamily = columnFamily;
  }

  /** Stores {@code changes} atomically and durably: one batch is flushed to one file. */
  void writeCheckpoint(
      RocksDB db, Checkpoint checkpoint, SegmentManifest manifest, OrderedRowChanges changes)
      throws RocksDBException {
    batch.put(columnFamily, RowKeys.CHECKPOINT_KEY, checkpoint.encode());
    manifest.writeTo(this);
    for (byte[] prefix : changes.getDeletedPrefixes()) {
      batch.deleteRange(columnFamily, prefix, requireNonNull(RowKeys.getPrefixEnd(prefix)));
    }
    changes.writeTo(RowReader.EMPTY::scan, this);
    database.options.raiseCompactionRate(); // The rate limit also applies to the flush.
    try (WriteOptions writeOptions = new WriteOptions();
        FlushOptions flushOptions = new FlushOptions()) {
      db.write(writeOptions.setDisableWAL(true), batch);
      db.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true), columnFamily);
    }
  }

  @Override
  public void putRow(ByteBuffer key, ByteBuffer value) {
    database.run(
        DESCRIPTION,
        _ -> batch.put(columnFamily, RowSink.readRemaining(key), RowSink.readRemaining(value)));
  }

  @Override
  public void deleteRow(byte[] key) {
    database.run(DESCRIPTION, _ -> batch.delete(columnFamily, key));
  }

  @Override
  public void close() {
    batch.close();
  }
}
