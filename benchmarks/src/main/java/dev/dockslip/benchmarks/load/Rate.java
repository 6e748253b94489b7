package dev.dockslip.benchmarks.load;

/** The offered load: a fixed number of events per second, or as many as the cluster takes. */
public record Rate(int eventsPerSecond) {
  public static final Rate MAX = new Rate(0);

  /** Parses {@code max} or a positive integer. */
  public static Rate parse(String text) {
    if (text.equalsIgnoreCase("max")) {
      return MAX;
    }
    if (!text.matches("[1-9][0-9]{0,7}")) {
      throw new IllegalArgumentException(
          "rate '" + text + "' must be max, or an integer from 1 to 99999999");
    }
    return new Rate(Integer.parseInt(text));
  }

  public boolean isMax() {
    return equals(MAX);
  }

  @Override
  public String toString() {
    return isMax() ? "max" : Integer.toString(eventsPerSecond);
  }
}
