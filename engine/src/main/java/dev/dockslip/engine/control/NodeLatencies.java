package dev.dockslip.engine.control;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares nodes by the commit latency of the partitions that they lead. That covers a saturated
 * CPU, a contended host and a slow disk alike, none of which shows in the rate of handler runs. See
 * journal/placement.md.
 */
final class NodeLatencies {
  /** Spans 24 s at the controller's shortest sample interval. */
  private static final int WINDOW_SAMPLE_COUNT = 12;

  private static final double MIN_LATENCY_RATIO = 1.5;
  private static final long MIN_DIFFERENCE_MICROS = 3_000;

  /** The latest consecutive samples of each node, oldest first. */
  private final Map<Integer, Deque<Long>> windows = new HashMap<>();

  /**
   * Adds the latencies of each node's partitions. Only their median counts, because one slow
   * partition would be as slow on another node.
   */
  void addSample(Map<Integer, List<Long>> latencyMicrosByNodeId) {
    windows.keySet().retainAll(latencyMicrosByNodeId.keySet());
    latencyMicrosByNodeId.forEach(
        (nodeId, latencyMicros) -> {
          Deque<Long> window = windows.computeIfAbsent(nodeId, _ -> new ArrayDeque<>());
          window.addLast(getQuantile(latencyMicros, 0.5));
          if (window.size() > WINDOW_SAMPLE_COUNT) {
            window.removeFirst();
          }
        });
  }

  /** Returns whether most samples of {@code nodeId} are far above the median of {@code otherId}. */
  boolean isSlower(int nodeId, int otherId) {
    long latencyMicros = getLatencyMicros(nodeId, 0.25);
    long otherMicros = getMedianMicros(otherId);
    return otherMicros > 0
        && latencyMicros > MIN_LATENCY_RATIO * (double) otherMicros
        && latencyMicros - otherMicros > MIN_DIFFERENCE_MICROS;
  }

  /** Returns 0 if the window of {@code nodeId} is incomplete, or mostly without input. */
  long getMedianMicros(int nodeId) {
    return getLatencyMicros(nodeId, 0.5);
  }

  /** Returns the latest samples of {@code nodeId}, at most {@code maxCount}. */
  List<Long> listRecentMicros(int nodeId, int maxCount) {
    Deque<Long> window = windows.get(nodeId);
    return window == null ? List.of() : window.reversed().stream().limit(maxCount).toList();
  }

  /** Discards the samples of a node whose load is about to change. */
  void clearSamples(int nodeId) {
    windows.remove(nodeId);
  }

  private long getLatencyMicros(int nodeId, double quantile) {
    Deque<Long> window = windows.get(nodeId);
    return window == null || window.size() < WINDOW_SAMPLE_COUNT
        ? 0
        : getQuantile(window, quantile);
  }

  private static long getQuantile(Collection<Long> values, double quantile) {
    return values.stream()
        .sorted()
        .skip((long) (quantile * (values.size() - 1)))
        .findFirst()
        .orElse(0L);
  }
}
