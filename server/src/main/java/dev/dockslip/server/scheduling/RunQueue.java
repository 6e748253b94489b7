package dev.dockslip.server.scheduling;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A queue of ready tasks that wakes as few threads as it can. At most one thread is being woken at
 * any time, and that one wakes the next only if tasks remain, so a burst of short tasks costs few
 * context switches. The most recently parked thread, whose caches are warmest, goes first.
 *
 * <p>The caller bounds the queue by adding each task at most once until it is taken.
 */
final class RunQueue<T> {
  private final Deque<T> tasks = new ArrayDeque<>();
  private final Deque<Thread> parkedThreads = new ArrayDeque<>();
  private @Nullable Thread wakingThread;
  private boolean isClosed;

  void add(T task) {
    Thread thread;
    synchronized (this) {
      tasks.add(task);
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
          tasks.add(yieldedTask);
        }
        task = tasks.poll();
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

  private @Nullable Thread chooseThreadToWake() {
    if (wakingThread != null || tasks.isEmpty()) {
      return null;
    }
    wakingThread = parkedThreads.poll();
    return wakingThread;
  }
}
