package dev.dockslip.examples.freight.mock;

import dev.dockslip.api.Codec;
import dev.dockslip.examples.freight.SnakeCaseJson;

/**
 * How a mock service answers. In JSON, an absent field is 0 or false. At most one of the three
 * random faults hits an attempt.
 *
 * @param latencyMs the delay of each response
 * @param maxRatePerSecond the attempts per second beyond which it answers 429 with {@code
 *     Retry-After}; 0 for no limit
 * @param conflictProbability the share of attempts that get 409 and are not executed
 * @param errorProbability the share that get a 5xx: half 503 before execution, half 500 after it
 * @param dropProbability the share that are executed, after which the connection is closed
 * @param down whether it closes every connection without executing
 * @param holdResponses whether it executes but answers only once its behavior is replaced
 */
@SnakeCaseJson
public record Behavior(
    int latencyMs,
    int maxRatePerSecond,
    double conflictProbability,
    double errorProbability,
    double dropProbability,
    boolean down,
    boolean holdResponses) {
  public static final Behavior HEALTHY = new Behavior(0, 0, 0, 0, 0, false, false);
  public static final Behavior DOWN = new Behavior(0, 0, 0, 0, 0, true, false);
  public static final Behavior HOLD_RESPONSES = new Behavior(0, 0, 0, 0, 0, false, true);

  static final Codec<Behavior> CODEC = Codec.strictJson(Behavior.class);

  public Behavior {
    if (latencyMs < 0 || maxRatePerSecond < 0) {
      throw new IllegalArgumentException(
          "latency_ms %d and max_rate_per_second %d must not be negative"
              .formatted(latencyMs, maxRatePerSecond));
    }
    if (!(conflictProbability >= 0
        && errorProbability >= 0
        && dropProbability >= 0
        && conflictProbability + errorProbability + dropProbability <= 1)) {
      throw new IllegalArgumentException(
          "conflict_probability %s, error_probability %s and drop_probability %s must not be negative or sum to more than 1"
              .formatted(conflictProbability, errorProbability, dropProbability));
    }
  }

  public Behavior withLatencyMs(int latencyMs) {
    return new Behavior(
        latencyMs,
        maxRatePerSecond,
        conflictProbability,
        errorProbability,
        dropProbability,
        down,
        holdResponses);
  }

  public Behavior withMaxRatePerSecond(int maxRatePerSecond) {
    return new Behavior(
        latencyMs,
        maxRatePerSecond,
        conflictProbability,
        errorProbability,
        dropProbability,
        down,
        holdResponses);
  }

  public Behavior withFaults(
      double conflictProbability, double errorProbability, double dropProbability) {
    return new Behavior(
        latencyMs,
        maxRatePerSecond,
        conflictProbability,
        errorProbability,
        dropProbability,
        down,
        holdResponses);
  }
}
