package dev.dockslip.storage.state;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads of point rows that a {@link RowCache} lacks, which any threads may perform. */
public final class RowLoad {
  final List<byte[]> keys;
  final byte[] @Nullable [] values;

  /** Which of {@link #values} hold a result. The other reads have only filled the page cache. */
  final boolean[] isRetained;

  /** The changes that were active at the start. The values hold only for as long as they are. */
  final OrderedRowChanges activeChanges;

  volatile boolean hasFailed;

  private final PartitionStore store;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicLong retainedBytes;
  private final long maxRetainedBytes;
  private final AtomicLong unreadBytes;

  /**
   * A key does not tell its row's size, so both limits apply as the rows arrive.
   *
   * @param retainedBytes what the cache's unfinished loads retain together
   * @param maxReadBytes the load skips its other rows once it has read this much
   */
  RowLoad(
      PartitionStore store,
      List<byte[]> keys,
      OrderedRowChanges activeChanges,
      AtomicLong retainedBytes,
      long maxRetainedBytes,
      long maxReadBytes) {
    this.store = store;
    this.keys = keys;
    this.activeChanges = activeChanges;
    values = new byte[keys.size()][];
    isRetained = new boolean[keys.size()];
    this.retainedBytes = retainedBytes;
    this.maxRetainedBytes = maxRetainedBytes;
    unreadBytes = new AtomicLong(maxReadBytes);
  }

  public int getRowCount() {
    return keys.size();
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
        byte[] value = store.get(keys.get(index));
        int size = value == null ? 0 : value.length;
        if (retainedBytes.addAndGet(size) <= maxRetainedBytes || value == null) {
          values[index] = value;
          isRetained[index] = true;
        } else {
          retainedBytes.addAndGet(-size);
        }
        if (unreadBytes.addAndGet(-size) <= 0) {
          nextIndex.set(keys.size());
        }
      }
    } catch (IllegalStateException | StateStoreException _) {
      hasFailed = true;
      nextIndex.set(keys.size());
    }
  }

  /** Returns the retained bytes to the budget of all loads. Called once, after the last read. */
  void releaseBytes() {
    long byteCount = 0;
    for (byte[] value : values) {
      byteCount += value == null ? 0 : value.length;
    }
    retainedBytes.addAndGet(-byteCount);
  }
}
