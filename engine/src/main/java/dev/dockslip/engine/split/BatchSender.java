package dev.dockslip.engine.split;

import dev.dockslip.protocol.message.SplitMessage;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Repeats one batch to the leader of a child, until all of the child's voters have it. */
final class BatchSender {
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long BATCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Nodes purge deleted data this many times per erasure deadline. */
  private static final int PURGES_PER_ERASURE_DEADLINE = 4;

  /** Exceeds an election, so that a split finishes under any erasure deadline. */
  private static final Duration MIN_PURGE_DELAY = Duration.ofSeconds(5);

  private final SplitHost host;
  private SplitMessage.@Nullable Batch batch;

  /** The node that has last answered as the child's leader, or 0 while that is in doubt. */
  private int leaderId;

  private long leaderTerm;
  private long startNanos;
  private long retryNanos;

  BatchSender(SplitHost host) {
    this.host = host;
  }

  boolean isIdle() {
    return batch == null;
  }

  /** Returns for how long the batch has been unacknowledged, or 0 if there is none. */
  long getWaitNanos() {
    return batch == null ? 0 : host.getNanoTime() - startNanos;
  }

  /**
   * Returns whether the wait has lasted a purge interval. Copies of rows that were deleted
   * meanwhile must then be given up, or they would outlast the erasure deadline.
   */
  boolean delaysPurge() {
    Duration deadline = host.getErasureDeadline();
    Duration wait = Duration.ofNanos(getWaitNanos());
    return deadline != null
        && wait.compareTo(MIN_PURGE_DELAY) > 0
        && wait.multipliedBy(PURGES_PER_ERASURE_DEADLINE).compareTo(deadline) > 0;
  }

  void startBatch(SplitMessage.Batch newBatch) {
    batch = newBatch;
    startNanos = host.getNanoTime();
    sendBatchOrQuery(newBatch);
  }

  void retryIfDue() {
    if (batch != null && host.getNanoTime() - retryNanos >= 0) {
      leaderId = 0;
      sendBatchOrQuery(batch);
    }
  }

  /**
   * Takes an answer of the child. Returns false if the child lacks an earlier batch, which only a
   * restored copy of its disk can.
   */
  boolean handleProgress(int nodeId, SplitMessage.Progress progress) {
    if (batch == null || progress.term() < leaderTerm) {
      return true;
    }
    boolean isNewTerm = progress.term() > leaderTerm;
    boolean isBatchLost = leaderId == 0 || isNewTerm;
    leaderId = nodeId;
    leaderTerm = progress.term();
    long batchCount = progress.attempt().equals(batch.attempt()) ? progress.batchCount() : 0;
    if (batchCount > batch.number()) {
      batch = progress.isOnAllVoters() ? null : batch;
      retryNanos = host.getNanoTime() + BATCH_TIMEOUT_NANOS;
    } else if (batchCount < batch.number()) {
      return !isNewTerm;
    } else if (isBatchLost) {
      sendBatchOrQuery(batch);
    }
    return true;
  }

  private void sendBatchOrQuery(SplitMessage.Batch current) {
    if (leaderId == 0) {
      host.broadcastMessage(new SplitMessage.ProgressQuery(current.targetId()));
    } else {
      host.sendMessage(leaderId, current);
    }
    retryNanos = host.getNanoTime() + (leaderId == 0 ? QUERY_TIMEOUT_NANOS : BATCH_TIMEOUT_NANOS);
  }
}
