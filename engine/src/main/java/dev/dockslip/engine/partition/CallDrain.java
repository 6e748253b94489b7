package dev.dockslip.engine.partition;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares one leadership's calls for a planned handover: the attempts in flight end, and their
 * results commit, so that the successor repeats none. Meanwhile the leader serves as usual, and
 * starts only the attempts that would time out before one in flight does. Runs on the event loop.
 */
final class CallDrain {
  /** How long the last commit may take, beyond the wait for uncommitted results. */
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier remainingAttemptNanos;
  private final LongPredicate hasCommittableResult;
  private final BiConsumer<Boolean, Runnable> commitBarrier;
  private volatile boolean isActive;
  private long startNanos;
  private long attemptDeadlineNanos;

  /** Null until the last attempt has ended. */
  private volatile @Nullable AtomicBoolean areResultsCommitted;

  /**
   * Creates an inactive drain.
   *
   * @param remainingAttemptNanos returns the time until the last attempt times out, or 0 if none is
   *     in progress
   * @param hasCommittableResult returns whether an uncommitted result is still expected to commit
   *     after a wait of that many nanoseconds
   * @param commitBarrier learns whether the node is stopping, and runs its second argument once all
   *     results that were reported have committed
   */
  CallDrain(
      LongSupplier remainingAttemptNanos,
      LongPredicate hasCommittableResult,
      BiConsumer<Boolean, Runnable> commitBarrier) {
    this.remainingAttemptNanos = remainingAttemptNanos;
    this.hasCommittableResult = hasCommittableResult;
    this.commitBarrier = commitBarrier;
  }

  /** Starts or continues the drain, and returns whether the handover may proceed. */
  boolean advance(long nowNanos, boolean isShutdown) {
    if (!isActive) {
      isActive = true;
      startNanos = nowNanos;
    }
    if (areResultsCommitted != null) {
      return isComplete() || hasCommitTimedOut(nowNanos);
    }
    long remainingNanos = remainingAttemptNanos.getAsLong();
    attemptDeadlineNanos = nowNanos + remainingNanos;
    if (remainingNanos == 0) {
      AtomicBoolean isCommitted = new AtomicBoolean();
      areResultsCommitted = isCommitted;
      commitBarrier.accept(isShutdown, () -> isCommitted.set(true));
    }
    return false;
  }

  private boolean hasCommitTimedOut(long nowNanos) {
    return nowNanos - attemptDeadlineNanos >= COMMIT_TIMEOUT_NANOS
        && !hasCommittableResult.test(nowNanos - startNanos - COMMIT_TIMEOUT_NANOS);
  }

  void cancel() {
    isActive = false;
    areResultsCommitted = null;
  }

  boolean allowsAttemptUntil(long endNanos) {
    return !isActive || endNanos - attemptDeadlineNanos < 0;
  }

  /** Thread-safe. */
  boolean isActive() {
    return isActive;
  }

  /** Returns whether the last attempt has ended, so that the term may end at once. Thread-safe. */
  boolean isFinishing() {
    return areResultsCommitted != null;
  }

  /** Returns whether every result has committed, and no attempt can start. Thread-safe. */
  boolean isComplete() {
    AtomicBoolean isCommitted = areResultsCommitted;
    return isCommitted != null && isCommitted.get();
  }
}
