package dev.dockslip.storage.state;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Limits a checkpoint that nothing waits for to a share of one core, so that it takes no burst of
 * CPU time from live input. One thread uses it. See journal/storage-costs.md.
 */
public final class CheckpointPacer {
  /** A paced checkpoint lasts this many times its CPU time. */
  private static final int ELAPSED_NANOS_PER_CPU_NANO = 3;

  /** The work between two pauses. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Bounds the delay of a checkpoint that has become urgent. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final BooleanSupplier isUrgent;
  private final LongSupplier nanoClock;
  private final LongSupplier cpuClock;
  private final LongConsumer sleeper;
  private long budgetNanos;
  private boolean isStarted;
  private long sliceStartNanos;
  private long sliceStartCpuNanos;

  /** Creates a pacer that pauses for {@code budgetNanos} in all, and never while it is urgent. */
  public CheckpointPacer(long budgetNanos, BooleanSupplier isUrgent) {
    this(
        budgetNanos,
        isUrgent,
        System::nanoTime,
        () -> Threads.BEAN.getCurrentThreadCpuTime(),
        LockSupport::parkNanos);
  }

  CheckpointPacer(
      long budgetNanos,
      BooleanSupplier isUrgent,
      LongSupplier nanoClock,
      LongSupplier cpuClock,
      LongConsumer sleeper) {
    this.budgetNanos = budgetNanos;
    this.isUrgent = isUrgent;
    this.nanoClock = nanoClock;
    this.cpuClock = cpuClock;
    this.sleeper = sleeper;
  }

  /** Called between small steps of work. Time spent waiting for a core or the disk is a pause. */
  void pauseIfDue() {
    if (budgetNanos <= 0) {
      return;
    }
    if (isStarted) {
      long elapsedNanos = nanoClock.getAsLong() - sliceStartNanos;
      if (elapsedNanos < SLICE_NANOS) {
        return;
      }
      long cpuNanos = cpuClock.getAsLong() - sliceStartCpuNanos;
      long pauseNanos =
          Math.min(
              ELAPSED_NANOS_PER_CPU_NANO * cpuNanos - elapsedNanos,
              Math.min(MAX_PAUSE_NANOS, budgetNanos));
      if (pauseNanos > 0 && !isUrgent.getAsBoolean()) {
        budgetNanos -= pauseNanos;
        sleeper.accept(pauseNanos);
      }
    }
    isStarted = true;
    sliceStartNanos = nanoClock.getAsLong();
    sliceStartCpuNanos = cpuClock.getAsLong();
  }

  /** Loaded by the first checkpoint that is paced, on its own thread. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }
}
