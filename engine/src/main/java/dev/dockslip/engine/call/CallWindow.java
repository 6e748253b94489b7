package dev.dockslip.engine.call;

import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderContext;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the calls of one stored queue that are in memory. Calls that have failed move to a budget
 * of their own, so that they do not keep the queue's other calls out.
 */
final class CallWindow {

  /** What a call occupies beyond its request. */
  private static final long CALL_OVERHEAD_BYTES = 512;

  private final Set<Long> failingSequences = new HashSet<>();
  private final int maxCallCount;
  private final MemoryAccount callMemory;
  private final MemoryAccount failingCallMemory;
  private int callCount;
  private boolean hasProbeSlot;

  CallWindow(LeaderContext context) {
    maxCallCount = context.limits().maxCallWindowCount();
    callMemory = context.host().openAccount(MemoryUse.OPEN_CALLS);
    failingCallMemory = context.host().openAccount(MemoryUse.OPEN_CALLS);
  }

  boolean isFull() {
    return callCount >= maxCallCount || callMemory.isExhausted();
  }

  boolean isHalfFull() {
    return callCount >= maxCallCount / 2 || callMemory.isHalfExhausted();
  }

  /** Refilling in steps of a sixteenth shares the cost of one scan among many calls. */
  boolean isRefillDue() {
    return !isFull() && callCount <= maxCallCount - maxCallCount / 16;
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
    callMemory.addBytes(byteCount + CALL_OVERHEAD_BYTES);
  }

  void removeCall(long sequence, int byteCount) {
    if (failingSequences.remove(sequence)) {
      failingCallMemory.releaseBytes(byteCount + CALL_OVERHEAD_BYTES);
    } else {
      callCount--;
      callMemory.releaseBytes(byteCount + CALL_OVERHEAD_BYTES);
    }
  }

  boolean isFailing(long sequence) {
    return failingSequences.contains(sequence);
  }

  boolean canAddFailingCall() {
    return !failingCallMemory.isExhausted();
  }

  /** Notes that a call leaves its slot because it has failed. */
  void addProbeSlot() {
    hasProbeSlot = true;
  }

  /** Moves a call to the budget of failing calls. */
  void markFailing(long sequence, int byteCount) {
    removeCall(sequence, byteCount);
    failingSequences.add(sequence);
    failingCallMemory.addBytes(byteCount + CALL_OVERHEAD_BYTES);
  }
}
