package dev.dockslip.protocol;

import java.time.Duration;

/** The range of a node's configured durations, in which no sum of nanoseconds overflows. */
public final class Durations {
  public static final Duration MAX_DURATION = Duration.ofDays(365);

  private Durations() {}

  /** Throws {@link IllegalArgumentException} unless {@code value} is in that range. */
  public static void checkRange(String name, Duration value, long minMillis) {
    if (value.compareTo(Duration.ofMillis(minMillis)) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "%s is %s; expected from %s ms to %s days"
              .formatted(name, value, minMillis, MAX_DURATION.toDays()));
    }
  }
}
