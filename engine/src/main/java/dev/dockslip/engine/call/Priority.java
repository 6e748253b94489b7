package dev.dockslip.engine.call;

/** The classes of one service's calls. Each waits in a queue of its own. */
enum Priority {
  /** First attempts, and the first two retries after fast failures. */
  LIVE,
  /** The calls of overdue timers, followed by the calls that keep failing fast. */
  BACKLOG,
  /** Calls whose last attempt has held its slot for over half of the timeout. */
  TIMED_OUT
}
