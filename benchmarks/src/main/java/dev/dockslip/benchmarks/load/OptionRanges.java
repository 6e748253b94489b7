package dev.dockslip.benchmarks.load;

/** Validates the values of command-line options. */
public final class OptionRanges {
  private OptionRanges() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
