package dev.dockslip.server.scheduling;

import dev.dockslip.server.containment.PreemptibleThread;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets only a few of many slow runs compute at a time, so that they cannot starve the node's
 * threads. The others wait at their polls, possibly with locks. Slices are therefore about as short
 * as the kernel's, and every run gets its turn. Thread-safe.
 */
final class TimeSlicer {
  /** More than one, so that a core does not idle until a run is found blocked. */
  private static final int SLICES_PER_CORE = 4;

  /** Fewer runs are left to the kernel. */
  private static final int MIN_RUNS_PER_CORE = 16;

  private static final long SLICE_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** A run that reaches no poll in this much CPU time continues without a slice. */
  private static final long MAX_SLICE_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The age of a slice from which its run may be blocked inside the JVM, which is costly to check.
   */
  private static final long KERNEL_CHECK_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The CPU time that a run may use without a slice, so that one that only blocks never waits. */
  private static final long FREE_CPU_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private static final int MAX_POLLS_PER_CHECK = 256;
  private static final int STACK_PROBE_DEPTH = 512;

  private final int coreCount;
  private final Set<Registration> registrations = new HashSet<>();
  private final SequencedSet<Registration> holders = new LinkedHashSet<>();
  private final WaitingRuns<Registration> waiters = new WaitingRuns<>();
  private boolean isActive;

  TimeSlicer(int coreCount) {
    this.coreCount = coreCount;
  }

  /** Limits a run until the result is closed. A timer is due after {@code timerDelayMillis}. */
  synchronized Registration registerRun(
      PreemptibleThread thread, KernelThread kernelThread, long timerDelayMillis) {
    Registration registration = new Registration(thread, kernelThread, timerDelayMillis);
    registrations.add(registration);
    if (isActive) {
      registration.revokeSlice();
    } else if (registrations.size() > MIN_RUNS_PER_CORE * coreCount) {
      isActive = true;
      registrations.forEach(Registration::revokeSlice);
    }
    return registration;
  }

  /** Passes on the slices that are used up, or whose runs are blocked. */
  synchronized void rotateSlices() {
    if (hasWaitingRuns()) {
      List.copyOf(holders).forEach(Registration::revokeSliceIfEnded);
      grantSlices();
    } else if (isActive && registrations.size() <= SLICES_PER_CORE * coreCount) {
      isActive = false;
      holders.clear();
      registrations.forEach(registration -> registration.thread.setPollAction(null));
    }
  }

  synchronized boolean hasWaitingRuns() {
    return !waiters.isEmpty();
  }

  private synchronized void enqueueRun(Registration registration) {
    holders.remove(registration);
    long nowMillis = getNowMillis();
    waiters.addRun(
        registration, registration.timerDueMillis - nowMillis, /* followsCall= */ false, nowMillis);
    registration.isQueued = true;
    if (holders.size() >= SLICES_PER_CORE * coreCount) {
      holders.getFirst().revokeSliceIfEnded();
    }
    grantSlices();
  }

  private synchronized void removeRun(Registration registration) {
    if (registrations.remove(registration)) {
      registration.thread.setPollAction(null);
      holders.remove(registration);
      grantSlices();
    }
  }

  private void grantSlices() {
    while (holders.size() < SLICES_PER_CORE * coreCount) {
      Registration next = waiters.pollRun(getNowMillis());
      if (next == null) {
        return;
      }
      if (registrations.contains(next)) {
        next.grantSlice();
      }
    }
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Overflows an almost full stack now, and not during an update of the shared state. */
  private static int probeStack(int depth) {
    return depth == 0 ? 0 : 1 + probeStack(depth - 1);
  }

  /** One run. */
  final class Registration implements AutoCloseable {
    private final PreemptibleThread thread;
    private final KernelThread kernelThread;
    private final long timerDueMillis;
    private volatile boolean isQueued;

    /** Stays set after the grant, until the thread has woken. */
    private volatile boolean isWaiting;

    // Guarded by the slicer.
    private long sliceStartNanos;
    private long sliceStartCpuNanos;
    private boolean isSliceUsedUp;

    private Registration(
        PreemptibleThread thread, KernelThread kernelThread, long timerDelayMillis) {
      this.thread = thread;
      this.kernelThread = kernelThread;
      timerDueMillis = getNowMillis() + Math.clamp(timerDelayMillis, 0, Integer.MAX_VALUE);
    }

    boolean isWaiting() {
      return isWaiting;
    }

    @Override
    public void close() {
      removeRun(this);
    }

    private void grantSlice() {
      holders.add(this);
      isSliceUsedUp = false;
      sliceStartNanos = System.nanoTime();
      sliceStartCpuNanos = kernelThread.getCpuNanos();
      thread.setPollAction(null);
      synchronized (this) {
        isQueued = false;
        notifyAll();
      }
    }

    /** A run needs a core to reach its poll, so it keeps a used-up slice until then. */
    private void revokeSliceIfEnded() {
      if (isWaiting) {
        return;
      }
      long cpuNanos = kernelThread.getCpuNanos() - sliceStartCpuNanos;
      if (cpuNanos >= MAX_SLICE_CPU_NANOS
          || kernelThread.isBlocked()
          || (System.nanoTime() - sliceStartNanos >= KERNEL_CHECK_AGE_NANOS
              && !kernelThread.isRunnableInKernel())) {
        revokeSlice();
      } else if (cpuNanos >= SLICE_CPU_NANOS && !isSliceUsedUp) {
        isSliceUsedUp = true;
        thread.setPollAction(new CpuTimeCheck());
      }
    }

    private void revokeSlice() {
      holders.remove(this);
      thread.setPollAction(new CpuTimeCheck());
    }

    /** Uses a monitor, because parking would consume a permit that is meant for the application. */
    private void awaitSlice() {
      var _ = probeStack(STACK_PROBE_DEPTH);
      isWaiting = true;
      try {
        // After an interrupt, the run may still be queued.
        if (!isQueued) {
          enqueueRun(this);
        }
        synchronized (this) {
          while (isQueued) {
            wait();
          }
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } finally {
        isWaiting = false;
      }
    }

    /** The poll of a run without a slice. It reads the CPU time at growing intervals. */
    private final class CpuTimeCheck implements Runnable {
      private long pollCount;
      private long nextCheckCount = 1;
      private long startCpuNanos;

      @Override
      public void run() {
        if (++pollCount < nextCheckCount) {
          return;
        }
        nextCheckCount = pollCount + Math.min(pollCount, MAX_POLLS_PER_CHECK);
        long cpuNanos = kernelThread.getCpuNanos();
        if (pollCount == 1) {
          startCpuNanos = cpuNanos;
        } else if (cpuNanos - startCpuNanos >= FREE_CPU_NANOS) {
          startCpuNanos = cpuNanos;
          awaitSlice();
        }
      }
    }
  }
}
