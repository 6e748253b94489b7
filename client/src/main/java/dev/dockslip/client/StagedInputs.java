package dev.dockslip.client;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Events that have their submit time, and that timers wait for, although they cannot be submitted
 * yet. Each counts until a producer has it, or until it is accepted as a single event. Thread-safe.
 *
 * @see DockslipClient#stageInputs
 */
public final class StagedInputs implements AutoCloseable {
  private final Router router;
  private final StagedInputIndex stagedIndex;
  private final LongSupplier stallNanos;

  // Guarded by stagedIndex.
  private final BitSet releasedIndexes = new BitSet(0);
  private List<Submission> submissions;
  private int pendingCount;

  private final long submitNanos;

  StagedInputs(
      Router router, List<Submission> submissions, LongSupplier stallNanos, long submitNanos) {
    this.router = router;
    this.submissions = submissions;
    this.stallNanos = stallNanos;
    stagedIndex = router.getInputReporter().getStagedIndex();
    pendingCount = submissions.size();
    this.submitNanos = submitNanos;
  }

  /**
   * Like {@link Producer#submit(Submission)}, for the event at {@code index}. Its submit time is
   * raised to that of the producer's previous input.
   */
  public CompletableFuture<Outcome> submit(int index, Producer producer) {
    CompletableFuture<Outcome> outcome = producer.submitAt(getSubmission(index), submitNanos);
    releaseInput(index);
    return outcome;
  }

  /**
   * Like {@link DockslipClient#submitEventAfter}, for the event at {@code index}. After a refusal
   * or a timeout it stays staged, and may be submitted again.
   *
   * @param onAcceptance runs on the event loop if the event is accepted, and then waits for its
   *     outcome
   */
  public CompletableFuture<Outcome> submitEvent(
      int index,
      String idempotencyKey,
      List<String> previousIdempotencyKeys,
      Duration maxWait,
      Runnable onAcceptance) {
    try {
      return IdempotentSubmission.start(
          router, this, index, idempotencyKey, previousIdempotencyKeys, maxWait, onAcceptance);
    } catch (RuntimeException exception) {
      // The event is invalid.
      releaseInput(index);
      throw exception;
    }
  }

  /**
   * Ends the wait for the remaining events. Their sender is expected to repeat them, so firings are
   * incomplete as after a refusal.
   */
  @Override
  public void close() {
    synchronized (stagedIndex) {
      if (pendingCount == 0) {
        submissions = List.of();
        return;
      }
    }
    router.getLoop().execute(this::releaseRemainingInputs);
  }

  long getSubmitNanos() {
    return submitNanos;
  }

  Submission getSubmission(int index) {
    synchronized (stagedIndex) {
      return submissions.get(index);
    }
  }

  /** Returns for how long the events have waited at {@code nowNanos} without progress. */
  long getStallNanos(long nowNanos) {
    return Math.min(nowNanos - submitNanos, stallNanos.getAsLong());
  }

  /** The caller holds the index's lock. */
  boolean isPending(int index) {
    return pendingCount > 0 && !releasedIndexes.get(index);
  }

  /** Returns the first pending index from {@code startIndex} on, or -1. Needs the index's lock. */
  int findPendingIndex(int startIndex) {
    int index = releasedIndexes.nextClearBit(startIndex);
    return index < submissions.size() ? index : -1;
  }

  void releaseInput(int index) {
    synchronized (stagedIndex) {
      if (isPending(index)) {
        releasedIndexes.set(index);
        if (--pendingCount == 0) {
          stagedIndex.removeInputs(this);
        }
      }
    }
  }

  private void releaseRemainingInputs() {
    synchronized (stagedIndex) {
      releaseAsDelayed();
      submissions = List.of();
    }
  }

  /** Has the pending events lower the watermark instead of delaying timers. Runs on the loop. */
  void releaseAsDelayed() {
    synchronized (stagedIndex) {
      for (int index = findPendingIndex(0); index >= 0; index = findPendingIndex(index + 1)) {
        int partition = router.getPlacement().findPartition(submissions.get(index).key()).id();
        router.getInputReporter().recordDelay(partition, submitNanos);
        releaseInput(index);
      }
    }
  }
}
