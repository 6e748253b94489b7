package dev.dockslip.storage.state;

import java.util.List;

/**
 * The rows of one partition as of its last checkpoint. Thread-safe; methods block on the disk.
 *
 * <p>After a snapshot has replaced the partition, an open handle still works on the old rows, which
 * are deleted once the handle is closed and its running operations and snapshots have ended.
 *
 * <p>A scan visits only ordered rows. While a checkpoint is written, a read may see its changes.
 */
public interface PartitionStore extends RowReader, AutoCloseable {
  /** Returns the last checkpoint, without blocking. */
  Checkpoint getCheckpoint();

  /** Returns about the size of the live rows at the last checkpoint. Never blocks or fails. */
  long estimateStoredBytes();

  /** Returns the hasher of point rows' keys, without blocking. */
  KeyHasher getKeyHasher();

  /**
   * Returns, unsorted, the keys of the first point rows from {@code position} on: at least {@code
   * minCount} if there are as many, and with each key all that have its position.
   */
  List<byte[]> listPointKeys(long position, int minCount);

  /**
   * Applies {@code changes} and sets the checkpoint, atomically and durably.
   *
   * @throws IllegalArgumentException if {@code checkpoint} precedes the stored one
   */
  void writeCheckpoint(Checkpoint checkpoint, RowChanges changes);

  /** Frees the disk space of deleted rows now, which otherwise takes further checkpoints. */
  void reclaimSpace();

  /** Returns whether a checkpoint without changes would free space that a snapshot has retained. */
  default boolean hasPendingCollection() {
    return false;
  }

  /** Opens a consistent view of all rows at the last checkpoint. */
  SnapshotReader openSnapshot();

  /** Makes later reads, writes and snapshots throw {@link IllegalStateException}. */
  @Override
  void close();
}
