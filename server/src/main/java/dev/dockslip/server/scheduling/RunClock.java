package dev.dockslip.server.scheduling;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Divides the duration of a slow run into the time that it computes or blocks, which counts towards
 * its timeout, and the time that it waits for a core or for the node. Not thread-safe.
 */
final class RunClock {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The rest of a longer interval is a pause of the whole JVM. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A runnable thread that gets no CPU time for so long is blocked inside the JVM or a library. */
  private static final long MAX_STARVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread;
  private long lastSampleNanos;
  private long lastCpuNanos;
  private long lastProgressNanos;
  private boolean isInNativeIo;
  private long sampledNanos;
  private long activeNanos;

  RunClock(Thread thread, long nowNanos) {
    this.thread = thread;
    lastSampleNanos = nowNanos;
    lastProgressNanos = nowNanos;
    lastCpuNanos = THREADS.getThreadCpuTime(thread.threadId());
  }

  /** Returns false if the previous sample is too recent for another. */
  boolean takeSample(long nowNanos, boolean isSuspended) {
    if (nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return false;
    }
    long intervalNanos = Math.min(nowNanos - lastSampleNanos, MAX_INTERVAL_NANOS);
    long cpuNanos = Math.max(lastCpuNanos, THREADS.getThreadCpuTime(thread.threadId()));
    boolean isRunnable = thread.getState() == Thread.State.RUNNABLE;
    // The stack of a thread that has not run is unchanged.
    if (cpuNanos > lastCpuNanos || sampledNanos == 0) {
      lastProgressNanos = nowNanos;
      isInNativeIo = isRunnable && isInNativeIo();
    }
    boolean isComputing =
        isRunnable && !isInNativeIo && nowNanos - lastProgressNanos < MAX_STARVATION_NANOS;
    // Over many samples, the share in which the thread is blocked is that of the time.
    activeNanos += cpuNanos - lastCpuNanos + (isComputing || isSuspended ? 0 : intervalNanos);
    sampledNanos += intervalNanos;
    lastSampleNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    return true;
  }

  /** Returns the time that counts towards the timeout. */
  long getActiveNanos() {
    return Math.min(activeNanos, sampledNanos);
  }

  long getWaitNanos() {
    return sampledNanos - getActiveNanos();
  }

  private boolean isInNativeIo() {
    StackTraceElement[] frames = thread.getStackTrace();
    return frames.length > 0
        && frames[0].isNativeMethod()
        && Stream.of("sun.nio.", "java.io.", "java.net.")
            .anyMatch(frames[0].getClassName()::startsWith);
  }
}
