package dev.dockslip.engine.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link ClockBounds} from the wall clocks of a partition's replicas.
 *
 * <p>A peer reads its clock at some instant of a ping's round trip, which confines that clock's
 * offset from the local monotonic clock to an interval. Successive intervals are intersected, so
 * the tightest ones prevail. One that contradicts its predecessors means a jump, and replaces them.
 */
final class ClockEstimator {
  /** A peer's interval expires when no pong has confirmed it for this long. */
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;

  /**
   * How long an expired interval still counts for the upper bound, unless a clock jumps. Otherwise,
   * while a peer stalls, a clock that is ahead would add its whole error to every timer that is
   * set.
   */
  private static final long MAX_UPPER_BOUND_AGE_NANOS = 10_000_000_000L;

  /** An interval widens by one part in this many of its age: NTP slews by at most 500 ppm. */
  private static final long DRIFT_DIVISOR = 1_000;

  private record Interval(long minOffset, long maxOffset, long sampleTime) {
    Interval widenTo(long now) {
      long drift = (now - sampleTime) / DRIFT_DIVISOR;
      return new Interval(minOffset - drift, maxOffset + drift, now);
    }

    boolean isExpiredAt(long now) {
      return now - sampleTime > MAX_SAMPLE_AGE_NANOS;
    }
  }

  private final Map<Integer, Interval> intervalsByNodeId = new HashMap<>();

  /** Records that a node's clock showed {@code wallClockNanos} between two monotonic times. */
  void addSample(int nodeId, long startTime, long wallClockNanos, long endTime) {
    long minOffset = wallClockNanos - endTime;
    long maxOffset = wallClockNanos - startTime;
    Interval previous = findInterval(nodeId, endTime, MAX_UPPER_BOUND_AGE_NANOS);
    if (previous != null
        && previous.minOffset() <= maxOffset
        && minOffset <= previous.maxOffset()) {
      minOffset = Math.max(minOffset, previous.minOffset());
      maxOffset = Math.min(maxOffset, previous.maxOffset());
    } else {
      // This clock may just have become wrong, and an expired interval may be from a wrong one too.
      intervalsByNodeId.values().removeIf(interval -> interval.isExpiredAt(endTime));
    }
    intervalsByNodeId.put(nodeId, new Interval(minOffset, maxOffset, endTime));
  }

  /**
   * Returns the bounds for a group of {@code replicaIds}, or null without a majority of samples.
   */
  @Nullable ClockBounds estimateBounds(List<Integer> replicaIds, long now) {
    long[] minOffsets =
        findIntervals(replicaIds, now, MAX_SAMPLE_AGE_NANOS)
            .mapToLong(Interval::minOffset)
            .sorted()
            .toArray();
    long[] maxOffsets =
        findIntervals(replicaIds, now, MAX_UPPER_BOUND_AGE_NANOS)
            .mapToLong(Interval::maxOffset)
            .sorted()
            .toArray();
    int majority = replicaIds.size() / 2 + 1;
    if (minOffsets.length < majority) {
      return null;
    }
    return new ClockBounds(minOffsets[minOffsets.length - majority], maxOffsets[majority - 1]);
  }

  private Stream<Interval> findIntervals(List<Integer> nodeIds, long now, long maxAgeNanos) {
    return nodeIds.stream()
        .flatMap(nodeId -> Stream.ofNullable(findInterval(nodeId, now, maxAgeNanos)));
  }

  private @Nullable Interval findInterval(int nodeId, long now, long maxAgeNanos) {
    Interval interval = intervalsByNodeId.get(nodeId);
    return interval == null || now - interval.sampleTime() > maxAgeNanos
        ? null
        : interval.widenTo(now);
  }
}
