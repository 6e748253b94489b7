package dev.dockslip.storage.state;

import org.jspecify.annotations.Nullable;

/** Streams a partition's rows as checksummed chunks. One thread uses it at a time. */
public interface SnapshotReader extends AutoCloseable {
  /** Returns the checkpoint that the rows belong to. */
  Checkpoint getCheckpoint();

  /** Returns the next chunk of about {@code maxBytes}, or null after the last one. */
  byte @Nullable [] readChunk(int maxBytes);

  @Override
  void close();
}
