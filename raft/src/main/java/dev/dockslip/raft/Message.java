package dev.dockslip.raft;

import java.util.List;

/** What the replicas of a group send each other. Messages may be lost, repeated or reordered. */
public sealed interface Message {
  /** Returns the sender's term, or in a pre-vote request or grant, the term being proposed. */
  long term();

  /**
   * Replicates entries. Without entries it is a heartbeat, which the follower answers at once.
   *
   * @param timestamp the leader's monotonic time, which responses return to renew its lease. A
   *     follower that extends the lease returns a later time
   * @param epoch counts the leader's rewinds for this follower, to identify outdated rejections
   */
  record Append(
      long term,
      EntryId previous,
      List<Entry> entries,
      long commitIndex,
      long timestamp,
      long epoch)
      implements Message {}

  /**
   * The follower's log equals the leader's up to {@code matchIndex}, and durably so up to {@code
   * durableIndex}.
   */
  record AppendAccepted(
      long term, long matchIndex, long durableIndex, long timestamp, Health health)
      implements Message {}

  /**
   * The follower lacks the entry that an append follows.
   *
   * @param hint the follower's last entry that may equal the leader's
   */
  record AppendRejected(long term, EntryId hint, long epoch, long timestamp, Health health)
      implements Message {}

  /** Answers an append of an earlier term, so that its sender steps down. */
  record TermOutdated(long term) implements Message {}

  /** Why a vote is requested. The ordinal is sent. */
  enum VoteKind {
    /** Asks whether an election could succeed, and changes nobody's term. */
    PRE_VOTE,
    ELECTION,
    /** The previous leader gave up its lease, so stickiness does not apply. */
    TRANSFER
  }

  /** Asks for a vote for the sender, whose log ends with {@code last}. */
  record VoteRequest(long term, VoteKind kind, EntryId last) implements Message {}

  /**
   * Answers a {@link VoteRequest}.
   *
   * @param leaseDelay for how many nanoseconds an earlier leader may still hold a lease that
   *     depends on the voter
   */
  record VoteResponse(long term, VoteKind kind, boolean granted, long leaseDelay)
      implements Message {}

  /** The leader has stepped down, and asks the receiver to campaign at once. */
  record TimeoutNow(long term) implements Message {}

  /** A recovering replica asks for the receiver's term and last entry. */
  record RecoveryRequest(long term, long nonce) implements Message {}

  /** Answers the {@link RecoveryRequest} with the same {@code nonce}. */
  record RecoveryResponse(long term, long nonce, EntryId last, boolean recovering)
      implements Message {}
}
