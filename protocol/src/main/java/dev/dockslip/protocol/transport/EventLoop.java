package dev.dockslip.protocol.transport;

import java.util.concurrent.Executor;

/** One thread that runs tasks in submission order, and its monotonic clock. Thread-safe. */
public interface EventLoop extends Executor {
  /** Runs {@code task} later, never inside this call. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once, after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Returns monotonic nanoseconds since an arbitrary origin. */
  long getNanoTime();
}
