package dev.dockslip.storage.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates a stream of {@link SnapshotChunk}s, so that a store installs only all rows of one
 * snapshot. A refused chunk has no effect.
 */
abstract class ChunkedSnapshotWriter implements SnapshotWriter {
  private @Nullable Checkpoint streamCheckpoint;
  private byte[] lastKey = RowKeys.CHECKPOINT_KEY;
  private int chunkCount;
  private boolean complete;
  private boolean closed;

  /** Stores point rows in any order, and ordered rows that follow all earlier ones. */
  abstract void stageRows(List<Row> rows);

  /** Replaces the partition's rows with the staged ones. */
  abstract PartitionStore installStagedRows(Checkpoint checkpoint);

  /** Frees whatever {@link #installStagedRows} has not taken over. */
  abstract void discardStagedRows();

  @Override
  public final void writeChunk(byte[] bytes) {
    checkOpen();
    SnapshotChunk chunk = SnapshotChunk.decode(bytes);
    if (complete || chunk.index() != chunkCount) {
      throw new IllegalArgumentException(
          "snapshot chunk has index %d, expected %s"
              .formatted(chunk.index(), complete ? "no more chunks" : chunkCount));
    }
    checkSameSnapshot(chunk.checkpoint());
    byte[] previousKey = lastKey;
    for (Row row : chunk.rows()) {
      if (RowKeys.isPointKey(row.key())) {
        continue;
      }
      if (RowKeys.ORDER.compare(row.key(), previousKey) <= 0) {
        throw new IllegalArgumentException(
            "snapshot chunk %d has keys out of order".formatted(chunk.index()));
      }
      previousKey = row.key();
    }
    stageRows(chunk.rows());
    streamCheckpoint = chunk.checkpoint();
    lastKey = previousKey;
    chunkCount++;
    complete = chunk.last();
  }

  @Override
  public final PartitionStore install(Checkpoint checkpoint) {
    checkOpen();
    if (!complete) {
      throw new IllegalStateException(
          "snapshot is incomplete: its last chunk is not among the %d received"
              .formatted(chunkCount));
    }
    checkSameSnapshot(checkpoint);
    try {
      return installStagedRows(checkpoint);
    } finally {
      close();
    }
  }

  @Override
  public final void close() {
    if (!closed) {
      closed = true;
      discardStagedRows();
    }
  }

  private void checkSameSnapshot(Checkpoint checkpoint) {
    if (streamCheckpoint != null && !streamCheckpoint.equals(checkpoint)) {
      throw new IllegalArgumentException(
          "%s differs from %s of the received chunks".formatted(checkpoint, streamCheckpoint));
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("snapshot writer is closed or already installed");
    }
  }
}
