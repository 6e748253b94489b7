package dev.dockslip.server.containment;

/**
 * The heap that one callback has reserved for the bodies of {@link GuardedBodySubscriber}. All
 * reservations of a JVM have one budget. Thread-safe.
 */
final class ResponseReservation {
  private static final long BUDGET_BYTES = HeapUsage.MAX_BYTES / 3;

  /** A thousand reservations of this size take a sixteenth of the heap. They are never refused. */
  private static final long GUARANTEED_BYTES = HeapUsage.MAX_BYTES >> 14;

  private static final Object LOCK = new Object();
  private static long totalBytes;

  private long requestedBytes;
  private long largestBodyBytes;
  private long reservedBytes;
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
      if (neededBytes > Math.max(GUARANTEED_BYTES, reservedBytes)
          && otherBytes + Math.min(neededBytes, BUDGET_BYTES * 3 / 4) > BUDGET_BYTES) {
        return false;
      }
      setReservedBytes(neededBytes);
      return true;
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
      setReservedBytes(0);
    }
  }

  private void setReservedBytes(long byteCount) {
    totalBytes += byteCount - reservedBytes;
    reservedBytes = byteCount;
  }
}
