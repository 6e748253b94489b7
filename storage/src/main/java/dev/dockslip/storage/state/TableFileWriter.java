package dev.dockslip.storage.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows to one scratch file in RocksDB's table format, ready for ingestion. */
final class TableFileWriter implements RowSink, AutoCloseable {
  private static final String DESCRIPTION = "write a table file";
  private static final int INITIAL_BUFFER_BYTES = 4096;

  private final Database database;
  private final Path path;
  private final SstFileWriter writer;

  // RocksDB reads direct buffers in place, and would copy arrays to newly allocated memory.
  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(INITIAL_BUFFER_BYTES);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(INITIAL_BUFFER_BYTES);

  private long deletionCount;

  /** This and all other methods must run inside a {@link Database} operation. */
  TableFileWriter(Database database) throws RocksDBException {
    this.database = database;
    path = database.directory.createScratchPath();
    writer =
        database.registerResource(
            new SstFileWriter(database.options.tableFileEnvironment, database.options.tableFile));
    writer.open(path.toString());
  }

  /** Writes the checkpoint row, which must be the first. */
  void putCheckpoint(Checkpoint checkpoint) {
    putRow(ByteBuffer.wrap(RowKeys.CHECKPOINT_KEY), ByteBuffer.wrap(checkpoint.encode()));
  }

  @Override
  public void putRow(ByteBuffer key, ByteBuffer value) {
    keyBuffer = copyToDirectBuffer(key, keyBuffer);
    valueBuffer = copyToDirectBuffer(value, valueBuffer);
    try {
      writer.put(keyBuffer, valueBuffer);
    } catch (RocksDBException e) {
      throw database.translateFailure(DESCRIPTION, e);
    }
  }

  @Override
  public void deleteRow(byte[] key) {
    try {
      writer.delete(key);
      deletionCount++;
    } catch (RocksDBException e) {
      throw database.translateFailure(DESCRIPTION, e);
    }
  }

  long getDeletionCount() {
    return deletionCount;
  }

  /** Completes and syncs the file, which must have a row, and returns its path. */
  Path finish() throws RocksDBException {
    writer.finish();
    return path;
  }

  /** Deletes the file, unless ingestion has moved it. */
  @Override
  public void close() throws IOException {
    database.closeResource(writer);
    Files.deleteIfExists(path);
  }

  private static ByteBuffer copyToDirectBuffer(ByteBuffer source, ByteBuffer reusable) {
    ByteBuffer target =
        source.remaining() <= reusable.capacity()
            ? reusable.clear()
            : ByteBuffer.allocateDirect(Math.max(source.remaining(), 2 * reusable.capacity()));
    return target.put(source).flip();
  }
}
