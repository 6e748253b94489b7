package dev.dockslip.client;

/** Validates settings and arguments. */
final class Ranges {
  private Ranges() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  static <T extends Comparable<T>> void checkRange(String name, T value, T min, T max) {
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw new IllegalArgumentException(
          name + " is " + value + "; it must be between " + min + " and " + max);
    }
  }
}
