package dev.dockslip.server.scheduling;

import java.util.concurrent.TimeUnit;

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

  private final KernelThread thread;
  private long lastSampleNanos;
  private long lastCpuNanos;
  private long lastProgressNanos;
  private long sampledNanos;
  private long activeNanos;

  RunClock(KernelThread thread, long nowNanos) {
    this.thread = thread;
    lastSampleNanos = nowNanos;
    lastProgressNanos = nowNanos;
    lastCpuNanos = thread.getCpuNanos();
  }

  /** Returns false if the previous sample is too recent for another. */
  boolean takeSample(long nowNanos, boolean isSuspended) {
    if (nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return false;
    }
    long intervalNanos = Math.min(nowNanos - lastSampleNanos, MAX_INTERVAL_NANOS);
    long cpuNanos = Math.max(lastCpuNanos, thread.getCpuNanos());
    if (cpuNanos > lastCpuNanos || sampledNanos == 0) {
      lastProgressNanos = nowNanos;
    }
    boolean isComputing =
        nowNanos - lastProgressNanos < MAX_STARVATION_NANOS && !thread.isBlocked();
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
}
