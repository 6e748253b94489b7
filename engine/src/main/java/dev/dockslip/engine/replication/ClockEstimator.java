package dev.dockslip.engine.replication;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link ClockBounds} from the wall clocks of a partition's replicas.
 *
 * <p>A peer reads its clock at some instant of a ping's round trip, which confines that clock's
 * offset from the local monotonic clock to an interval. Successive intervals are intersected, so
 * the tightest ones prevail. One that contradicts its predecessors means a jump, and replaces them.
 */
final class ClockEstimator {
  /** A peer's interval is discarded when no pong has confirmed it for this long. */
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;

  /** An interval widens by one part in this many of its age: NTP slews by at most 500 ppm. */
  private static final long DRIFT_DIVISOR = 1_000;

  private record Interval(long minOffset, long maxOffset, long sampleTime) {
    Interval widenTo(long now) {
      long drift = (now - sampleTime) / DRIFT_DIVISOR;
      return new Interval(minOffset - drift, maxOffset + drift, now);
    }
  }

  private final Map<Integer, Interval> intervalsByNodeId = new HashMap<>();

  /** Records that a node's clock showed {@code wallClockNanos} between two monotonic times. */
  void addSample(int nodeId, long startTime, long wallClockNanos, long endTime) {
    long minOffset = wallClockNanos - endTime;
    long maxOffset = wallClockNanos - startTime;
    Interval previous = findInterval(nodeId, endTime);
    if (previous != null
        && previous.minOffset() <= maxOffset
        && minOffset <= previous.maxOffset()) {
      minOffset = Math.max(minOffset, previous.minOffset());
      maxOffset = Math.min(maxOffset, previous.maxOffset());
    }
    intervalsByNodeId.put(nodeId, new Interval(minOffset, maxOffset, endTime));
  }

  /**
   * Returns the bounds for a group of {@code replicaIds}, or null without a majority of samples.
   */
  @Nullable ClockBounds estimateBounds(List<Integer> replicaIds, long now) {
    long[] minOffsets = new long[replicaIds.size()];
    long[] maxOffsets = new long[replicaIds.size()];
    int sampleCount = 0;
    for (int replicaId : replicaIds) {
      Interval interval = findInterval(replicaId, now);
      if (interval != null) {
        minOffsets[sampleCount] = interval.minOffset();
        maxOffsets[sampleCount] = interval.maxOffset();
        sampleCount++;
      }
    }
    int majority = replicaIds.size() / 2 + 1;
    if (sampleCount < majority) {
      return null;
    }
    Arrays.sort(minOffsets, 0, sampleCount);
    Arrays.sort(maxOffsets, 0, sampleCount);
    return new ClockBounds(minOffsets[sampleCount - majority], maxOffsets[majority - 1]);
  }

  private @Nullable Interval findInterval(int nodeId, long now) {
    Interval interval = intervalsByNodeId.get(nodeId);
    return interval == null || now - interval.sampleTime() > MAX_SAMPLE_AGE_NANOS
        ? null
        : interval.widenTo(now);
  }
}
