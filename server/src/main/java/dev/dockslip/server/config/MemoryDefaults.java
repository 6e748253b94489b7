package dev.dockslip.server.config;

/**
 * The defaults of a node's memory settings, as fractions of its heap. See journal/memory-sizing.md.
 *
 * @param heapBytes the maximum size of the heap
 */
record MemoryDefaults(long heapBytes) {
  /** Returns the default of {@code limits.dirty-state}. */
  long getRowBytes() {
    return heapBytes / 16 * 7;
  }

  /** Returns the default of {@code limits.row-index}. */
  long getRowIndexBytes() {
    return heapBytes / 16 * 3;
  }

  /** Returns the default of {@code limits.buffers}. */
  long getBufferBytes() {
    return heapBytes / 4;
  }

  /** Returns the default of {@code state.cache-size}, which is outside the heap. */
  long getBlockCacheBytes() {
    return heapBytes / 16;
  }
}
