package dev.dockslip.benchmarks.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/** How events spread over keys. */
public enum Distribution {
  /** All keys are equally likely. */
  UNIFORM,
  /** One hub key gets 1/30 of the events, nine more share 1/30, and the rest follow Zipf(0.7). */
  SKEWED,
  /** One key gets every event. */
  HUB;

  private static final double ZIPF_EXPONENT = 0.7;

  /** Returns the relative weight of each key. */
  public double[] computeWeights(int keyCount, Variation variation) {
    return switch (this) {
      case HUB -> new double[] {1};
      case UNIFORM -> IntStream.range(0, keyCount).mapToDouble(_ -> 1).toArray();
      case SKEWED -> computeSkewedWeights(keyCount, variation);
    };
  }

  private static double[] computeSkewedWeights(int keyCount, Variation variation) {
    double hubShare = variation.hubShare;
    int hubCount = Workload.HUB_KEY_COUNT;
    double[] weights = new double[keyCount];
    for (int index = hubCount; index < keyCount; index++) {
      weights[index] = Math.pow(index - hubCount + 1, -ZIPF_EXPONENT);
    }
    double maxWeight =
        Arrays.stream(weights).sum() / (1 - 2 * hubShare) * variation.maxCallingShare;
    Arrays.setAll(weights, index -> Math.min(weights[index], maxWeight));
    double totalWeight = Arrays.stream(weights).sum() / (1 - 2 * hubShare);
    weights[0] = totalWeight * hubShare;
    Arrays.fill(weights, 1, hubCount, totalWeight * hubShare / (hubCount - 1));
    return weights;
  }
}
