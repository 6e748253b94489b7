package dev.dockslip.server.containment;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Softly reachable memory, which the JVM frees instead of throwing its first {@link
 * OutOfMemoryError}. Code that has filled the heap between two samples of {@link ResourceGuard}
 * sees that at its next poll, and the runtime's threads allocate from the freed memory meanwhile.
 */
public final class HeapReserve {
  /** At least eight of G1's regions. */
  static final int BYTE_COUNT = Math.clamp(HeapUsage.MAX_BYTES / 128, 8 << 20, 256 << 20);

  /** How long a heap that may be fragmented keeps the freed memory for the runtime's threads. */
  private static final long RESTORE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static SoftReference<byte[]> reserve = new SoftReference<>(new byte[0]);

  /** Cleared together with {@link #reserve}, and read without a write to a timestamp. */
  private static volatile WeakReference<byte[]> probe = new WeakReference<>(reserve.get());

  /** The latest {@link #probe} after whose clearing the heap was seen to have free regions. */
  private static volatile @Nullable WeakReference<byte[]> dismissedProbe;

  /** The last call of {@link #restoreIfFreed} that found the reserve, or restored it. */
  private static long lastPresentNanos = System.nanoTime();

  private HeapReserve() {}

  /** Returns a number that changes whenever the reserve is restored. */
  static int getReserveId() {
    return System.identityHashCode(probe);
  }

  static boolean isHeapExhausted() {
    return probe.get() == null && (isHeapNearlyFull() || mayHeapBeFragmented());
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
    long nowNanos = System.nanoTime();
    if (bytes != null && bytes.length > 0) {
      lastPresentNanos = nowNanos;
    } else if (!isHeapNearlyFull()
        && (!mayHeapBeFragmented() || nowNanos - lastPresentNanos >= RESTORE_DELAY_NANOS)) {
      bytes = new byte[BYTE_COUNT];
      reserve = new SoftReference<>(bytes);
      probe = new WeakReference<>(bytes);
      lastPresentNanos = nowNanos;
    }
  }

  static boolean isHeapNearlyFull() {
    return HeapUsage.getUsedBytes() > HeapUsage.MAX_BYTES - 4L * BYTE_COUNT;
  }

  /**
   * Returns whether the reserve is freed, and the used bytes have stayed above {@link
   * HeapUsage#CONTENDED_BYTES} since. They omit the end of each G1 region that no further array
   * fits in, so arrays of just over a third of a region exhaust the heap at two thirds of its size.
   */
  @SuppressWarnings("ReferenceEquality")
  private static boolean mayHeapBeFragmented() {
    WeakReference<byte[]> currentProbe = probe;
    if (currentProbe.get() != null || currentProbe == dismissedProbe) {
      return false;
    }
    if (HeapUsage.getUsedBytes() <= HeapUsage.CONTENDED_BYTES) {
      dismissedProbe = currentProbe;
      return false;
    }
    return true;
  }
}
