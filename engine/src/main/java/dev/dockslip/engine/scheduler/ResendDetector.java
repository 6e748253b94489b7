package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.journal.PartitionHeader;

/**
 * Estimates from the invocation rate whether producers are still resending what they held during an
 * outage. The estimate may schedule work, but must never decide the order of a key's invocations.
 * The header stores its inputs, so that it outlasts a change of leader.
 *
 * <p>A resend that was seen once counts until its deadline. A partition that has caught up cannot
 * tell whether the others have, and they need the same CPUs.
 */
public final class ResendDetector {
  /** Leaves a deferred storm 12 of the 20 s in which it has to drain. */
  private static final long MAX_RESEND_MILLIS = 8_000;

  private static final long SAMPLE_MILLIS = 500;

  /** A new leader assumes a resend for this long, since producers have to reconnect first. */
  private static final long DETECTION_MILLIS = 4 * SAMPLE_MILLIS;

  /** A resend shows as a rate of this many times the one before the outage. */
  private static final double MIN_RESEND_RATE_FACTOR = 1.5;

  /** Below this many invocations per second, that factor says nothing. */
  private static final long MIN_RESEND_RATE = 1000;

  private final PartitionHeader header;
  private final long startTime;
  private long sampleTime;
  private long sampleInvocationId;
  private boolean hasSeenResend;

  /** Starts at the header's time, which is the end of an outage of {@code outageMillis}. */
  public ResendDetector(PartitionHeader header, long outageMillis) {
    this.header = header;
    startTime = header.time;
    // The previous leader may have seen one.
    hasSeenResend = header.time < header.resendDeadline;
    header.resendDeadline =
        Math.max(header.resendDeadline, header.time + Math.min(outageMillis, MAX_RESEND_MILLIS));
    startSample();
  }

  public boolean isResendLikely() {
    return getRemainingMillis() > 0
        && (hasSeenResend || header.time < startTime + DETECTION_MILLIS);
  }

  /** Returns the time until a resend no longer counts as likely, whatever the rate. */
  public long getRemainingMillis() {
    return Math.max(0, header.resendDeadline - header.time);
  }

  /** Excludes from the rate one invocation that no producer caused. */
  public void excludeInvocation() {
    sampleInvocationId++;
  }

  /** Samples the invocation rate. Called whenever the header's time has advanced. */
  public void update() {
    long elapsedMillis = header.time - sampleTime;
    if (elapsedMillis < SAMPLE_MILLIS) {
      return;
    }
    long rate = (header.lastInvocationId - sampleInvocationId) * 1000 / elapsedMillis;
    hasSeenResend |=
        rate >= Math.max(MIN_RESEND_RATE, MIN_RESEND_RATE_FACTOR * header.invocationRate);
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
