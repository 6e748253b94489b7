package dev.dockslip.engine.leader;

import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the calls of one stored queue that are in memory. Calls that have failed move to a budget
 * of their own, so that they do not keep the queue's other calls out.
 */
final class CallWindow {
  private static final int MAX_CALL_COUNT = 2048;
  private static final int MAX_BYTES = 8 << 20;

  /** What a call occupies beyond its request. */
  private static final int CALL_OVERHEAD_BYTES = 512;

  private final Set<Long> failingSequences = new HashSet<>();
  private int callCount;
  private long requestBytes;
  private long failingBytes;
  private boolean hasProbeSlot;

  boolean isFull() {
    return callCount >= MAX_CALL_COUNT || requestBytes >= MAX_BYTES;
  }

  /** Refilling in steps of a sixteenth shares the cost of one scan among many calls. */
  boolean isRefillDue() {
    return !isFull() && callCount <= MAX_CALL_COUNT - MAX_CALL_COUNT / 16;
  }

  /**
   * Returns whether a new call may overtake the spilled ones, in the slot of a call that has just
   * failed. Its result shows whether the service is down, or only rejects the older calls.
   */
  boolean takeProbeSlot() {
    if (!hasProbeSlot || isFull()) {
      return false;
    }
    hasProbeSlot = false;
    return true;
  }

  void addCall(int byteCount) {
    callCount++;
    requestBytes += byteCount;
  }

  void removeCall(long sequence, int byteCount) {
    if (failingSequences.remove(sequence)) {
      failingBytes -= byteCount + CALL_OVERHEAD_BYTES;
    } else {
      callCount--;
      requestBytes -= byteCount;
    }
  }

  /** Moves a call to the budget of failing calls, unless it is there or that budget is full. */
  void markFailing(long sequence, int byteCount) {
    if (failingBytes < MAX_BYTES && !failingSequences.contains(sequence)) {
      removeCall(sequence, byteCount);
      failingSequences.add(sequence);
      hasProbeSlot = true;
      failingBytes += byteCount + CALL_OVERHEAD_BYTES;
    }
  }
}
