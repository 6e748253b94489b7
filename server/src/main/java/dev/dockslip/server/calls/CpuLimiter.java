package dev.dockslip.server.calls;

import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tasks that compute at once, so that they cannot starve the node's threads. There is
 * one permit per core. Tasks that keep theirs for long make room for a few more, so that they do
 * not block the others. Thread-safe.
 */
final class CpuLimiter {
  /** The age of all permits at which one more is granted. It is four times longer for each next. */
  private static final long FIRST_EXTRA_PERMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_EXTRA_PERMIT_COUNT = 8;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** What holds a permit. */
  interface Task {
    /** Returns whether the task has waited since the previous sample, and so needs no core. */
    boolean sampleIsBlocked();

    /** Returns false while the task must not run. The tasks behind it wait too. */
    boolean isRunnable();
  }

  private static final class Permit {
    final long grantNanos = System.nanoTime();
    boolean isBlocked;
  }

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final IdentityHashMap<Task, Permit> permits = new IdentityHashMap<>();
  private final SequencedSet<Thread> resumingThreads = new LinkedHashSet<>();
  private final SequencedSet<Thread> startingThreads = new LinkedHashSet<>();
  private long sampleNanos = System.nanoTime();

  /** Waits for the first permit of {@code task}. Returns false at {@code deadlineNanos}. */
  boolean tryAcquirePermit(Task task, long deadlineNanos) {
    return awaitPermit(task, startingThreads, deadlineNanos - System.nanoTime());
  }

  /** Waits for a further permit of {@code task}, ahead of the tasks that have not started. */
  void reacquirePermit(Task task) {
    awaitPermit(task, resumingThreads, Long.MAX_VALUE);
  }

  /** Does nothing if {@code task} has no permit. */
  synchronized void releasePermit(Task task) {
    if (permits.remove(task) != null) {
      LockSupport.unpark(findFirstThread());
    }
  }

  /** Only the first waiting thread polls. */
  private boolean awaitPermit(Task task, SequencedSet<Thread> queue, long timeoutNanos) {
    Thread thread = Thread.currentThread();
    long startNanos = System.nanoTime();
    try {
      while (true) {
        long parkNanos = timeoutNanos - (System.nanoTime() - startNanos);
        synchronized (this) {
          queue.add(thread);
          if (thread.equals(findFirstThread())) {
            if (hasFreePermit() && task.isRunnable()) {
              permits.put(task, new Permit());
              return true;
            }
            parkNanos = Math.min(parkNanos, SAMPLE_INTERVAL_NANOS);
          }
        }
        if (parkNanos <= 0) {
          return false;
        }
        LockSupport.parkNanos(this, parkNanos);
      }
    } finally {
      synchronized (this) {
        queue.remove(thread);
        LockSupport.unpark(findFirstThread());
      }
    }
  }

  private @Nullable Thread findFirstThread() {
    SequencedSet<Thread> queue = resumingThreads.isEmpty() ? startingThreads : resumingThreads;
    return queue.isEmpty() ? null : queue.getFirst();
  }

  private boolean hasFreePermit() {
    if (permits.size() < coreCount) {
      return true;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos = nowNanos;
      permits.forEach((task, permit) -> permit.isBlocked = task.sampleIsBlocked());
    }
    int extraCount = -coreCount;
    long minAgeNanos = Long.MAX_VALUE;
    for (Permit permit : permits.values()) {
      if (!permit.isBlocked) {
        extraCount++;
        minAgeNanos = Math.min(minAgeNanos, nowNanos - permit.grantNanos);
      }
    }
    return extraCount < 0
        || (extraCount < MAX_EXTRA_PERMIT_COUNT
            && minAgeNanos >= FIRST_EXTRA_PERMIT_NANOS << (2 * extraCount));
  }
}
