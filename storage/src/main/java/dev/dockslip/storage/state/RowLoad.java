package dev.dockslip.storage.state;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reads of point rows that a {@link RowCache} lacks, for other threads than the cache's. */
public final class RowLoad {
  final List<byte[]> keys;
  final byte[] @Nullable [] values;

  /** The changes that were active at the start. The values hold only for as long as they are. */
  final RowChanges activeChanges;

  volatile boolean hasFailed;

  private final PartitionStore store;
  private final AtomicInteger nextIndex = new AtomicInteger();

  RowLoad(PartitionStore store, List<byte[]> keys, RowChanges activeChanges) {
    this.store = store;
    this.keys = keys;
    this.activeChanges = activeChanges;
    values = new byte[keys.size()][];
  }

  /** Returns whether a row is left for {@link #readNextRow}. Thread-safe. */
  public boolean hasUnclaimedRows() {
    return nextIndex.get() < keys.size();
  }

  /**
   * Reads a row that no other thread has claimed, if there is one. A failure only voids the load:
   * the store may have been closed, and otherwise the cache's own read reports it. Thread-safe.
   */
  public void readNextRow() {
    int index = nextIndex.getAndIncrement();
    try {
      if (index < keys.size()) {
        values[index] = store.get(keys.get(index));
      }
    } catch (IllegalStateException | StateStoreException _) {
      hasFailed = true;
      nextIndex.set(keys.size());
    }
  }
}
