package dev.dockslip.server.config;

/**
 * The defaults of a node's memory settings, as fractions of its heap. See journal/memory-sizing.md.
 *
 * @param heapBytes the maximum size of the heap
 */
record MemoryDefaults(long heapBytes) {
  /** What a node needs at any heap size: classes, the log's cache and the collector's regions. */
  private static final long FIXED_BYTES = 128 << 20;

  /** Returns the default of {@code limits.dirty-state}. */
  long getRowBytes() {
    return getScalableBytes() / 2;
  }

  /** Returns the default of {@code limits.row-index}. */
  long getRowIndexBytes() {
    return getScalableBytes() / 8;
  }

  /** Returns the memory for the index of the write-ahead log. */
  long getLogIndexBytes() {
    return heapBytes / 8;
  }

  /** Returns the default of {@code limits.buffers}. */
  long getBufferBytes() {
    return heapBytes / 4;
  }

  /** Returns the default of {@code state.cache-size}, which is outside the heap. */
  long getBlockCacheBytes() {
    return heapBytes / 16;
  }

  private long getScalableBytes() {
    return Math.max(heapBytes - FIXED_BYTES, heapBytes / 4);
  }
}
