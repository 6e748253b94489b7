package dev.dockslip.storage.state;

/** Receives the chunks of a {@link SnapshotReader}, in order. One thread uses it at a time. */
public interface SnapshotWriter extends AutoCloseable {
  /**
   * Stores one chunk.
   *
   * @throws IllegalArgumentException if {@code chunk} is malformed or out of sequence
   */
  void writeChunk(byte[] chunk);

  /**
   * Replaces the partition's rows with the received ones, atomically and durably.
   *
   * @throws IllegalStateException if the last chunk has not been written
   * @throws IllegalArgumentException if {@code checkpoint} is not the one that the chunks belong to
   */
  PartitionStore install(Checkpoint checkpoint);

  /** Discards the received rows, unless they were installed. */
  @Override
  void close();
}
