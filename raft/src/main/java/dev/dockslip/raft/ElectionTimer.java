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
  private long stickinessEnd;

  /** Starts sticky, because the previous process may have granted a lease just before it ended. */
  ElectionTimer(RandomGenerator random, long now, boolean isPreferredLeader) {
    this.random = random;
    this.now = now;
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
    stickinessEnd = now + Timeouts.STICKINESS;
    restart(0);
  }

  void restart(long extraNanos) {
    deadline =
        runningTime + extraNanos + random.nextLong(Timeouts.MIN_ELECTION, Timeouts.MAX_ELECTION);
  }

  /** Returns whether a leader may hold a lease that depends on this replica. */
  boolean isSticky() {
    return now - stickinessEnd < 0;
  }

  boolean isExpired(Health health) {
    return runningTime >= deadline + (health == Health.LAGGING ? Timeouts.ELECTION_PENALTY : 0);
  }
}
