package dev.dockslip.raft;

/** How a replica reaches the others. No method calls back into the {@link RaftNode}. */
public interface RaftTransport {
  /** Sends {@code message} on a best-effort basis. */
  void send(int nodeId, Message message);

  /** Returns whether entries may be sent. If not, a later {@link RaftNode#flush} tries again. */
  boolean isWritable(int nodeId);

  /**
   * Reports that a follower needs entries that are no longer retained, or its initial snapshot.
   * This repeats with every heartbeat until the follower's host has called {@link
   * RaftNode#restoreSnapshot}.
   */
  void requestSnapshot(int nodeId);

  /**
   * Returns the index of the snapshot from which {@code nodeId} should start if its log is empty,
   * or 0 if it may replay the whole log.
   */
  default long getInitialSnapshotIndex(int nodeId) {
    return 0;
  }

  /** Returns the sustained round trip to {@code nodeId}, or 0 if it is unknown. */
  default long getRoundTripNanos(int nodeId) {
    return 0;
  }

  /**
   * Returns whether the process of {@code nodeId} seems to have ended. A wrong answer can cause an
   * election, but affects no safety property.
   */
  default boolean isDown(int nodeId) {
    return false;
  }

  /** Returns whether {@code nodeId} has asked not to be given the leadership. */
  default boolean declinesLeadership(int nodeId) {
    return false;
  }

  /** Returns whether the link from {@code nodeId} was recently too slow for a leader. */
  default boolean isDegraded(int nodeId) {
    return false;
  }

  /**
   * Returns whether this replica may extend a lease. If so, the host's next process calls {@link
   * RaftNode#assumeExtendedLease}.
   */
  default boolean requestLeaseExtension() {
    return false;
  }

  /** Returns false while the host doubts that the log has every entry that it ever held. */
  default boolean permitsCampaign() {
    return true;
  }
}
