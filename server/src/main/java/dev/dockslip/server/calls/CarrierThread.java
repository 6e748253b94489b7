package dev.dockslip.server.calls;

import com.sun.management.ThreadMXBean;
import dev.dockslip.server.calls.CpuLimiter.Activity;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the platform thread that creates it the only carrier of one virtual thread. An interrupt
 * closes the socket on which a virtual thread blocks, which it does not do for a platform thread.
 * The carrier adds what a virtual thread lacks: preemption, and counters of CPU time and
 * allocation.
 */
final class CarrierThread implements CpuLimiter.Task {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The classes whose locks belong to their callers. Others of the JDK may lock global state. */
  private static final Pattern LOCK_UTILITY_CLASS =
      Pattern.compile(
          "(java\\.util\\.(?!logging\\.)|java\\.lang\\.(VirtualThread|System\\$)|jdk\\.internal\\.misc\\.).*");

  private static final @Nullable String NODE_LOADER_NAME =
      CarrierThread.class.getClassLoader().getName();

  private final Thread carrier = Thread.currentThread();
  private final Thread virtualThread;
  private final AtomicReference<@Nullable Runnable> continuation = new AtomicReference<>();
  private final Semaphore resumptions = new Semaphore(0);
  private final BooleanSupplier runCondition;
  private final BooleanSupplier stopCondition;
  private long sampledCpuNanos;

  /**
   * Creates an unstarted virtual thread for {@code task}, with the name of the calling thread. It
   * gets a permit only while {@code runCondition} holds. {@code stopCondition} holds once the task
   * has been asked to stop.
   */
  CarrierThread(Runnable task, BooleanSupplier runCondition, BooleanSupplier stopCondition) {
    this.stopCondition = stopCondition;
    this.runCondition = runCondition;
    virtualThread =
        VirtualThreadSchedulers.createBuilder(this::submitContinuation)
            .name(carrier.getName())
            .unstarted(task);
  }

  void interruptTask() {
    virtualThread.interrupt();
  }

  /** Runs the task to its end. It must hold a permit of {@code limiter}, which this releases. */
  void runTask(CpuLimiter limiter) {
    try {
      virtualThread.start();
      Runnable ownContinuation = continuation.get();
      if (ownContinuation == null) {
        limiter.releasePermit(this);
        awaitTermination();
        return;
      }
      for (ownContinuation.run(); virtualThread.isAlive(); ownContinuation.run()) {
        if (needsPromptResumption()) {
          resumptions.acquireUninterruptibly();
          if (limiter.hasLostCore(this) && isAtApplicationLock()) {
            limiter.renewPermitForLock(this);
          }
        } else {
          limiter.releasePermit(this);
          resumptions.acquireUninterruptibly();
          limiter.reacquirePermit(this);
        }
      }
    } finally {
      limiter.releasePermit(this);
    }
  }

  @Override
  public boolean isRunnable() {
    return runCondition.getAsBoolean();
  }

  @Override
  public Activity sampleActivity() {
    Thread.State state = virtualThread.getState();
    if (state == Thread.State.NEW) {
      return Activity.COMPUTING;
    } else if (state != Thread.State.RUNNABLE) {
      return Activity.BLOCKED;
    } else if (stopCondition.getAsBoolean()) {
      return Activity.UNCONTROLLED;
    }
    long previousCpuNanos = sampledCpuNanos;
    sampledCpuNanos = THREADS.getThreadCpuTime(carrier.threadId());
    ThreadInfo info = THREADS.getThreadInfo(carrier.threadId());
    return sampledCpuNanos == previousCpuNanos && info != null && info.isInNative()
        ? Activity.UNCONTROLLED
        : Activity.COMPUTING;
  }

  /** Returns false if the node's own threads may queue for the lock that the task waits for. */
  private boolean isAtApplicationLock() {
    return Stream.of(virtualThread.getStackTrace())
        .dropWhile(frame -> LOCK_UTILITY_CLASS.matcher(frame.getClassName()).matches())
        .limit(1)
        .anyMatch(
            frame ->
                frame.getModuleName() == null
                    && !Objects.equals(frame.getClassLoaderName(), NODE_LOADER_NAME));
  }

  /** The next owner of a lock delays all threads behind it, which may be the node's own. */
  private boolean needsPromptResumption() {
    Object blocker = LockSupport.getBlocker(virtualThread);
    if (blocker == null) {
      Thread.State state = virtualThread.getState();
      return state == Thread.State.BLOCKED || state == Thread.State.RUNNABLE;
    }
    Class<?> blockerType = blocker.getClass().getNestHost();
    return blockerType == ReentrantLock.class || blockerType == ReentrantReadWriteLock.class;
  }

  /** The virtual threads that the task starts inherit this scheduler, and may outlive it. */
  private void submitContinuation(Runnable submitted) {
    if (continuation.compareAndSet(null, submitted)) {
      return;
    }
    if (submitted.equals(continuation.get())) {
      resumptions.release();
    } else {
      VirtualThreadSchedulers.executeOnDefaultScheduler(submitted);
    }
  }

  /** Used if the JVM's default scheduler runs the task. */
  private void awaitTermination() {
    while (virtualThread.isAlive()) {
      try {
        virtualThread.join();
      } catch (InterruptedException _) {
        interruptTask();
      }
    }
  }
}
