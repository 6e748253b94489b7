package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Stages a snapshot as scratch table files, which a crash leaves outside the database. */
final class RocksDbSnapshotWriter extends ChunkedSnapshotWriter {
  /** The uncompressed size at which a file ends. It bounds the index and filter being built. */
  private static final long MAX_FILE_BYTES = 128L << 20;

  private final Database database;
  private final BiFunction<List<Path>, Checkpoint, PartitionStore> installer;
  private final List<TableFileWriter> writers = new ArrayList<>();
  private final List<Path> finishedFiles = new ArrayList<>();
  private @Nullable TableFileWriter openWriter;
  private long openFileBytes;

  RocksDbSnapshotWriter(
      Database database, BiFunction<List<Path>, Checkpoint, PartitionStore> installer) {
    this.database = database;
    this.installer = installer;
  }

  @Override
  void stageRows(Checkpoint checkpoint, List<Row> rows) {
    database.run(
        "stage a snapshot",
        _ -> {
          if (writers.isEmpty()) {
            getOpenWriter().putCheckpoint(checkpoint);
          }
          for (Row row : rows) {
            getOpenWriter().putRow(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value()));
            openFileBytes += row.key().length + row.value().length;
            if (openFileBytes >= MAX_FILE_BYTES) {
              finishFile();
            }
          }
        });
  }

  @Override
  PartitionStore installStagedRows(Checkpoint checkpoint) {
    database.run("stage a snapshot", _ -> finishFile());
    return installer.apply(finishedFiles, checkpoint);
  }

  @Override
  void discardStagedRows() {
    database.runCleanup(
        "discard a snapshot",
        _ -> {
          for (TableFileWriter writer : writers) {
            writer.close();
          }
        });
  }

  private TableFileWriter getOpenWriter() throws RocksDBException {
    if (openWriter == null) {
      openWriter = new TableFileWriter(database);
      openFileBytes = 0;
      writers.add(openWriter);
    }
    return openWriter;
  }

  private void finishFile() throws RocksDBException {
    if (openWriter != null) {
      finishedFiles.add(openWriter.finish());
      openWriter = null;
    }
  }
}
