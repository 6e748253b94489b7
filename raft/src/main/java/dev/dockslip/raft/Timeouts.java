package dev.dockslip.raft;

/** The protocol's durations, in nanoseconds. All replicas of a group must use the same values. */
public final class Timeouts {
  private static final long MILLISECOND = 1_000_000;

  /** The interval between calls of {@link RaftNode#tick}, each of which sends heartbeats. */
  public static final long TICK = 50 * MILLISECOND;

  /** After hearing from a leader, and after starting, a replica refuses to vote for this long. */
  static final long STICKINESS = 300 * MILLISECOND;

  /** The lease that a heartbeat earns. Its margin to {@link #STICKINESS} covers clock drift. */
  static final long LEASE = 250 * MILLISECOND;

  /**
   * The longest time after an election in which an earlier leader may still hold its lease. That
   * happens only if voters have seen that leader's process end, and were wrong.
   */
  public static final long MAX_LEASE_DELAY = STICKINESS;

  /** How long a follower of an ended process lets another one campaign first. */
  static final long EARLY_ELECTION_TURN = TICK;

  /** The part of a round trip above this extends leases, stickiness and election timeouts. */
  public static final long BASE_ROUND_TRIP = 100 * MILLISECOND;

  static final long MAX_LEASE_EXTENSION = 1_000 * MILLISECOND;
  static final long MAX_ELECTION_EXTENSION = 2_000 * MILLISECOND;

  /** A leader steps down once a quorum's responses were too late for a lease in this many ticks. */
  static final int MAX_LATE_RENEWAL_COUNT = 200;

  static final long MIN_ELECTION = 350 * MILLISECOND;
  static final long MAX_ELECTION = 500 * MILLISECOND;

  /** Added to the election timeout of a replica that should let another one win. */
  static final long ELECTION_PENALTY = 400 * MILLISECOND;

  /** A leader steps down when no quorum has responded for this long. */
  static final long CHECK_QUORUM = 600 * MILLISECOND;

  /** A longer gap between calls is a pause of this process, which timeouts do not count. */
  static final long MAX_CALL_GAP = 2 * TICK;

  /** A follower that receives the leader's entries later than this is not caught up. */
  static final long MAX_FOLLOWER_LAG = 500 * MILLISECOND;

  /** The same limit until the entries are durable. A write of the log takes three fsyncs. */
  static final long MAX_DURABLE_LAG = 3 * MAX_FOLLOWER_LAG;

  /** The preferred leader must be healthy and caught up for this long before it takes over. */
  static final long PREFERRED_LEADER_DELAY = 3_000 * MILLISECOND;

  /** A leadership transfer is abandoned if its target has not caught up after this long. */
  static final long TRANSFER = 1_000 * MILLISECOND;

  /** A leaving voter that is silent for this long can be removed before its replacement votes. */
  static final long DEAD_VOTER = 3_000 * MILLISECOND;

  private Timeouts() {}
}
