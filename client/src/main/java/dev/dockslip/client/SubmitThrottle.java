package dev.dockslip.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Delays the threads that submit to one partition, so that it can accept every buffered input
 * before a timer stops waiting for that input. The <em>window</em> of unaccepted inputs is what the
 * partition has recently accepted in {@link #TARGET_LAG_NANOS}, or what its leader offers to spill.
 *
 * <p>A thread waits after it has queued its input, so that the input is announced meanwhile. Sizes
 * are {@linkplain PendingInput#getCost() costs}, and an offset is the size of all earlier inputs.
 */
final class SubmitThrottle {
  /** Half of the time for which a timer waits for an announced input by default. */
  private static final long TARGET_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A partition without progress for this long is unavailable, and may fill the buffer. */
  private static final long STALL_TIMEOUT_NANOS = 2 * TARGET_LAG_NANOS;

  /** Outlasts the short phases in which a throttled producer is not behind. */
  private static final long ANSWER_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Prevents a deadlock with a callback that blocks the loop on a lock of the waiting thread. */
  private static final long LOOP_TIMEOUT_NANOS = 10 * ClientLoop.TICK_INTERVAL.toNanos();

  /** The least window of a producer that is not behind: full batches in flight, and one more. */
  static final long INITIAL_WINDOW_BYTES =
      (PartitionSender.MAX_IN_FLIGHT_COUNT + 1L) * PartitionSender.MAX_BATCH_BYTES;

  private static final long MIN_WINDOW_BYTES = PartitionSender.PIPELINE_STEP_BYTES;

  private final ClientLoop loop;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition offsetRaised = lock.newCondition();
  private final AtomicLong submittedBytes = new AtomicLong();
  private volatile long permittedOffset = INITIAL_WINDOW_BYTES;
  private volatile long tickTimeNanos;
  private long acceptedBytes;

  /** The accepted bytes, with exponential decay, as of {@link #acceptanceTimeNanos}. */
  private double recentBytes;

  private long acceptanceTimeNanos;
  private long spillableBytes;
  private long answerTimeNanos;

  SubmitThrottle(ClientLoop loop) {
    this.loop = loop;
    tickTimeNanos = loop.getNanoTime();
    acceptanceTimeNanos = tickTimeNanos;
    answerTimeNanos = tickTimeNanos - ANSWER_LIFETIME_NANOS;
  }

  /** Counts a queued input, and returns its offset. Thread-safe. */
  long addInput(int byteCount) {
    return submittedBytes.getAndAdd(byteCount);
  }

  /** Returns whether the input at {@code offset} is beyond the window. Thread-safe. */
  boolean isDelayed(long offset) {
    return offset > permittedOffset && loop.getNanoTime() - tickTimeNanos < LOOP_TIMEOUT_NANOS;
  }

  /** Returns whether the next input would be delayed. */
  boolean isWindowFull() {
    return isDelayed(submittedBytes.get());
  }

  /**
   * Blocks while the input at {@code offset} is delayed, except on the loop. An interrupt ends the
   * wait without an exception, because the input is queued. Thread-safe.
   */
  void awaitWindow(long offset) {
    if (!isDelayed(offset) || loop.isCurrentThread()) {
      return;
    }
    lock.lock();
    try {
      while (isDelayed(offset)) {
        var unused = offsetRaised.awaitNanos(ClientLoop.TICK_INTERVAL.toNanos());
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Counts an accepted batch. While the buffer exceeds the window, as after an outage, this permits
   * half as many new bytes, so that a thread's inputs for other partitions do not stop altogether.
   */
  void recordAcceptance(long byteCount) {
    long nowNanos = loop.getNanoTime();
    double decayFactor = Math.exp((double) (acceptanceTimeNanos - nowNanos) / TARGET_LAG_NANOS);
    recentBytes = recentBytes * decayFactor + byteCount;
    acceptanceTimeNanos = nowNanos;
    acceptedBytes += byteCount;
    if (permittedOffset != Long.MAX_VALUE) {
      applyWindow(byteCount / 2, nowNanos);
    }
  }

  /** Takes the leader's answer to an announcement. */
  void recordAnswer(long offeredBytes) {
    spillableBytes = offeredBytes;
    answerTimeNanos = loop.getNanoTime();
  }

  /** Applies the window on a tick, unless the partition has stalled at {@code oldestUnaccepted}. */
  void updateWindow(@Nullable PendingInput oldestUnaccepted, boolean isRefused, long nowNanos) {
    tickTimeNanos = nowNanos;
    // With slow handlers, one batch can take longer than the timeout.
    if (oldestUnaccepted == null
        || nowNanos - oldestUnaccepted.getSubmitTimeNanos() < STALL_TIMEOUT_NANOS
        || nowNanos - acceptanceTimeNanos < STALL_TIMEOUT_NANOS
        || (spillableBytes > 0 && !isRefused && nowNanos - answerTimeNanos < STALL_TIMEOUT_NANOS)) {
      applyWindow(/* extraBytes= */ 0, nowNanos);
    } else {
      suspendWindow();
    }
  }

  /** Delays no thread until the next {@link #updateWindow}. */
  void suspendWindow() {
    setPermittedOffset(Long.MAX_VALUE);
  }

  private void applyWindow(long extraBytes, long nowNanos) {
    long windowBytes =
        nowNanos - answerTimeNanos < ANSWER_LIFETIME_NANOS
            ? Math.max(MIN_WINDOW_BYTES, spillableBytes > 0 ? spillableBytes : (long) recentBytes)
            : Math.max(INITIAL_WINDOW_BYTES, (long) recentBytes);
    // Of what a larger window had permitted, one batch remains.
    long retainedOffset =
        Math.min(permittedOffset, submittedBytes.get() + PartitionSender.MAX_BATCH_BYTES);
    setPermittedOffset(Math.max(acceptedBytes + windowBytes, retainedOffset + extraBytes));
  }

  private void setPermittedOffset(long offset) {
    boolean isRaised = offset > permittedOffset;
    permittedOffset = offset;
    if (isRaised) {
      lock.lock();
      try {
        offsetRaised.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }
}
