package dev.dockslip.engine.replication;

/**
 * Tells whether a follower has the entries that its leader has committed. Its own commit index ends
 * with its log, and so looks current during any backlog.
 */
final class CatchUpMonitor {
  /** Two seconds. */
  private static final int MAX_LAG_TICKS = 40;

  private long leaderCommitIndex;
  private long targetIndex;
  private int lagTicks;
  private boolean isCaughtUp;

  void setLeaderCommitIndex(long index) {
    leaderCommitIndex = index;
    // The first index is a target too, and a recovery can lower it.
    targetIndex = targetIndex == 0 ? index : Math.min(targetIndex, index);
  }

  /** A follower has caught up if it reaches the leader's earlier commit index in time. */
  void tick(long commitIndex) {
    if (commitIndex >= targetIndex) {
      isCaughtUp =
          targetIndex > 0 && (lagTicks <= MAX_LAG_TICKS || commitIndex >= leaderCommitIndex);
      targetIndex = leaderCommitIndex;
      lagTicks = 0;
    } else if (++lagTicks > MAX_LAG_TICKS) {
      isCaughtUp = false;
    }
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }
}
