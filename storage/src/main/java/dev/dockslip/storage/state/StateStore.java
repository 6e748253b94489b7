package dev.dockslip.storage.state;

/** The checkpointed rows of all partitions of a node. Thread-safe; methods block on the disk. */
public interface StateStore extends AutoCloseable {
  /** Opens the current rows of {@code partition}, which are empty if it was never written. */
  PartitionStore openPartition(int partition);

  /** Starts to receive a snapshot that will replace the rows of {@code partition}. */
  SnapshotWriter createSnapshotWriter(int partition);

  @Override
  void close();
}
