package dev.dockslip.verification.chaos.run;

import java.nio.file.Path;

/**
 * The size and seed of a run.
 *
 * @param directory receives the nodes' data and logs, and the services' logs
 * @param isShort whether the run is small enough for two cores, and so requires no speed
 * @param usesAllInterfaces whether HTTP and Kafka clients join the Java clients in every scenario
 * @param usesOperatorCommands whether operators pause and repair keys in every scenario
 */
public record RunSettings(
    Path directory,
    long seed,
    int eventsPerSecond,
    boolean isShort,
    boolean usesAllInterfaces,
    boolean usesOperatorCommands) {
  public static final int FULL_RATE = 50_000;
  public static final int SHORT_RATE = 1000;

  public RunSettings {
    if (eventsPerSecond < 1) {
      throw new IllegalArgumentException(
          "the rate is " + eventsPerSecond + "; it must be positive");
    }
  }

  /** Returns the value for this run's size. */
  public <T> T chooseBySize(T fullValue, T shortValue) {
    return isShort ? shortValue : fullValue;
  }
}
