package dev.dockslip.verification.chaos.history;

/** The times from {@code startUs} to {@code endUs}, inclusive. */
public record Interval(long startUs, long endUs) {
  public static final Interval ALL = new Interval(0, Long.MAX_VALUE);

  /** Runs {@code action}, and returns the time that it took. */
  public static Interval measureAction(Runnable action) {
    long startUs = RunClock.getTimeUs();
    action.run();
    return new Interval(startUs, RunClock.getTimeUs());
  }

  public boolean contains(long timeUs) {
    return startUs <= timeUs && timeUs <= endUs;
  }

  public boolean overlaps(Interval other) {
    return startUs <= other.endUs && other.startUs <= endUs;
  }

  public double getSeconds() {
    return (endUs - startUs) / 1e6;
  }
}
