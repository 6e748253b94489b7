package dev.dockslip.benchmarks.load;

import java.util.ArrayList;
import java.util.List;

/** Decides from periodic samples whether a backlog of events grows. */
final class Backlog {
  /** Growth below this many seconds of input, or below the minimum count, is noise. */
  private static final double TOLERATED_GROWTH_SECONDS = 0.05;

  private static final int MIN_GROWTH_COUNT = 10;

  private final List<Long> samples = new ArrayList<>();

  void addSample(long eventCount) {
    samples.add(eventCount);
  }

  /** Compares the medians of the first and last quarter, so that one stall does not decide. */
  boolean isGrowing(double eventsPerSecond) {
    int quarterSize = Math.ceilDiv(samples.size(), 4);
    long growth =
        computeMedian(samples.subList(samples.size() - quarterSize, samples.size()))
            - computeMedian(samples.subList(0, quarterSize));
    return growth > Math.max(MIN_GROWTH_COUNT, eventsPerSecond * TOLERATED_GROWTH_SECONDS);
  }

  private static long computeMedian(List<Long> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
