package dev.dockslip.raft;

import java.util.random.RandomGenerator;

/**
 * A replica's view of time.
 *
 * <p>Leases and stickiness are safety properties, and use monotonic time. Failure detection uses
 * <em>running time</em>, which leaves out pauses of this process: a replica that was not running
 * has no evidence that its peers failed.
 */
final class ElectionTimer {
  private final RandomGenerator random;
  private long now;
  private long runningTime;
  private long deadline;
  private long deadlineExtension;
  private long stickinessEnd;

  /** Starts sticky, because the previous process may have granted a lease just before it ended. */
  ElectionTimer(RandomGenerator random, long now, boolean isPreferredLeader) {
    this.random = random;
    this.now = now;
    stickinessEnd = now;
    onLeaderContact();
    deadline = isPreferredLeader ? Timeouts.MIN_ELECTION : deadline + Timeouts.ELECTION_PENALTY;
  }

  void advanceTo(long newNow) {
    runningTime += Math.min(newNow - now, Timeouts.MAX_CALL_GAP);
    now = newNow;
  }

  long getNow() {
    return now;
  }

  long getRunningTime() {
    return runningTime;
  }

  void onLeaderContact() {
    protectLease(0);
    restart(0);
  }

  /** Stays sticky until a lease that starts now, with {@code extensionNanos}, has ended. */
  void protectLease(long extensionNanos) {
    long end = now + Timeouts.STICKINESS + addDriftMargin(extensionNanos);
    if (end - stickinessEnd > 0) {
      stickinessEnd = end;
    }
  }

  void setDeadlineExtension(long extensionNanos) {
    deadlineExtension = addDriftMargin(extensionNanos);
  }

  void restart(long extraNanos) {
    deadline =
        runningTime + extraNanos + random.nextLong(Timeouts.MIN_ELECTION, Timeouts.MAX_ELECTION);
  }

  /** Returns whether a leader may hold a lease that depends on this replica. */
  boolean isSticky() {
    return getRemainingStickiness() > 0;
  }

  long getRemainingStickiness() {
    return Math.max(0, stickinessEnd - now);
  }

  boolean isExpired(Health health) {
    long penalty = health == Health.LAGGING ? Timeouts.ELECTION_PENALTY : 0;
    return !isSticky() && runningTime >= deadline + deadlineExtension + penalty;
  }

  private static long addDriftMargin(long nanos) {
    return nanos * Timeouts.STICKINESS / Timeouts.LEASE;
  }
}
