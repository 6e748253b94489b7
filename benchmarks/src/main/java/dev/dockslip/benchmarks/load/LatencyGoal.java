package dev.dockslip.benchmarks.load;

/** The latencies that a sustained rate must not exceed. */
public enum LatencyGoal {
  /** A commit p99 of 100 ms over the whole measurement. */
  OVERALL,
  /** A commit p99 of 100 ms in every 10 s window, and a lateness of 1 s for every timer. */
  EVERY_WINDOW;

  private static final double MAX_COMMIT_P99_MS = 100;
  private static final double MAX_TIMER_LATENESS_MS = 1_000;

  boolean isMet(double commitP99Ms, double worstWindowCommitP99Ms, double timerLatenessMaxMs) {
    return switch (this) {
      case OVERALL -> commitP99Ms <= MAX_COMMIT_P99_MS;
      case EVERY_WINDOW ->
          worstWindowCommitP99Ms <= MAX_COMMIT_P99_MS
              && timerLatenessMaxMs <= MAX_TIMER_LATENESS_MS;
    };
  }
}
