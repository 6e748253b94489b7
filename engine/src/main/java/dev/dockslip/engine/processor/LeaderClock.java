package dev.dockslip.engine.processor;

import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.scheduler.ResendDetector;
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
public final class LeaderClock {
  /** Allows for the time that a follower needs to notice that its leader is gone. */
  private static final long MAX_UNNOTICED_OUTAGE_MILLIS = 1000;

  /** A shorter pause of the node is no outage, since a busy node may have one after the other. */
  private static final long MIN_OUTAGE_PAUSE_MILLIS = 1000;

  /** The time after a term's last entry in which the inputs that it had queued are resent. */
  private static final long QUEUE_RESEND_MILLIS = 2000;

  private final LeaderHost host;
  private final PartitionHeader header;
  private final long maxGraceMillis;
  private ResendDetector resendDetector;
  private long nanoTime;
  private long uncertainty;

  /** The latest short pause. Its grace period is not stored, and no later pause extends it. */
  private long pauseStartTime;

  private long pauseGraceEndTime;

  LeaderClock(LeaderHost host, PartitionHeader header, Duration maxGracePeriod) {
    this.host = host;
    this.header = header;
    maxGraceMillis = maxGracePeriod.toMillis();
    long lastEntryTime = header.time;
    ClockBounds bounds = host.getClockBounds();
    readTime();
    // The last entry of an idle partition is older than its outage.
    long outageMillis =
        lastEntryTime == 0
            ? 0
            : Math.min(
                Math.max(header.time, bounds.getEarliestMillis(nanoTime)) - lastEntryTime,
                TimeUnit.NANOSECONDS.toMillis(host.getLeaderlessNanos())
                    + MAX_UNNOTICED_OUTAGE_MILLIS);
    startGracePeriod(lastEntryTime, outageMillis);
    resendDetector = new ResendDetector(header, outageMillis);
  }

  /**
   * Starts a grace period after a pause that did not end the term. Returns whether the pause counts
   * as an outage.
   */
  boolean recordPause(long startNanos, long endNanos) {
    readTime();
    long startTime = host.getClockBounds().getEarliestMillis(startNanos);
    long pauseMillis = TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos);
    if (pauseMillis >= MIN_OUTAGE_PAUSE_MILLIS) {
      startGracePeriod(getTimerTime(startNanos), pauseMillis);
      resendDetector = new ResendDetector(header, pauseMillis);
      return true;
    }
    if (maxGraceMillis > 0) {
      pauseStartTime = startTime;
      pauseGraceEndTime = header.time + Math.min(pauseMillis, maxGraceMillis);
    }
    return false;
  }

  /**
   * Seals the open entry. If it is the term's last, the inputs that have not been admitted are
   * lost. Its header therefore holds a grace period from their arrival or announcement, which only
   * a successor uses.
   */
  Supplier<byte[]> sealEntry(Journal journal, QueuedArrivals arrivals) {
    long outageStartTime = header.outageStartTime;
    long graceEndTime = header.graceEndTime;
    long oldestTime =
        Math.min(arrivals.getOldestTime(), arrivals.getAnnouncements().findOldestTime());
    long queueStartTime = Math.min(arrivals.getOldestTime(), arrivals.getHandledTime());
    // Earlier timers have stopped waiting for announced inputs. A grace period prolongs that wait.
    long minLostTime =
        queueStartTime - maxGraceMillis < graceEndTime
            ? Math.min(outageStartTime, queueStartTime) - maxGraceMillis
            : queueStartTime - maxGraceMillis;
    long firstLostTime = Math.clamp(oldestTime, minLostTime, queueStartTime);
    long resendMillis =
        Math.min(oldestTime == Long.MAX_VALUE ? 1 : QUEUE_RESEND_MILLIS, maxGraceMillis);
    if (resendMillis > 0) {
      header.outageStartTime =
          isInGracePeriod(header.time) ? Math.min(outageStartTime, firstLostTime) : firstLostTime;
      header.graceEndTime = Math.max(graceEndTime, header.time + resendMillis);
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
  public long getTime() {

    return header.time;
  }

  /** Returns the milliseconds from {@link #getTime} to the upper bound. */
  public long getUncertainty() {
    return uncertainty;
  }

  /**
   * Returns {@link #getTime} plus {@code duration}. Unlike a timer's due time, it omits the
   * uncertainty, because a timeout may be early but must not be late.
   */
  public long computeEndTime(Duration duration) {
    long millis =
        Math.ceilDiv(TimeUnit.NANOSECONDS.convert(duration), TimeUnit.MILLISECONDS.toNanos(1));
    return header.time + millis;
  }

  public long getNanoTime() {
    return nanoTime;
  }

  public ResendDetector getResendDetector() {
    return resendDetector;
  }

  public boolean isInGracePeriod(long time) {
    return time < header.graceEndTime;
  }

  /** Returns what the timer clock showed at monotonic time {@code atNanos}. */
  public long getTimerTime(long atNanos) {
    long earliest = host.getClockBounds().getEarliestMillis(atNanos);
    // The bounds change between readings, and a timer must not see a time before its due time.
    header.time = Math.max(header.time, earliest);
    long time = earliest < pauseGraceEndTime ? Math.min(earliest, pauseStartTime) : earliest;
    return isInGracePeriod(earliest) ? Math.min(time, header.outageStartTime) : time;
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
