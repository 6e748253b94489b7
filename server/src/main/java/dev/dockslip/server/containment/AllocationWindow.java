package dev.dockslip.server.containment;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * What one thread has allocated since a point in time, and how much the heap has grown since. The
 * thread retains at most the smaller amount, so short-lived garbage is not held against it.
 */
abstract class AllocationWindow {
  /** The share of the free heap that threads may fill. The rest covers the time to stop them. */
  private static final int FREE_HEAP_DIVISOR = 3;

  /** The old generation includes garbage, so the free heap can seem much smaller than it is. */
  static final long MIN_LIMIT_BYTES = HeapUsage.MAX_BYTES / 16;

  private long startAllocatedBytes;
  private long minRetainedBytes;
  private long attributedBytes;

  abstract long getThreadId();

  /** Returns the bytes that the thread has allocated since a point at or before the window. */
  abstract long getAllocatedBytes();

  /** Stops the thread, after {@link #findCausesOfGrowth} has returned this window. */
  abstract void stopAllocation(long retainedBytes);

  /** Returns whether this cause of growth may retain too much by itself. */
  final boolean isLarge() {
    return attributedBytes >= MIN_LIMIT_BYTES;
  }

  final long getHeapGrowthBytes(long retainedBytes) {
    return retainedBytes - minRetainedBytes;
  }

  final long getBytesAllocatedInWindow() {
    return getAllocatedBytes() - startAllocatedBytes;
  }

  final void restartWindow(long retainedBytes) {
    startWindow(getAllocatedBytes(), retainedBytes);
  }

  final void startWindow(long allocatedBytes, long retainedBytes) {
    startAllocatedBytes = allocatedBytes;
    minRetainedBytes = retainedBytes;
  }

  /** Returns the error for a window that {@link #findCausesOfGrowth} has returned. */
  final OutOfMemoryError createError() {
    return new StopError(
        "the application was stopped after it had retained up to %d MiB of a heap of %d MiB"
            .formatted(attributedBytes >> 20, HeapUsage.MAX_BYTES >> 20));
  }

  /**
   * Returns nothing unless {@code windows} may together retain more than the limit. Then it returns
   * the largest ones, until the others cannot account for half of the limit. Until the heap is
   * contended, it returns only a window that exceeds the limit whatever the others retain, because
   * the largest may consist of garbage.
   */
  static <W extends AllocationWindow> List<W> findCausesOfGrowth(
      Collection<W> windows, long retainedBytes) {
    long baselineBytes = retainedBytes;
    for (AllocationWindow window : windows) {
      window.minRetainedBytes = Math.min(window.minRetainedBytes, retainedBytes);
      baselineBytes = Math.min(baselineBytes, window.minRetainedBytes);
    }
    long limitBytes =
        Math.max(MIN_LIMIT_BYTES, (HeapUsage.MAX_BYTES - baselineBytes) / FREE_HEAP_DIVISOR);
    if (retainedBytes - baselineBytes <= limitBytes) {
      return List.of();
    }
    long totalBytes = 0;
    for (AllocationWindow window : windows) {
      window.attributedBytes =
          Math.clamp(
              window.getBytesAllocatedInWindow(), 0, retainedBytes - window.minRetainedBytes);
      totalBytes += window.attributedBytes;
    }
    if (retainedBytes < HeapUsage.CONTENDED_BYTES) {
      return findSoleCause(windows, retainedBytes, totalBytes, limitBytes);
    }
    return totalBytes <= limitBytes ? List.of() : takeLargest(windows, totalBytes - limitBytes / 2);
  }

  private static <W extends AllocationWindow> List<W> findSoleCause(
      Collection<W> windows, long retainedBytes, long totalBytes, long limitBytes) {
    return windows.stream()
        .filter(
            (AllocationWindow window) -> {
              long otherBytes = totalBytes - window.attributedBytes;
              return window.attributedBytes > limitBytes
                  && window.getHeapGrowthBytes(retainedBytes) - otherBytes > limitBytes;
            })
        .toList();
  }

  private static <W extends AllocationWindow> List<W> takeLargest(
      Collection<W> windows, long minTotalBytes) {
    List<W> sorted = new ArrayList<>(windows);
    sorted.sort(Comparator.comparingLong((AllocationWindow window) -> -window.attributedBytes));
    int count = 0;
    for (long totalBytes = 0; totalBytes < minTotalBytes; count++) {
      totalBytes += ((AllocationWindow) sorted.get(count)).attributedBytes;
    }
    return sorted.subList(0, count);
  }
}
