package dev.dockslip.server.containment;

import java.util.HashSet;
import java.util.Set;

/**
 * The heap that one callback has reserved for the bodies of {@link GuardedBodySubscriber}. All
 * reservations of a JVM have one budget, which they may exceed if a collection shows that the heap
 * has room. Thread-safe.
 */
final class ResponseReservation {
  private static final long BUDGET_BYTES = HeapUsage.MAX_BYTES / 3;

  /** A thousand reservations of this size take a sixteenth of the heap. They are never refused. */
  private static final long GUARANTEED_BYTES = HeapUsage.MAX_BYTES >> 14;

  private static final Object LOCK = new Object();
  private static final Set<ResponseReservation> ACTIVE_RESERVATIONS = new HashSet<>();
  private static final HeapUsage HEAP = new HeapUsage();
  private static long totalBytes;

  private long requestedBytes;
  private long largestBodyBytes;
  private long reservedBytes;
  private long transferringBytes;

  /** The bodies whose transfers ended while the JVM's count was {@link #lastCollectionCount}. */
  private long transferredBytes;

  private long lastCollectionCount;
  private boolean isReleased;

  /** Adds {@code byteCount} bytes of a body that then has {@code bodyBytes}, if they fit. */
  boolean tryReserveBytes(long byteCount, long bodyBytes) {
    synchronized (LOCK) {
      if (isReleased) {
        return true;
      }
      requestedBytes += byteCount;
      largestBodyBytes = Math.max(largestBodyBytes, bodyBytes);
      long neededBytes = getNeededBytes();
      long otherBytes = totalBytes - reservedBytes;
      // A body that exceeds the budget alone must not be refused forever.
      if (neededBytes > GUARANTEED_BYTES
          && otherBytes + Math.min(neededBytes, BUDGET_BYTES * 3 / 4) > BUDGET_BYTES
          && !fitsLiveHeap(byteCount)) {
        HeapShare.recordRefusal();
        return false;
      }
      ACTIVE_RESERVATIONS.add(this);
      transferringBytes += byteCount;
      setReservedBytes(neededBytes);
      return true;
    }
  }

  /** Records that a body with {@code bodyBytes} reserved bytes allocates no more. */
  void endTransfer(long bodyBytes) {
    synchronized (LOCK) {
      long collectionCount = HEAP.getCollectionCount();
      transferringBytes -= bodyBytes;
      transferredBytes = getUncollectedBytes(collectionCount) + bodyBytes;
      lastCollectionCount = collectionCount;
    }
  }

  /** Includes refused bytes. Earlier bodies beyond a limit are taken for garbage. */
  long getNeededBytes() {
    synchronized (LOCK) {
      return Math.max(largestBodyBytes, Math.min(requestedBytes, AllocationWindow.MIN_LIMIT_BYTES));
    }
  }

  /** Ends the reservation. Later bodies are neither charged nor refused. */
  void releaseBytes() {
    synchronized (LOCK) {
      isReleased = true;
      ACTIVE_RESERVATIONS.remove(this);
      setReservedBytes(0);
    }
  }

  /** Counts the bodies that the latest collection has examined only as far as they survived it. */
  private static boolean fitsLiveHeap(long byteCount) {
    long collectionCount = HEAP.getCollectionCount();
    long unexaminedBytes = byteCount;
    for (ResponseReservation reservation : ACTIVE_RESERVATIONS) {
      unexaminedBytes +=
          reservation.transferringBytes + reservation.getUncollectedBytes(collectionCount);
    }
    return unexaminedBytes <= BUDGET_BYTES
        && HEAP.estimateSurvivingBytes() + unexaminedBytes <= HeapShare.UNRESTRICTED_HEAP_BYTES;
  }

  private long getUncollectedBytes(long collectionCount) {
    return collectionCount == lastCollectionCount ? transferredBytes : 0;
  }

  private void setReservedBytes(long byteCount) {
    totalBytes += byteCount - reservedBytes;
    reservedBytes = byteCount;
  }
}
