package dev.dockslip.server.scheduling;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of ready tasks that wakes as few threads as it can. None is woken for a task that a
 * running thread is expected to reach soon. At most one thread is being woken at any time, and that
 * one wakes the next if needed. The most recently parked thread, whose caches are warmest, goes
 * first. See journal/thread-wake-ups.md.
 *
 * <p>The caller bounds the queue by adding each task at most once until it has finished.
 */
final class RunQueue<T extends RunQueue.Task> {
  /** For a shorter wait, a thread's wake-up and cold caches cost more than the task gains. */
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Keeps one stall from dominating a task's mean. */
  private static final long MAX_SAMPLE_NANOS = 4 * MAX_WAIT_NANOS;

  /** The reciprocal of the latest sample's weight in a mean. */
  private static final int SAMPLE_DIVISOR = 4;

  /** The queue's state of a task, which its lock guards. */
  static class Task {
    long meanNanos;
    long startNanos;
  }

  private final LongSupplier nanoClock;
  private final Runnable deferralListener;
  private final Deque<T> tasks = new ArrayDeque<>();
  private final List<T> runningTasks = new ArrayList<>();
  private final Deque<Thread> parkedThreads = new ArrayDeque<>();

  /** The sum of the mean durations of {@link #tasks}. */
  private long queuedNanos;

  private @Nullable Thread wakingThread;
  private boolean isClosed;

  /**
   * Creates an empty queue.
   *
   * @param deferralListener runs when a task is left to the running threads. Those may block, so it
   *     must cause a call of {@link #wakeForWaitingTask} soon
   */
  RunQueue(LongSupplier nanoClock, Runnable deferralListener) {
    this.nanoClock = nanoClock;
    this.deferralListener = deferralListener;
  }

  void add(T task) {
    Thread thread;
    synchronized (this) {
      enqueueTask(task);
      thread = chooseThreadToWake();
    }
    LockSupport.unpark(thread);
  }

  /** Wakes a thread if a task waits for running ones that take longer than expected. */
  void wakeForWaitingTask() {
    Thread thread;
    synchronized (this) {
      thread = chooseThreadToWake();
    }
    LockSupport.unpark(thread);
  }

  /** Reports the end of a task that {@link #take} has returned, on any thread. */
  synchronized void finishTask(T task) {
    runningTasks.remove(task);
    long sampleNanos = Math.min(nanoClock.getAsLong() - task.startNanos, MAX_SAMPLE_NANOS);
    task.meanNanos += (sampleNanos - task.meanNanos) / SAMPLE_DIVISOR;
  }

  /**
   * Waits for the next task, and returns null once the queue is closed.
   *
   * @param yieldedTask added first, without waking a thread for it
   */
  @Nullable T take(@Nullable T yieldedTask) {
    Thread currentThread = Thread.currentThread();
    for (boolean wasParked = false; ; wasParked = true) {
      T task;
      Thread nextThread;
      synchronized (this) {
        if (isClosed) {
          return null;
        }
        if (currentThread.equals(wakingThread)) {
          wakingThread = null;
        } else if (wasParked) {
          parkedThreads.remove(currentThread);
        } else if (yieldedTask != null) {
          enqueueTask(yieldedTask);
        }
        task = tasks.poll();
        if (task == null) {
          parkedThreads.push(currentThread);
        } else {
          queuedNanos -= task.meanNanos;
          task.startNanos = nanoClock.getAsLong();
          runningTasks.add(task);
        }
        nextThread = chooseThreadToWake();
      }
      LockSupport.unpark(nextThread);
      if (task != null) {
        return task;
      }
      LockSupport.park(this);
      var _ = Thread.interrupted(); // A pending interrupt would turn parking into spinning.
    }
  }

  synchronized void close() {
    isClosed = true;
    parkedThreads.forEach(LockSupport::unpark);
  }

  private void enqueueTask(T task) {
    tasks.add(task);
    queuedNanos += task.meanNanos;
  }

  private @Nullable Thread chooseThreadToWake() {
    if (wakingThread != null || tasks.isEmpty() || parkedThreads.isEmpty()) {
      return null;
    }
    if (isLastTaskReachedSoon()) {
      deferralListener.run();
      return null;
    }
    wakingThread = parkedThreads.pop();
    return wakingThread;
  }

  private boolean isLastTaskReachedSoon() {
    long nowNanos = nanoClock.getAsLong();
    long workNanos = queuedNanos - tasks.getLast().meanNanos;
    for (T task : runningTasks) {
      workNanos += Math.max(task.meanNanos, nowNanos - task.startNanos);
    }
    return workNanos < runningTasks.size() * MAX_WAIT_NANOS;
  }
}
