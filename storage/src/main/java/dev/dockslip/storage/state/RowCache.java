package dev.dockslip.storage.state;

import org.jspecify.annotations.Nullable;

/**
 * A partition's current rows: its uncheckpointed changes in memory, over its {@link
 * PartitionStore}. One thread uses it at a time.
 *
 * <p>Keys that start with {@link #POINT_ROW_TAG} are point rows, the per-event path. They are held
 * in a hash table, and are never scanned or deleted by prefix. All other rows are ordered.
 */
public final class RowCache implements RowReader {
  /** The first key byte of point rows. */
  public static final byte POINT_ROW_TAG = 0;

  public RowCache(PartitionStore store) {}

  @Override
  public byte @Nullable [] get(byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    throw new UnsupportedOperationException();
  }

  /** Sets a row. The cache may keep both arrays. */
  public void put(byte[] key, byte[] value) {
    throw new UnsupportedOperationException();
  }

  /** Sets a row from two ranges of {@code source}, which the cache does not keep. */
  public void put(byte[] source, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    throw new UnsupportedOperationException();
  }

  /** Deletes a row without reading it. */
  public void delete(byte[] key) {
    throw new UnsupportedOperationException();
  }

  /** Deletes the ordered rows whose key starts with {@code prefix}, without reading the store. */
  public void deletePrefix(byte[] prefix) {
    throw new UnsupportedOperationException();
  }

  /** Returns the memory that the changes since the last {@link #freezeChanges} occupy. */
  public long getDirtyBytes() {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the changes since the previous call, in constant time, for another thread to pass to
   * {@link PartitionStore#writeCheckpoint}. They stay readable here. The previous frozen changes
   * must have been released.
   */
  public RowChanges freezeChanges() {
    throw new UnsupportedOperationException();
  }

  /**
   * Releases the frozen changes once they are checkpointed.
   *
   * @param keepForReads whether their point rows serve as a read cache until the next checkpoint
   */
  public void releaseFrozenChanges(boolean keepForReads) {
    throw new UnsupportedOperationException();
  }
}
