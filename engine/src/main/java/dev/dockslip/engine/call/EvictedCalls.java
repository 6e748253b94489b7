package dev.dockslip.engine.call;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one stored queue knows of the failing calls that have left its window. Its size is constant,
 * so a call returns with the latest ambiguity of any of them, unless its row has its own. Cyclic
 * scans find their rows.
 */
final class EvictedCalls {
  private static final long NO_SCAN = 0;

  private long lastSequence;
  private @Nullable Long lastAmbiguityNanos;
  private boolean hasFailedSlowly;
  private boolean needsAnotherScan;
  private long scanSequence = NO_SCAN;

  /** Requires that no attempt of {@code call} is in flight or can start. */
  void addCall(long sequence, PendingCall call) {
    lastSequence = Math.max(lastSequence, sequence);
    hasFailedSlowly = call.hasFailedSlowly();
    needsAnotherScan = true;
    Long ambiguityNanos = call.getLastAmbiguityNanos();
    if (ambiguityNanos != null
        && (lastAmbiguityNanos == null || ambiguityNanos - lastAmbiguityNanos > 0)) {
      lastAmbiguityNanos = ambiguityNanos;
    }
  }

  /** Gives {@code call} the state of its {@code attemptCount} attempts before its eviction. */
  void restoreCall(PendingCall call, long attemptCount, Duration maxProcessingTime) {
    call.markReloaded(attemptCount, hasFailedSlowly);
    if (lastAmbiguityNanos != null && !call.isAtMostOnce()) {
      call.markInherited(lastAmbiguityNanos, maxProcessingTime);
    }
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
