package dev.dockslip.server.containment;

import dev.dockslip.engine.spi.HeapContentionError;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.StopPointSelector.Trigger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stops the threads that keep allocating after the JVM has freed the {@link HeapReserve}. */
final class ExhaustionStop {
  private record Attempt(
      int reserveId,
      @Nullable GuardedThread guarded,
      long callbackId,
      StopPointSelector selector) {}

  private static final ThreadLocal<Attempt> CURRENT_ATTEMPT = new ThreadLocal<>();

  private ExhaustionStop() {}

  static void stopIfAllocating() {
    GuardedThread guarded = GuardedThread.findCurrent();
    long allocatedBytes =
        guarded != null ? guarded.getAllocatedBytes() : UnguardedThreads.estimateCurrentShare();
    if (allocatedBytes < HeapReserve.BYTE_COUNT / 4) {
      return;
    }
    boolean isLarge = allocatedBytes >= AllocationWindow.MIN_LIMIT_BYTES;
    long callbackId = guarded == null ? GuardedThread.NO_CALLBACK : guarded.getCallbackId();
    if (!getSelector(guarded, callbackId, isLarge).isStopPoint()) {
      return;
    }
    Error error =
        isLarge || guarded == null
            ? new StopError("the application was stopped, because the heap is exhausted")
            : new HeapContentionError();
    if (guarded != null) {
      guarded.reportViolation(callbackId, new Violation(error, /* isConclusive= */ false));
    }
    throw error;
  }

  private static StopPointSelector getSelector(
      @Nullable GuardedThread guarded, long callbackId, boolean isLarge) {
    Attempt attempt = CURRENT_ATTEMPT.get();
    int reserveId = HeapReserve.getReserveId();
    if (attempt == null
        || attempt.reserveId() != reserveId
        || !Objects.equals(attempt.guarded(), guarded)
        || attempt.callbackId() != callbackId) {
      Trigger trigger = isLarge ? Trigger.FIRST_LOOP : Trigger.ALLOCATION;
      attempt = new Attempt(reserveId, guarded, callbackId, new StopPointSelector(trigger));
      CURRENT_ATTEMPT.set(attempt);
    }
    return attempt.selector();
  }
}
