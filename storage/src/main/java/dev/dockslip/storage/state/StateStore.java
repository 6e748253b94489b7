package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.ReadTracker;
import java.util.List;

/** The checkpointed rows of all partitions of a node. Thread-safe; methods block on the disk. */
public interface StateStore extends AutoCloseable {
  /** Opens the current rows of {@code partition}, which are empty if it was never written. */
  PartitionStore openPartition(int partition);

  /** Speeds up the first {@link #openPartition} of many {@code partitions}. */
  default void preparePartitions(List<Integer> partitions) {}

  /** Starts to receive a snapshot that will replace the rows of {@code partition}. */
  SnapshotWriter createSnapshotWriter(int partition);

  /**
   * Deletes the rows of {@code partition}, if there are any, once their open handles are closed. A
   * crash before then restores them.
   */
  void deletePartition(int partition);

  /** Returns the tracker of the reads of rows. Does not block. */
  ReadTracker getReadTracker();

  @Override
  void close();
}
