package dev.dockslip.engine.partition;

import dev.dockslip.storage.state.RowLoad;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Runs a partition's {@link RowLoad}s. The page cache answers faster than another thread wakes, so
 * a small load runs on the calling thread while no read has had to wait for the disk. Any other
 * starts on one scan thread, and each such read adds a thread. See journal/follower-path.md.
 */
final class RowLoader {
  /** Above a read from the page cache, and below one from an SSD. */
  private static final long MIN_DISK_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(40);

  private static final int MAX_THREAD_COUNT = 16;

  private final LongSupplier nanoClock;
  private final Executor scanExecutor;
  private final int minAsyncRowCount;

  /** Whether a read has waited for the disk since the latest load started. */
  private volatile boolean hasReadFromDisk;

  /** A load of {@code minAsyncRowCount} rows or more never runs on the calling thread. */
  RowLoader(LongSupplier nanoClock, Executor scanExecutor, int minAsyncRowCount) {
    this.nanoClock = nanoClock;
    this.scanExecutor = scanExecutor;
    this.minAsyncRowCount = minAsyncRowCount;
  }

  /**
   * Returns whether {@code load} has ended. If not, {@code completion} runs on the scan thread that
   * finishes last.
   */
  boolean runLoad(RowLoad load, Runnable completion) {
    if (hasReadFromDisk || load.getRowCount() >= minAsyncRowCount) {
      hasReadFromDisk = false;
    } else if (readCachedRows(load)) {
      return true;
    }
    new Task(load, completion).addThread();
    return false;
  }

  /** Reads rows up to the first that waits for the disk. Returns whether none is left. */
  private boolean readCachedRows(RowLoad load) {
    long startNanos = nanoClock.getAsLong();
    while (load.hasUnclaimedRows()) {
      load.readNextRow();
      long nowNanos = nanoClock.getAsLong();
      if (nowNanos - startNanos >= MIN_DISK_READ_NANOS) {
        hasReadFromDisk = true;
        return !load.hasUnclaimedRows();
      }
      startNanos = nowNanos;
    }
    return true;
  }

  private final class Task {
    private final RowLoad load;
    private final Runnable completion;
    private final AtomicInteger threadCount = new AtomicInteger();

    Task(RowLoad load, Runnable completion) {
      this.load = load;
      this.completion = completion;
    }

    void addThread() {
      threadCount.incrementAndGet();
      scanExecutor.execute(this::readRows);
    }

    private void readRows() {
      while (!readCachedRows(load)) {
        if (threadCount.get() < MAX_THREAD_COUNT) {
          addThread();
        }
      }
      if (threadCount.decrementAndGet() == 0) {
        completion.run();
      }
    }
  }
}
