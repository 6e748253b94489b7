package dev.dockslip.server.containment;

import static dev.dockslip.server.containment.ResourceGuard.THREADS;

import dev.dockslip.engine.spi.HeapContentionError;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.StopPointSelector.Trigger;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What {@link ResourceGuard} knows of one callback, from the sample in which it first saw it. */
final class ObservedCallback extends AllocationWindow {
  /** The CPU time that a callback may use after its timeout. One that only waits is not stopped. */
  private static final long OVERTIME_CPU_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The share of the free heap that a suspended or stopped thread may allocate without a poll. */
  private static final int UNPOLLED_DIVISOR = 4;

  private final GuardedThread guarded;
  private final Thread thread;
  private final long callbackId;
  private final long startNanos;
  private long nextCpuCheckAgeNanos;
  private @Nullable Long cpuNanosAtTimeout;
  private @Nullable Violation heapViolation;

  /** The allocated bytes at which the thread counts as unstoppable, unless it polls first. */
  private @Nullable Long maxUnpolledBytes;

  ObservedCallback(GuardedThread guarded, long callbackId, long nowNanos, long retainedBytes) {
    this.guarded = guarded;
    this.callbackId = callbackId;
    thread = guarded.thread;
    startNanos = nowNanos;
    nextCpuCheckAgeNanos = TimeUnit.NANOSECONDS.convert(guarded.timeout);
    // Includes what was allocated before this sample, which is all that a blocked callback holds.
    startWindow(/* allocatedBytes= */ 0, retainedBytes);
  }

  boolean isRunning() {
    return guarded.getCallbackId() == callbackId;
  }

  boolean hasHeapViolation() {
    return heapViolation != null;
  }

  boolean hasConclusiveHeapViolation() {
    return heapViolation != null && heapViolation.isConclusive();
  }

  void takeSample(long nowNanos, long retainedBytes) {
    guarded.heapGrowthBytes = getHeapGrowthBytes(retainedBytes);
    long ageNanos = nowNanos - startNanos - guarded.getTimeoutExtensionNanos();
    if (ageNanos >= nextCpuCheckAgeNanos) {
      nextCpuCheckAgeNanos = ageNanos + OVERTIME_CPU_NANOS;
      stopIfStillComputing();
    }
  }

  @Override
  long getThreadId() {
    return thread.threadId();
  }

  @Override
  long getAllocatedBytes() {
    return guarded.getAllocatedBytes();
  }

  /** A callback that exceeds the limit twice has ignored its stop, and endangers the JVM. */
  @Override
  void stopAllocation(long retainedBytes) {
    stopAllocation(retainedBytes, /* isConclusive= */ heapViolation != null);
  }

  private void stopAllocation(long retainedBytes, boolean isConclusive) {
    heapViolation =
        new Violation(heapViolation == null ? createError() : heapViolation.error(), isConclusive);
    requestStop(heapViolation);
    restartWindow(retainedBytes);
  }

  /**
   * A thread that reaches no poll cannot be suspended or stopped, and may exhaust the heap. Its
   * verdict cannot wait for a collection, or for that: each further pause may cost the leadership.
   */
  void checkUnpolledAllocation(boolean isSuspended, long retainedBytes) {
    if ((!isSuspended && heapViolation == null) || hasConclusiveHeapViolation()) {
      maxUnpolledBytes = null;
    } else if (maxUnpolledBytes == null || StopRequest.checkAndClearPoll(getThreadId())) {
      long freeBytes = HeapUsage.MAX_BYTES - retainedBytes;
      maxUnpolledBytes =
          getAllocatedBytes() + Math.max(MIN_LIMIT_BYTES, freeBytes / UNPOLLED_DIVISOR);
    } else if (getAllocatedBytes() > maxUnpolledBytes
        && retainedBytes >= HeapUsage.MAX_BYTES / 2
        && isRunning()) {
      stopAllocation(retainedBytes, /* isConclusive= */ true);
    }
  }

  /** Stops the callback if it allocates further while {@code isContended} is true. */
  void requestShedding(BooleanSupplier isContended) {
    if (!StopRequest.hasRequest(getThreadId())) {
      StopRequest.submitRequest(
          getThreadId(),
          new StopRequest(
              Trigger.ALLOCATION,
              () -> isRunning() && isContended.getAsBoolean(),
              () -> {
                Error error = new HeapContentionError();
                guarded.reportViolation(
                    callbackId, new Violation(error, /* isConclusive= */ false));
                return error;
              }));
    }
  }

  void reportCrashIfOnThread(String threadName) {
    if (thread.getName().equals(threadName)) {
      Error error =
          new Error("the application crashed the JVM of process " + ProcessHandle.current().pid());
      // These frames are the sampler's. CrashReport logs those of the crashed thread.
      error.setStackTrace(new StackTraceElement[0]);
      guarded.reportViolation(callbackId, new Violation(error, /* isConclusive= */ true));
    }
  }

  private void stopIfStillComputing() {
    long cpuNanos = THREADS.getThreadCpuTime(guarded.meteredThreadId);
    if (cpuNanosAtTimeout == null) {
      cpuNanosAtTimeout = cpuNanos;
      // The callback may block forever, and must not refuse the responses of others for as long.
      ResponseReservation reservation = guarded.findResponseReservation();
      if (reservation != null && isRunning()) {
        reservation.releaseBytes();
      }
    } else if (cpuNanos - cpuNanosAtTimeout >= OVERTIME_CPU_NANOS) {
      nextCpuCheckAgeNanos = Long.MAX_VALUE;
      Error error =
          new Error(
              "the application was stopped, because it did not return within " + guarded.timeout);
      requestStop(new Violation(error, /* isConclusive= */ false));
    }
  }

  private void requestStop(Violation violation) {
    guarded.reportViolation(callbackId, violation);
    Error error = violation.error();
    AtomicBoolean hasStackTrace = new AtomicBoolean();
    StopRequest.submitRequest(
        getThreadId(),
        new StopRequest(
            Trigger.ANY_WORK,
            this::isRunning,
            () -> hasStackTrace.getAndSet(true) ? error : (Error) error.fillInStackTrace()));
  }
}
