package dev.dockslip.examples.freight;

import org.jspecify.annotations.Nullable;

/** Checks the fields of decoded events. An event that fails a check becomes a dead letter. */
final class Fields {
  /** Short enough for a key, since some ids address a hub. */
  private static final int MAX_ID_LENGTH = 128;

  private Fields() {}

  static void checkId(String name, @Nullable String value) {
    if (value == null || value.isBlank() || value.length() > MAX_ID_LENGTH) {
      throw new IllegalArgumentException(
          name + " is '" + value + "'; expected 1 to " + MAX_ID_LENGTH + " characters");
    }
  }

  static void checkRange(String name, double value, long min, long max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
