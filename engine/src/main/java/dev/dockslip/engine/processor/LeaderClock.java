package dev.dockslip.engine.processor;

import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.replication.ClockBounds;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A leader's time, in epoch milliseconds, read once per round from the majority's clock bounds. */
public final class LeaderClock {
  /** Allows for the time that a follower needs to notice that its leader is gone. */
  private static final long MAX_UNNOTICED_OUTAGE_MILLIS = 1000;

  /** A shorter pause of the node is no outage, since a busy node may have one after the other. */
  private static final long MIN_OUTAGE_PAUSE_MILLIS = 1000;

  private final LeaderHost host;
  private final PartitionHeader header;
  private final boolean hasPredecessor;
  private final long outageMillis;
  private long nanoTime;
  private long uncertainty;

  LeaderClock(LeaderHost host, PartitionHeader header) {
    this.host = host;
    this.header = header;
    long lastEntryTime = header.time;
    hasPredecessor = lastEntryTime != 0;
    update();
    // The last entry of an idle partition is older than its outage.
    outageMillis =
        hasPredecessor
            ? Math.min(
                header.time - lastEntryTime,
                TimeUnit.NANOSECONDS.toMillis(host.getLeaderlessNanos())
                    + MAX_UNNOTICED_OUTAGE_MILLIS)
            : 0;
  }

  /** Follows a pause that did not end the term. Returns whether it counts as an outage. */
  boolean recordPause(long pauseNanos) {
    update();
    return TimeUnit.NANOSECONDS.toMillis(pauseNanos) >= MIN_OUTAGE_PAUSE_MILLIS;
  }

  /** Returns a lower bound on the time that never decreases. */
  public long getTime() {
    return header.time;
  }

  /** Returns a lower bound on the time at monotonic time {@code atNanos}, which has passed. */
  public long getTimeAt(long atNanos) {
    long time = Math.max(0, host.getClockBounds().getEarliestMillis(atNanos));
    // The bounds change between readings, and a timer must not see a time before its due time.
    header.time = Math.max(header.time, time);
    return time;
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

  /** Returns whether an earlier leader has written an entry. */
  public boolean hasPredecessor() {
    return hasPredecessor;
  }

  /** Returns how long the partition had no leader before this term. */
  public long getOutageMillis() {
    return outageMillis;
  }

  void update() {
    nanoTime = host.getNanoTime();
    ClockBounds bounds = host.getClockBounds();
    header.time = Math.max(header.time, bounds.getEarliestMillis(nanoTime));
    uncertainty = Math.max(0, bounds.getLatestMillis(nanoTime) - header.time);
  }
}
