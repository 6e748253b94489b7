package dev.dockslip.engine.call;

/** The classes of one service's calls. Each waits in a queue of its own. */
enum Priority {
  LIVE,
  /** The calls of overdue timers. */
  BACKLOG,
  /** Calls that have failed repeatedly, possibly because of their own requests. */
  FAILING,
  /** Calls that still wait when one that arrived with them has timed out. */
  DEFERRED,
  /** Calls that have failed once or twice, and whose last attempt has held its slot for long. */
  TIMED_OUT,
  /** Like {@link #FAILING}, but the last attempt has held its slot for long. */
  HANGING;

  boolean isLikelyToTimeOut() {
    return this == DEFERRED || this == TIMED_OUT || this == HANGING;
  }
}
