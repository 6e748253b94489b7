package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.input.Announcements;
import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.processor.LeaderClock;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides when queued inputs move to their keys' inboxes without being run, which is much faster
 * than slow handlers are. That lets an input pass those of other keys, in three cases:
 *
 * <ul>
 *   <li>A late timer waits for it. The spilled inputs count as queued until they have run, so that
 *       new input is still refused.
 *   <li>A producer resends after an outage. It has to send its whole buffer within the grace
 *       period, or its later inputs cannot cancel their timers.
 *   <li>A timer waits for an {@link Announcements announced} input, so its producer has to send its
 *       buffer up to that input.
 * </ul>
 */
public final class InboxSpill {
  /** A resend that waits in the queue for this long is limited by its handlers. */
  private static final long SLOW_RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LeaderClock clock;
  private final QueuedArrivals arrivals;
  private final SpillBudget budget;
  private final BooleanSupplier areRunsSlow;
  private boolean isResendSlow;
  private long spilledBytes;
  private long spilledCount;

  public InboxSpill(
      LeaderClock clock, QueuedArrivals arrivals, SpillBudget budget, BooleanSupplier areRunsSlow) {
    this.areRunsSlow = areRunsSlow;
    this.clock = clock;
    this.arrivals = arrivals;
    this.budget = budget;
  }

  /** Starts a round in which the oldest queued request has waited for {@code waitNanos}. */
  public void update(long waitNanos) {
    isResendSlow =
        clock.isInGracePeriod(clock.getTime()) && (isResendSlow || waitNanos >= SLOW_RESEND_NANOS);
    if (isProducerUrgent()) {
      clearSpilledInputs();
    }
  }

  /**
   * Fast handlers run instead, because a spill would only double the partition's work. A slow
   * resend is always spilled: after a restart, cold code makes slow handlers look fast by
   * comparison.
   */
  public boolean isActive() {
    return isQueueUrgent() && (isResendSlow || areRunsSlow.getAsBoolean());
  }

  /** Returns whether one of the three cases holds, so that admission needs a longer turn. */
  public boolean isQueueUrgent() {
    return isProducerUrgent()
        || ((isResendSlow || arrivals.hasUrgentRequest()) && budget.hasQueueCapacity());
  }

  public void countSpilledInput(int byteCount) {
    if (!isResendSlow && !isProducerUrgent()) {
      spilledBytes += byteCount;
      spilledCount++;
    }
  }

  /** Counts the start of any waiting input as that of a spilled one of average size. */
  public void countStartedInput() {
    if (spilledCount > 0) {
      spilledBytes -= spilledBytes / spilledCount--;
    }
  }

  /** Stops counting the spilled inputs as queued. */
  public void clearSpilledInputs() {
    spilledBytes = 0;
    spilledCount = 0;
  }

  public long getSpilledBytes() {
    return spilledBytes;
  }

  /** This case ends earlier than the others, so that lasting overload leaves capacity for them. */
  private boolean isProducerUrgent() {
    return arrivals.getAnnouncements().hasUrgentProducer()
        && budget.getRemainingProducerBytes() > 0;
  }
}
