package dev.dockslip.storage.state;

/** Receives the chunks of a {@link SnapshotReader}, in order. One thread uses it at a time. */
public interface SnapshotWriter extends AutoCloseable {
  /**
   * Stores one chunk.
   *
   * @throws IllegalArgumentException if {@code chunk} is malformed
   */
  void writeChunk(byte[] chunk);

  /** Replaces the partition's rows with the received ones, atomically and durably. */
  PartitionStore install(Checkpoint checkpoint);

  /** Discards the received rows, unless they were installed. */
  @Override
  void close();
}
