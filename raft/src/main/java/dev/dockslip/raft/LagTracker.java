package dev.dockslip.raft;

/** Tracks whether an index of a follower keeps reaching the leader's recent last index in time. */
final class LagTracker {
  private final RaftContext context;
  private final long maxLagNanos;

  /** The leader's last index at the running time {@link #catchUpTime}. */
  private long catchUpIndex;

  private long catchUpTime;
  private long reachedTime;

  /** Whether the follower has reached its previous index late, so that the log has grown since. */
  private boolean hasBacklog;

  LagTracker(RaftContext context, long maxLagNanos) {
    this.context = context;
    this.maxLagNanos = maxLagNanos;
    catchUpTime = context.timer.getRunningTime();
  }

  void recordIndex(long followerIndex) {
    if (followerIndex >= catchUpIndex) {
      hasBacklog = followerIndex < context.log.getLastIndex() && (catchUpIndex == 0 || isLate());
      reachedTime = catchUpTime;
      catchUpIndex = context.log.getLastIndex();
      catchUpTime = context.timer.getRunningTime();
    }
  }

  boolean isKeepingUp() {
    return !hasBacklog && !isLate();
  }

  /** Returns whether the follower has reached the leader's last index of {@code runningTime}. */
  boolean hasReachedLogAt(long runningTime) {
    return reachedTime >= runningTime;
  }

  private boolean isLate() {
    return context.timer.getRunningTime() - catchUpTime > maxLagNanos;
  }
}
