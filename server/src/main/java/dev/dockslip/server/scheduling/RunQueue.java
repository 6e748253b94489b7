package dev.dockslip.server.scheduling;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue of ready tasks that wakes as few threads as it can. At most one thread is being woken at
 * any time, and that one wakes the next only if tasks remain, so a burst of short tasks costs few
 * context switches. The most recently parked thread, whose caches are warmest, goes first.
 *
 * <p>An urgent task overtakes the others that have waited for less than {@link #URGENT_LEAD_NANOS}.
 *
 * <p>The caller bounds the queue by adding each task at most once until it is taken.
 */
final class RunQueue<T> {
  /** The goal for an input's latency, and so the most that urgent tasks may add to it. */
  static final long URGENT_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record QueuedTask<T>(T task, long deadlineNanos) {}

  private final Predicate<T> isUrgent;
  private final LongSupplier clock;
  private final Deque<QueuedTask<T>> urgentTasks = new ArrayDeque<>();
  private final Deque<QueuedTask<T>> otherTasks = new ArrayDeque<>();
  private final Deque<Thread> parkedThreads = new ArrayDeque<>();
  private @Nullable Thread wakingThread;
  private boolean isClosed;

  RunQueue(Predicate<T> isUrgent, LongSupplier clock) {
    this.isUrgent = isUrgent;
    this.clock = clock;
  }

  void add(T task) {
    Thread thread;
    synchronized (this) {
      enqueueTask(task);
      thread = chooseThreadToWake();
    }
    LockSupport.unpark(thread);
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
        task = pollTask();
        if (task == null) {
          parkedThreads.push(currentThread);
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
    if (isUrgent.test(task)) {
      urgentTasks.add(new QueuedTask<>(task, clock.getAsLong()));
    } else {
      otherTasks.add(new QueuedTask<>(task, clock.getAsLong() + URGENT_LEAD_NANOS));
    }
  }

  private @Nullable T pollTask() {
    QueuedTask<T> urgent = urgentTasks.peek();
    QueuedTask<T> other = otherTasks.peek();
    if (urgent != null && (other == null || urgent.deadlineNanos() - other.deadlineNanos() <= 0)) {
      return urgentTasks.remove().task();
    }
    return other == null ? null : otherTasks.remove().task();
  }

  private @Nullable Thread chooseThreadToWake() {
    if (wakingThread != null || (urgentTasks.isEmpty() && otherTasks.isEmpty())) {
      return null;
    }
    wakingThread = parkedThreads.poll();
    return wakingThread;
  }
}
