package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs a store's rows into {@link SnapshotChunk}s. There is always at least one chunk. */
abstract class ChunkedSnapshotReader implements SnapshotReader {
  private final Checkpoint checkpoint;
  private int chunkCount;
  private boolean ended;

  ChunkedSnapshotReader(Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
  }

  /** Returns the next row in key order, or null after the last one. */
  abstract @Nullable Row readRow();

  @Override
  public final Checkpoint getCheckpoint() {
    return checkpoint;
  }

  @Override
  public final byte @Nullable [] readChunk(int maxBytes) {
    if (ended) {
      return null;
    }
    List<Row> rows = new ArrayList<>();
    long rowBytes = 0;
    do {
      Row row = readRow();
      if (row == null) {
        ended = true;
      } else {
        rows.add(row);
        rowBytes += SnapshotChunk.getEncodedBytes(row);
      }
    } while (!ended && rowBytes < maxBytes);
    return new SnapshotChunk(checkpoint, chunkCount++, ended, rows).encode();
  }
}
