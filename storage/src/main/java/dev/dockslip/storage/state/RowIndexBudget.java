package dev.dockslip.storage.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** The heap and the disk space that the {@link RowIndex}es of a store share. Thread-safe. */
final class RowIndexBudget {
  /** Several partitions may write a file at once, while the log grows. */
  private static final int FREE_BYTES_PER_FILE_BYTE = 3;

  private final long heapBytes;
  private final LongSupplier freeDiskBytes;
  private final AtomicInteger indexCount = new AtomicInteger();

  RowIndexBudget(long heapBytes, LongSupplier freeDiskBytes) {
    this.heapBytes = heapBytes;
    this.freeDiskBytes = freeDiskBytes;
  }

  void addIndex() {
    indexCount.incrementAndGet();
  }

  void removeIndex() {
    indexCount.decrementAndGet();
  }

  long getHeapBytesPerIndex() {
    return heapBytes / Math.max(1, indexCount.get());
  }

  boolean hasDiskSpace(long fileBytes) {
    return fileBytes <= freeDiskBytes.getAsLong() / FREE_BYTES_PER_FILE_BYTE;
  }
}
