package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Stages a snapshot as segments and scratch table files. No checkpoint names them until they are
 * installed, so the opening after a crash deletes them.
 */
final class RocksDbSnapshotWriter extends ChunkedSnapshotWriter {
  /** The uncompressed size at which a file ends. It bounds the index and filter being built. */
  private static final long MAX_FILE_BYTES = 128L << 20;

  private final Database database;
  private final BiFunction<List<Path>, Checkpoint, PartitionStore> installer;
  private final List<TableFileWriter> writers = new ArrayList<>();
  private final List<Path> finishedFiles = new ArrayList<>();
  private final SegmentManifest stagedSegments = new SegmentManifest();
  private @Nullable SegmentWriter openSegment;
  private @Nullable TableFileWriter openWriter;
  private long openFileBytes;

  RocksDbSnapshotWriter(
      Database database, BiFunction<List<Path>, Checkpoint, PartitionStore> installer) {
    this.database = database;
    this.installer = installer;
  }

  @Override
  void stageRows(List<Row> rows) {
    database.run(
        "stage a snapshot",
        _ -> {
          for (Row row : rows) {
            if (RowKeys.isPointKey(row.key())) {
              stagePointRow(row);
            } else {
              stageOrderedRow(row);
            }
          }
        });
  }

  @Override
  PartitionStore installStagedRows(Checkpoint checkpoint) {
    database.run(
        "stage a snapshot",
        _ -> {
          finishSegment();
          database.segments.sync();
          finishFile();
          getOpenWriter().putCheckpoint(checkpoint);
          stagedSegments.writeTo(getOpenWriter());
          finishFile();
        });
    // Even an ingestion that fails may have become durable, so the segments must now stay.
    stagedSegments.liveRows().clear();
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
          for (long number : stagedSegments.liveRows().keySet()) {
            database.segments.deleteFile(number);
          }
          if (openSegment != null) {
            openSegment.discard();
          }
        });
  }

  private void stagePointRow(Row row) {
    if (openSegment == null) {
      openSegment = new SegmentWriter(database.segments);
    }
    openSegment.addRow(PointRow.copyOf(row, database.keyHasher));
    if (openSegment.isFull()) {
      finishSegment();
    }
  }

  private void finishSegment() {
    if (openSegment != null) {
      openSegment.finish();
      BitSet ordinals = new BitSet();
      ordinals.set(0, openSegment.getRowCount());
      stagedSegments.liveRows().put(openSegment.number, ordinals);
      openSegment = null;
    }
  }

  private void stageOrderedRow(Row row) throws RocksDBException {
    getOpenWriter().putRow(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value()));
    openFileBytes += row.key().length + row.value().length;
    if (openFileBytes >= MAX_FILE_BYTES) {
      finishFile();
    }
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
