package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.replication.ClockBounds;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A leader's time, in epoch milliseconds, read once per round from the majority's clock bounds.
 *
 * <p>Timers and the arrival of inputs are compared on the <em>timer clock</em>. After an outage it
 * stands still, at the time at which the outage began, for a <em>grace period</em> as long as the
 * outage, up to a limit. Resent inputs so precede the timers that they would have cancelled. The
 * header stores the period, so that it outlasts a change of leader.
 */
final class LeaderClock {
  /** Allows for the time that a follower needs to notice that its leader is gone. */
  private static final long MAX_UNNOTICED_OUTAGE_MILLIS = 1000;

  private final LeaderHost host;
  private final PartitionHeader header;
  private final ResendDetector resendDetector;
  private final long maxGraceMillis;
  private long nanoTime;
  private long uncertainty;

  LeaderClock(LeaderHost host, PartitionHeader header, Duration maxGracePeriod) {
    this.host = host;
    this.header = header;
    maxGraceMillis = maxGracePeriod.toMillis();
    long lastEntryTime = header.time;
    // See sealEntry.
    long queuedMillis =
        header.graceEndTime == lastEntryTime + 1 ? lastEntryTime - header.outageStartTime : 0;
    readTime();
    // The last entry of an idle partition is older than its outage.
    long outageMillis =
        lastEntryTime == 0
            ? 0
            : Math.min(
                header.time - lastEntryTime,
                TimeUnit.NANOSECONDS.toMillis(host.getLeaderlessNanos())
                    + MAX_UNNOTICED_OUTAGE_MILLIS);
    startGracePeriod(lastEntryTime, outageMillis + queuedMillis);
    resendDetector = new ResendDetector(header, outageMillis);
  }

  /** Starts a grace period after a pause that did not end the term. */
  void recordPause(long startNanos, long endNanos) {
    readTime();
    startGracePeriod(
        host.getClockBounds().getEarliestMillis(startNanos),
        TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos));
  }

  /**
   * Seals the open entry. Queued inputs are lost if it is the term's last, so the successor's
   * outage has to begin at {@code oldestArrivalTime}. The stored header says so with a grace period
   * that lasts just beyond the entry's time.
   */
  Supplier<byte[]> sealEntry(Journal journal, long oldestArrivalTime) {
    long outageStartTime = header.outageStartTime;
    long graceEndTime = header.graceEndTime;
    if (isInGracePeriod(header.time)) {
      header.outageStartTime = Math.min(outageStartTime, oldestArrivalTime);
    } else if (oldestArrivalTime < header.time && maxGraceMillis > 0) {
      header.outageStartTime = oldestArrivalTime;
      header.graceEndTime = header.time + 1;
    }
    Supplier<byte[]> entry = journal.sealEntry();
    header.outageStartTime = outageStartTime;
    header.graceEndTime = graceEndTime;
    return entry;
  }

  void update() {
    readTime();
    resendDetector.update();
  }

  /** Returns a lower bound on the time that never decreases. */
  long getTime() {
    return header.time;
  }

  /** Returns the milliseconds from {@link #getTime} to the upper bound. */
  long getUncertainty() {
    return uncertainty;
  }

  /**
   * Returns {@link #getTime} plus {@code duration}. Unlike a timer's due time, it omits the
   * uncertainty, because a timeout may be early but must not be late.
   */
  long computeEndTime(Duration duration) {
    long millis =
        Math.ceilDiv(TimeUnit.NANOSECONDS.convert(duration), TimeUnit.MILLISECONDS.toNanos(1));
    return header.time + millis;
  }

  long getNanoTime() {
    return nanoTime;
  }

  ResendDetector getResendDetector() {
    return resendDetector;
  }

  boolean isInGracePeriod(long time) {
    return time < header.graceEndTime;
  }

  /** Returns what the timer clock showed at monotonic time {@code atNanos}. */
  long getTimerTime(long atNanos) {
    long earliest = host.getClockBounds().getEarliestMillis(atNanos);
    // The bounds change between readings, and a timer must not see a time before its due time.
    header.time = Math.max(header.time, earliest);
    return isInGracePeriod(earliest) ? Math.min(earliest, header.outageStartTime) : earliest;
  }

  private void startGracePeriod(long outageStartTime, long outageMillis) {
    if (!isInGracePeriod(outageStartTime)) {
      header.outageStartTime = outageStartTime;
    }
    long graceMillis = Math.min(outageMillis, maxGraceMillis);
    if (graceMillis > 0) {
      header.graceEndTime = Math.max(header.graceEndTime, header.time + graceMillis);
    }
  }

  private void readTime() {
    nanoTime = host.getNanoTime();
    ClockBounds bounds = host.getClockBounds();
    header.time = Math.max(header.time, bounds.getEarliestMillis(nanoTime));
    uncertainty = Math.max(0, bounds.getLatestMillis(nanoTime) - header.time);
  }
}
