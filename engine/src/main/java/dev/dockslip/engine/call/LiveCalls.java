package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The due calls of {@link Priority#LIVE}, which normally start in order. After many first attempts
 * have timed out, the calls that arrived with them probably will too. Those then come last, and the
 * oldest calls get only an eighth of the slots, so that the calls at either end can pass while
 * those at the other hang.
 */
final class LiveCalls {
  /** Calls that are submitted within this fraction of the timeout count as one burst. */
  private static final int BURST_TIMEOUT_DIVISOR = 100;

  private int maxOldestCount;
  private int minTimeoutCount;
  private long timeoutNanos;
  private final ArrayDeque<PendingCall> calls = new ArrayDeque<>();

  /** The calls that arrived with one that has timed out. They are older than {@link #calls}. */
  private final ArrayDeque<PendingCall> burstCalls = new ArrayDeque<>();

  /** The times of the latest slow failures, at most {@link #minTimeoutCount}. */
  private final ArrayDeque<Long> timeoutTimes = new ArrayDeque<>();

  /** The attempts in progress that were taken from the front. */
  private int oldestCount;

  /** The attempts in progress that were taken from {@link #burstCalls}. */
  private int burstCount;

  LiveCalls(ServicePolicy policy) {
    setPolicy(policy);
  }

  void setPolicy(ServicePolicy policy) {
    timeoutTimes.clear();
    maxOldestCount = Math.ceilDiv(policy.maxConcurrency(), 8);
    minTimeoutCount = Math.ceilDiv(policy.maxConcurrency(), 4);
    timeoutNanos = policy.timeout().toNanos();
  }

  void addLast(PendingCall call) {
    calls.addLast(call);
  }

  void addFirst(PendingCall call) {
    calls.addFirst(call);
  }

  void moveNewestToFront() {
    if (!calls.isEmpty()) {
      calls.addFirst(calls.removeLast());
    }
  }

  void removeCalls(Predicate<PendingCall> condition) {
    burstCalls.removeIf(condition);
    calls.removeIf(condition);
  }

  int getSize() {
    return calls.size() + burstCalls.size();
  }

  /** Returns a view whose first call is the next to start. The burst keeps one slot. */
  Queue<PendingCall> getNextCalls(boolean takesNewest, boolean allowsRestricted, long nowNanos) {
    while (!burstCalls.isEmpty() && !hasManyTimeouts(nowNanos)) {
      burstCalls.getLast().isInBurst = false;
      calls.addFirst(burstCalls.removeLast());
    }
    boolean isBurstDue =
        takesNewest && allowsRestricted && burstCount == 0 && !burstCalls.isEmpty();
    ArrayDeque<PendingCall> nextCalls = calls.isEmpty() || isBurstDue ? burstCalls : calls;
    return takesNewest ? nextCalls.reversed() : nextCalls;
  }

  boolean hasSlotForOldest() {
    return oldestCount < maxOldestCount;
  }

  boolean hasManyTimeouts(long nowNanos) {
    return timeoutTimes.size() == minTimeoutCount
        && nowNanos - timeoutTimes.element() < 2 * timeoutNanos;
  }

  /** Counts the start of {@code attempt} if {@code count} is 1, and its end if it is -1. */
  void countAttempt(Attempt attempt, int count) {
    oldestCount += attempt.priority == Priority.LIVE && !attempt.wasNewest ? count : 0;
    burstCount += attempt.isFromBurst ? count : 0;
    attempt.call.isInBurst = false;
  }

  void recordTimeout(PendingCall call, long nowNanos) {
    timeoutTimes.add(nowNanos);
    if (timeoutTimes.size() > minTimeoutCount) {
      timeoutTimes.remove();
    }
    while (hasManyTimeouts(nowNanos)
        && !calls.isEmpty()
        && Math.abs(calls.element().submitNanos - call.submitNanos)
            <= timeoutNanos / BURST_TIMEOUT_DIVISOR) {
      calls.element().isInBurst = true;
      burstCalls.add(calls.remove());
    }
  }
}
