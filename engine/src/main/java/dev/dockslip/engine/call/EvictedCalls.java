package dev.dockslip.engine.call;

/**
 * What one stored queue knows of the failing calls that have left its window. Its size is constant.
 * Cyclic scans find their rows, which have the state of each call's attempts.
 */
final class EvictedCalls {
  private static final long NO_SCAN = 0;

  private long lastSequence;
  private boolean hasFailedSlowly;
  private boolean needsAnotherScan;
  private long scanSequence = NO_SCAN;

  /** Requires that no attempt of {@code call} is in flight or can start. */
  void addCall(long sequence, PendingCall call) {
    lastSequence = Math.max(lastSequence, sequence);
    hasFailedSlowly = call.hasFailedSlowly();
    needsAnotherScan = true;
  }

  /** Gives {@code call} the priority of its {@code attemptCount} attempts before its eviction. */
  void restoreCall(PendingCall call, long attemptCount) {
    call.markReloaded(attemptCount, hasFailedSlowly);
  }

  /** Returns the highest sequence that this leader has evicted, or 0. */
  long getLastSequence() {
    return lastSequence;
  }

  boolean isScanning() {
    return scanSequence != NO_SCAN;
  }

  long getScanSequence() {
    return scanSequence;
  }

  void startScanIfNeeded() {
    if (needsAnotherScan && !isScanning()) {
      needsAnotherScan = false;
      scanSequence = 1;
    }
  }

  void continueScanAt(long sequence) {
    scanSequence = sequence;
  }

  void endScan() {
    scanSequence = NO_SCAN;
  }

  void requestAnotherScan() {
    needsAnotherScan = true;
  }
}
