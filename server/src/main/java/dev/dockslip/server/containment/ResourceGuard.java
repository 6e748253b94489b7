package dev.dockslip.server.containment;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The thread that samples an application's callbacks, and stops those that fill the heap or never
 * end. It also reports the callback in which the JVM has crashed.
 */
final class ResourceGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResourceGuard.class);
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** A thread allocates at most about 40 MB in this time. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Map<Long, GuardedThread> guardedThreads;
  private final CrashReport crashReport = new CrashReport();
  private final HeapPolicy heapPolicy;
  private final Thread thread =
      Thread.ofPlatform().name("resource-guard").daemon().unstarted(this::sampleForever);
  private volatile boolean isIdle;
  private volatile boolean areTicksRequested;
  private boolean hasActiveThread;
  private boolean hasFailed;

  private ResourceGuard(Map<Long, GuardedThread> guardedThreads) {
    this.guardedThreads = guardedThreads;
    heapPolicy = new HeapPolicy(guardedThreads);
  }

  static ResourceGuard startGuard(Map<Long, GuardedThread> guardedThreads) {
    ResourceGuard guard = new ResourceGuard(guardedThreads);
    guard.thread.start();
    return guard;
  }

  /** Also delays the next idle period, which bounds the wake-ups by frequent callers. */
  void resumeTicks() {
    if (!areTicksRequested) {
      areTicksRequested = true;
    }
    wakeIfIdle();
  }

  void wakeIfIdle() {
    if (isIdle) {
      isIdle = false;
      LockSupport.unpark(thread);
    }
  }

  private void sampleForever() {
    while (true) {
      try {
        takeSample();
      } catch (OutOfMemoryError _) {
        // A sample changes nothing that the next one relies on.
      } catch (RuntimeException failure) {
        LOGGER
            .atLevel(hasFailed ? Level.DEBUG : Level.WARN)
            .setCause(failure)
            .log("A sample of the application's threads failed");
        hasFailed = true;
      }
      isIdle = true;
      if (areTicksRequested || hasActiveThread) {
        isIdle = false;
        areTicksRequested = false;
        LockSupport.parkNanos(this, TICK_NANOS);
      } else {
        LockSupport.parkNanos(this, IDLE_TICK_NANOS);
        isIdle = false;
      }
    }
  }

  private void takeSample() {
    hasActiveThread = true; // Unless this sample is complete.
    boolean isAnyActive = false;
    long nowNanos = System.nanoTime();
    long retainedBytes = heapPolicy.updateRetainedBytes();
    List<ObservedCallback> longCallbacks = new ArrayList<>();
    for (GuardedThread guarded : guardedThreads.values()) {
      long callbackId = guarded.getCallbackId();
      isAnyActive |= !guarded.isMonitored || callbackId != GuardedThread.NO_CALLBACK;
      ObservedCallback callback = guarded.observedCallback;
      if (callback != null && callback.isRunning()) {
        callback.takeSample(nowNanos, retainedBytes);
        longCallbacks.add(callback);
      } else if (callbackId != GuardedThread.NO_CALLBACK) {
        guarded.observedCallback =
            new ObservedCallback(guarded, callbackId, nowNanos, retainedBytes);
      }
    }
    heapPolicy.checkThreads(longCallbacks, nowNanos);
    HeapShare.takeSample();
    if (!longCallbacks.isEmpty()) {
      crashReport
          .findCrashedThreadName()
          .ifPresent(
              name -> {
                longCallbacks.forEach(callback -> callback.reportCrashIfOnThread(name));
                crashReport.logStackTraceIfWritten();
              });
    }
    HeapReserve.restoreIfFreed();
    StopRequest.removeInvalidRequests();
    hasActiveThread = isAnyActive || HeapShare.isRefusing();
  }
}
