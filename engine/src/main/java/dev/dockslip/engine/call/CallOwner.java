package dev.dockslip.engine.call;

import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.replication.ClockBounds;

/** The partition leadership that a call belongs to. Called on the event loop. */
public interface CallOwner {
  /** Returns false once the leadership has ended, so that its calls can be dropped. */
  boolean isLeading();

  /** Returns whether no other leader can have been elected yet. */
  boolean hasLease();

  /** Returns whether calls wait for an operator, after a forced recovery. */
  boolean areCallsSuspended();

  /** Like {@link #areCallsSuspended}, for the services that require archived intents. */
  default boolean areArchivedCallsSuspended() {
    return areCallsSuspended();
  }

  /**
   * Returns false if an attempt that times out at {@code endNanos} would delay a handover, or the
   * partition has no room for its result.
   */
  default boolean allowsAttemptUntil(long endNanos) {
    return true;
  }

  /** Returns the node's evidence of crashes. The default has none. */
  default CrashSuspects getCrashSuspects() {
    return CrashSuspects.NONE;
  }

  /** Returns the partition's bounds on the time. */
  ClockBounds getClockBounds();
}
