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

  /** The {@link Activity#UNCONTROLLED} tasks per core that do not count. Further ones do. */
  private static final int MAX_UNCONTROLLED_PER_CORE = 16;

  /** What a task with a permit does. */
  enum Activity {
    COMPUTING,
    BLOCKED,

    /** It may compute without asking: it is blocked in native code, or has ignored its stop. */
    UNCONTROLLED
  }

  /** What holds a permit. */
  interface Task {
    /** Returns what the task has done since the previous sample. */
    Activity sampleActivity();

    /** Returns false while the task must not run. The tasks behind it wait too. */
    boolean isRunnable();
  }

  private static final class Permit {
    final long grantNanos = System.nanoTime();
    Activity activity = Activity.COMPUTING;

    /** Whether another task may have been granted the core of this permit. */
    boolean wasBlocked;
  }

  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final IdentityHashMap<Task, Permit> permits = new IdentityHashMap<>();
  private final SequencedSet<Thread> lockingThreads = new LinkedHashSet<>();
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

  /** Returns whether the permit of {@code task} has ever stopped counting. */
  synchronized boolean hasLostCore(Task task) {
    Permit permit = permits.get(task);
    return permit == null || permit.wasBlocked;
  }

  /** Replaces the permit of the next owner of a lock, ahead of all other tasks. */
  void renewPermitForLock(Task task) {
    synchronized (this) {
      permits.remove(task);
      lockingThreads.add(Thread.currentThread());
    }
    awaitPermit(task, lockingThreads, Long.MAX_VALUE);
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
    if (!lockingThreads.isEmpty()) {
      return lockingThreads.getFirst();
    }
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
      permits.forEach(
          (task, permit) -> {
            permit.activity = task.sampleActivity();
            permit.wasBlocked |= permit.activity != Activity.COMPUTING;
          });
    }
    int extraCount = -coreCount;
    int uncontrolledCount = 0;
    long minAgeNanos = Long.MAX_VALUE;
    for (Permit permit : permits.values()) {
      if (permit.activity == Activity.UNCONTROLLED) {
        uncontrolledCount++;
      } else if (permit.activity == Activity.COMPUTING) {
        extraCount++;
        minAgeNanos = Math.min(minAgeNanos, nowNanos - permit.grantNanos);
      }
    }
    extraCount += Math.max(0, uncontrolledCount - MAX_UNCONTROLLED_PER_CORE * coreCount);
    return extraCount < 0
        || (extraCount < MAX_EXTRA_PERMIT_COUNT
            && minAgeNanos >= FIRST_EXTRA_PERMIT_NANOS << (2 * extraCount));
  }
}
