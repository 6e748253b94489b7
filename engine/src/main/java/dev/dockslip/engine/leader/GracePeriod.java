package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.PartitionHeader;
import java.time.Duration;

/**
 * The time after an outage in which timers wait, so that the inputs that producers resend precede
 * the timers that they would have cancelled. It lasts as long as the outage did, but beyond {@link
 * #MAX_UNCONDITIONAL_MILLIS} only while a backlog is evidently arriving. The header stores it, so
 * that it outlasts a change of leader. Times are epoch milliseconds.
 */
final class GracePeriod {
  /** Keeps a timer that is due after the recovery within its deadline of 5 s. */
  private static final long MAX_UNCONDITIONAL_MILLIS = 4000;

  private static final long SAMPLE_MILLIS = 500;

  /** Spans several samples, because a producer serves its partitions unevenly. */
  private static final long EXTENSION_MILLIS = 4 * SAMPLE_MILLIS;

  /** A backlog shows as a rate of this many times the one before the outage. */
  private static final double MIN_BACKLOG_RATE_FACTOR = 1.5;

  /** Below this many invocations per second, that factor says nothing. */
  private static final long MIN_BACKLOG_RATE = 1000;

  private final PartitionHeader header;

  private long sampleTime;
  private long sampleInvocationId;
  private boolean isReceivingBacklog = true;

  /** Starts a period at the header's time, or continues one that the outage has interrupted. */
  GracePeriod(PartitionHeader header, long lastEntryTime, long outageMillis, Duration maxDuration) {
    this.header = header;
    long maxMillis = Math.min(outageMillis, maxDuration.toMillis());
    if (includes(lastEntryTime)) {
      // This leader needs a sample of its own before it can tell whether the backlog has ended.
      extendTo(header.time + EXTENSION_MILLIS);
    } else {
      header.outageStartTime = lastEntryTime;
      header.maxGraceEndTime = 0;
    }
    if (maxMillis > 0) {
      header.maxGraceEndTime = Math.max(header.maxGraceEndTime, header.time + maxMillis);
      extendTo(header.time + Math.min(maxMillis, MAX_UNCONDITIONAL_MILLIS));
    }
    startSample();
  }

  boolean includes(long time) {
    return time < header.graceEndTime;
  }

  /** Returns whether the period continues although the last sample showed no backlog. */
  boolean isIdle() {
    return includes(header.time) && !isReceivingBacklog;
  }

  /** Samples the invocation rate. Called whenever the header's time has advanced. */
  void update() {
    long elapsedMillis = header.time - sampleTime;
    if (elapsedMillis < SAMPLE_MILLIS) {
      return;
    }
    long rate = (header.lastInvocationId - sampleInvocationId) * 1000 / elapsedMillis;
    isReceivingBacklog =
        rate >= Math.max(MIN_BACKLOG_RATE, MIN_BACKLOG_RATE_FACTOR * header.invocationRate);
    if (!includes(header.time)) {
      header.invocationRate = rate;
    } else if (isReceivingBacklog) {
      extendTo(header.time + EXTENSION_MILLIS);
    }
    startSample();
  }

  private void extendTo(long endTime) {
    header.graceEndTime = Math.max(header.graceEndTime, Math.min(endTime, header.maxGraceEndTime));
  }

  private void startSample() {
    sampleTime = header.time;
    sampleInvocationId = header.lastInvocationId;
  }
}
