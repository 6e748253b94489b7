package dev.dockslip.engine.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that the operator's clock has agreed with this node's. The sole survivor of a group has
 * no other clock to compare, and cannot tell a long outage from a fast clock. A confirmation ends
 * with the process, or when the clock jumps.
 */
public final class SurvivorClock {
  /** Two clocks agree if they differ by at most this. */
  public static final long TOLERANCE_MILLIS = 1_000;

  /** The tolerance grows by one part in this many of a confirmation's age: NTP slews by less. */
  private static final long DRIFT_DIVISOR = 1_000;

  private record Confirmation(long offsetNanos, long nanoTime) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallClockNanos;
  private @Nullable Confirmation confirmation;

  SurvivorClock(LongSupplier monotonicNanos, LongSupplier wallClockNanos) {
    this.monotonicNanos = monotonicNanos;
    this.wallClockNanos = wallClockNanos;
  }

  /** Returns the wall clock minus the monotonic clock. */
  long getOffsetNanos() {
    return wallClockNanos.getAsLong() - monotonicNanos.getAsLong();
  }

  /** Records that the clock was right when {@link #getOffsetNanos} returned {@code offsetNanos}. */
  void confirmOffset(long offsetNanos) {
    confirmation = new Confirmation(offsetNanos, monotonicNanos.getAsLong());
  }

  boolean isConfirmed() {
    return confirmation != null
        && Math.abs(getOffsetNanos() - confirmation.offsetNanos())
            <= TimeUnit.MILLISECONDS.toNanos(TOLERANCE_MILLIS)
                + (monotonicNanos.getAsLong() - confirmation.nanoTime()) / DRIFT_DIVISOR;
  }
}
