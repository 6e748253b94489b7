package dev.dockslip.engine.call;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the memory of one service's responses on a node, from the start of an attempt until its
 * result commits. A response is never dropped, so the bound applies by delaying further attempts.
 */
final class ResponseBudget {
  private static final long MAX_BYTES = 64 << 20;

  /** The number of recent responses that dominate {@link #expectedResponseBytes}. */
  private static final int AVERAGED_RESPONSE_COUNT = 8;

  private record Result(PendingCall call, int byteCount) {}

  private final List<Result> uncommittedResults = new ArrayList<>();
  private long uncommittedBytes;
  private long expectedResponseBytes;

  /** Returns whether an attempt may start while {@code attemptCount} others are in progress. */
  boolean allowsAttempt(int attemptCount) {
    return uncommittedBytes + attemptCount * expectedResponseBytes < MAX_BYTES;
  }

  void addResult(PendingCall call, int byteCount) {
    uncommittedResults.add(new Result(call, byteCount));
    uncommittedBytes += byteCount;
    expectedResponseBytes += (byteCount - expectedResponseBytes) / AVERAGED_RESPONSE_COUNT;
  }

  /** Releases the results that have committed, or whose leadership has ended. */
  void releaseResults() {
    uncommittedResults.removeIf(
        result -> result.call().isResultCommitted || !result.call().owner.isLeading());
    uncommittedBytes = 0;
    for (Result result : uncommittedResults) {
      uncommittedBytes += result.byteCount();
    }
  }
}
