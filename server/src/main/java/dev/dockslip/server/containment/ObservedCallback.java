package dev.dockslip.server.containment;

import static dev.dockslip.server.containment.ResourceGuard.THREADS;

import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.StopRequest.Repetition;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What {@link ResourceGuard} knows of one callback, from the sample in which it first saw it. */
final class ObservedCallback extends AllocationWindow {
  /** The JVM keeps no counters for virtual threads. This bounds what one core can allocate. */
  private static final int MAX_BYTES_PER_NANOSECOND = 10;

  /** The CPU time that a callback may use after its timeout. One that only waits is not stopped. */
  private static final long OVERTIME_CPU_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final GuardedThread guarded;
  private final Thread thread;
  private final long callbackId;
  private final long startNanos;
  private long lastSampleNanos;
  private long runnableNanos;
  private long nextCpuCheckAgeNanos;
  private @Nullable Long cpuNanosAtTimeout;
  private @Nullable Violation heapViolation;

  ObservedCallback(GuardedThread guarded, long callbackId, long nowNanos, long retainedBytes) {
    this.guarded = guarded;
    this.callbackId = callbackId;
    thread = guarded.thread;
    startNanos = nowNanos;
    lastSampleNanos = nowNanos;
    nextCpuCheckAgeNanos = TimeUnit.NANOSECONDS.convert(guarded.timeout);
    restartWindow(retainedBytes);
  }

  boolean isRunning() {
    return guarded.getCallbackId() == callbackId;
  }

  void takeSample(long nowNanos) {
    if (thread.isVirtual() && thread.getState() == Thread.State.RUNNABLE) {
      runnableNanos += nowNanos - lastSampleNanos;
    }
    lastSampleNanos = nowNanos;
    escalateIfStillAllocating();
    if (nowNanos - startNanos >= nextCpuCheckAgeNanos) {
      nextCpuCheckAgeNanos = nowNanos - startNanos + OVERTIME_CPU_NANOS;
      stopIfStillComputing();
    }
  }

  @Override
  long getAllocatedBytes() {
    return thread.isVirtual()
        ? runnableNanos * MAX_BYTES_PER_NANOSECOND
        : THREADS.getThreadAllocatedBytes(thread.threadId());
  }

  /** A callback that exceeds the limit twice has ignored its stop, and endangers the JVM. */
  void stopAllocation(long retainedBytes) {
    heapViolation = new Violation(createError(), /* isConclusive= */ heapViolation != null);
    requestStop(heapViolation);
    restartWindow(retainedBytes);
  }

  void reportCrashIfOnThread(String threadName) {
    // The report names the carrier of a virtual thread, which only toString reveals.
    if (thread.isVirtual()
        ? thread.toString().endsWith("@" + threadName)
        : thread.getName().equals(threadName)) {
      Error error =
          new Error("the application crashed the JVM of process " + ProcessHandle.current().pid());
      guarded.reportViolation(callbackId, new Violation(error, /* isConclusive= */ true));
    }
  }

  /** Does not wait for the heap to grow again, since each further pause may cost the leadership. */
  private void escalateIfStillAllocating() {
    if (heapViolation != null
        && !heapViolation.isConclusive()
        && !thread.isVirtual()
        && getBytesAllocatedInWindow() > MIN_LIMIT_BYTES
        && isRunning()) {
      heapViolation = new Violation(heapViolation.error(), /* isConclusive= */ true);
      requestStop(heapViolation);
    }
  }

  private void stopIfStillComputing() {
    long cpuNanos =
        thread.isVirtual() ? runnableNanos : THREADS.getThreadCpuTime(thread.threadId());
    if (cpuNanosAtTimeout == null) {
      cpuNanosAtTimeout = cpuNanos;
    } else if (cpuNanos - cpuNanosAtTimeout >= OVERTIME_CPU_NANOS) {
      Error error =
          new Error(
              "the application was stopped, because it did not return within " + guarded.timeout);
      requestStop(new Violation(error, /* isConclusive= */ false));
    }
  }

  private void requestStop(Violation violation) {
    guarded.reportViolation(callbackId, violation);
    StopRequest.submitRequest(
        new StopRequest(
            thread.threadId(),
            violation.error(),
            violation.isConclusive() ? Repetition.AT_ONCE : Repetition.AFTER_CLEANUP,
            this::isRunning));
  }
}
