package dev.dockslip.server.containment;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;

/**
 * Softly reachable memory, which the JVM frees instead of throwing its first {@link
 * OutOfMemoryError}. Code that has filled the heap between two samples of {@link ResourceGuard}
 * sees that at its next poll, and the runtime's threads allocate from the freed memory meanwhile.
 */
public final class HeapReserve {
  /** At least eight of G1's regions. */
  static final int BYTE_COUNT = Math.clamp(HeapUsage.MAX_BYTES / 128, 8 << 20, 256 << 20);

  private static final FreeRegions FREE_REGIONS = new FreeRegions();

  private static SoftReference<byte[]> reserve = new SoftReference<>(new byte[0]);

  /** Cleared together with {@link #reserve}, and read without a write to a timestamp. */
  private static volatile WeakReference<byte[]> probe = new WeakReference<>(reserve.get());

  private HeapReserve() {}

  /** Returns a number that changes whenever the reserve is restored. */
  static int getReserveId() {
    return System.identityHashCode(probe);
  }

  static boolean isHeapExhausted() {
    return probe.get() == null && isHeapNearlyFull();
  }

  /**
   * Collects the garbage of code that has exhausted the heap, so that it is not held against the
   * next callback. That callback's allocations would force the same collection.
   */
  public static void collectGarbageIfFreed() {
    if (probe.get() == null) {
      System.gc();
    }
  }

  /** Also counts as a use, which keeps the JVM from freeing the reserve early. */
  static void restoreIfFreed() {
    byte[] bytes = reserve.get();
    if ((bytes == null || bytes.length == 0) && !isHeapNearlyFull()) {
      bytes = new byte[BYTE_COUNT];
      reserve = new SoftReference<>(bytes);
      probe = new WeakReference<>(bytes);
    }
  }

  private static boolean isHeapNearlyFull() {
    long minFreeBytes = 4L * BYTE_COUNT;
    long usedBytes = HeapUsage.getUsedBytes();
    // The used bytes omit the end of each region that no further array fits in, which is under
    // half.
    return usedBytes > HeapUsage.MAX_BYTES - minFreeBytes
        || (usedBytes > HeapUsage.MAX_BYTES / 2 - minFreeBytes
            && FREE_REGIONS.areFewerThan(minFreeBytes));
  }
}
