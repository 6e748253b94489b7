package dev.dockslip.engine.partition;

import dev.dockslip.storage.state.RowLoad;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a {@link RowLoad} on scan threads. It starts on one, since the page cache answers faster
 * than another thread wakes. Each read that had to wait for the disk adds a thread.
 */
final class RowLoadTask {
  /** Above a read from the page cache, and below one from an SSD. */
  private static final long MIN_DISK_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(40);

  private static final int MAX_THREAD_COUNT = 16;

  private final RowLoad load;
  private final PartitionEnvironment environment;
  private final Runnable completion;
  private final AtomicInteger threadCount = new AtomicInteger();

  /** {@code completion} runs on the thread that finishes last. */
  RowLoadTask(RowLoad load, PartitionEnvironment environment, Runnable completion) {
    this.load = load;
    this.environment = environment;
    this.completion = completion;
  }

  void addThread() {
    threadCount.incrementAndGet();
    environment.scanExecutor().execute(this::readRows);
  }

  private void readRows() {
    long startNanos = environment.eventLoop().getNanoTime();
    while (load.hasUnclaimedRows()) {
      long nowNanos = environment.eventLoop().getNanoTime();
      if (nowNanos - startNanos >= MIN_DISK_READ_NANOS && threadCount.get() < MAX_THREAD_COUNT) {
        addThread();
        nowNanos = environment.eventLoop().getNanoTime();
      }
      startNanos = nowNanos;
      load.readNextRow();
    }
    if (threadCount.decrementAndGet() == 0) {
      completion.run();
    }
  }
}
