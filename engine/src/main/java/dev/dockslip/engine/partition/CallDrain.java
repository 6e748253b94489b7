package dev.dockslip.engine.partition;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares one leadership's calls for a planned handover: the attempts in flight end, and their
 * results commit, so that the successor repeats none. Meanwhile the leader serves as usual, and
 * starts only the attempts that would time out before one in flight does. Runs on the event loop.
 */
final class CallDrain {
  /** A leader that cannot commit within this time is replaced without its last results. */
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LongSupplier remainingAttemptNanos;
  private final Consumer<Runnable> commitBarrier;
  private boolean isActive;
  private long attemptDeadlineNanos;

  /** Null until the last attempt has ended. */
  private volatile @Nullable AtomicBoolean areResultsCommitted;

  /**
   * Creates an inactive drain.
   *
   * @param remainingAttemptNanos returns the time until the last attempt times out, or 0 if none is
   *     in progress
   * @param commitBarrier runs its argument once all results that were reported have committed
   */
  CallDrain(LongSupplier remainingAttemptNanos, Consumer<Runnable> commitBarrier) {
    this.remainingAttemptNanos = remainingAttemptNanos;
    this.commitBarrier = commitBarrier;
  }

  /** Starts or continues the drain, and returns whether the handover may proceed. */
  boolean advance(long nowNanos) {
    isActive = true;
    if (areResultsCommitted != null) {
      return isComplete() || nowNanos - attemptDeadlineNanos >= COMMIT_TIMEOUT_NANOS;
    }
    long remainingNanos = remainingAttemptNanos.getAsLong();
    attemptDeadlineNanos = nowNanos + remainingNanos;
    if (remainingNanos == 0) {
      AtomicBoolean isCommitted = new AtomicBoolean();
      areResultsCommitted = isCommitted;
      commitBarrier.accept(() -> isCommitted.set(true));
    }
    return false;
  }

  void cancel() {
    isActive = false;
    areResultsCommitted = null;
  }

  boolean allowsAttemptUntil(long endNanos) {
    return !isActive || endNanos - attemptDeadlineNanos < 0;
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
