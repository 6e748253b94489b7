package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.PartitionHeader;

/**
 * Estimates from the invocation rate whether producers are still resending what they held during an
 * outage. The estimate may schedule work, but must never decide the order of a key's invocations.
 * The header stores its inputs, so that it outlasts a change of leader.
 */
final class ResendDetector {
  /** Leaves a deferred storm 12 of the 20 s in which it has to drain. */
  private static final long MAX_RESEND_MILLIS = 8_000;

  private static final long SAMPLE_MILLIS = 500;

  /** Spans several samples, because a producer serves its partitions unevenly. */
  private static final long HOLD_MILLIS = 4 * SAMPLE_MILLIS;

  /** A resend shows as a rate of this many times the one before the outage. */
  private static final double MIN_RESEND_RATE_FACTOR = 1.5;

  /** Below this many invocations per second, that factor says nothing. */
  private static final long MIN_RESEND_RATE = 1000;

  private final PartitionHeader header;
  private long sampleTime;
  private long sampleInvocationId;

  /** The end of the last sample with a high rate. A new leader assumes one. */
  private long highRateTime;

  /** Starts at the header's time, which is the end of an outage of {@code outageMillis}. */
  ResendDetector(PartitionHeader header, long outageMillis) {
    this.header = header;
    header.resendDeadline =
        Math.max(header.resendDeadline, header.time + Math.min(outageMillis, MAX_RESEND_MILLIS));
    highRateTime = header.time;
    startSample();
  }

  boolean isResendLikely() {
    return header.time < Math.min(highRateTime + HOLD_MILLIS, header.resendDeadline);
  }

  /** Returns the time until a resend no longer counts as likely, whatever the rate. */
  long getRemainingMillis() {
    return Math.max(0, header.resendDeadline - header.time);
  }

  boolean wasLastRateHigh() {
    return highRateTime == sampleTime;
  }

  /** Samples the invocation rate. Called whenever the header's time has advanced. */
  void update() {
    long elapsedMillis = header.time - sampleTime;
    if (elapsedMillis < SAMPLE_MILLIS) {
      return;
    }
    long rate = (header.lastInvocationId - sampleInvocationId) * 1000 / elapsedMillis;
    if (rate >= Math.max(MIN_RESEND_RATE, MIN_RESEND_RATE_FACTOR * header.invocationRate)) {
      highRateTime = header.time;
    }
    if (header.time >= header.resendDeadline) {
      header.invocationRate = rate;
    }
    startSample();
  }

  private void startSample() {
    sampleTime = header.time;
    sampleInvocationId = header.lastInvocationId;
  }
}
