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
 *
 * <p>The interval of a peer that is down stays evidence until any clock jumps. It so still outvotes
 * a wrong clock, whose whole error would otherwise be stored in timers and deadlines.
 *
 * <p>Meanwhile, the clocks of nodes outside the group are witnesses, and vote with the replicas.
 */
final class ClockEstimator {
  /** A peer's interval expires when no pong has confirmed it for this long. */
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;

  /** An interval widens by one part in this many of its age: NTP slews by at most 500 ppm. */
  private static final long DRIFT_DIVISOR = 1_000;

  /** The lateness that a timer may have on a healthy cluster. */
  private static final long MIN_REPORTED_UNCERTAINTY_NANOS = 5_000_000_000L;

  private record Interval(long minOffset, long maxOffset, long sampleTime) {
    Interval widenByDrift(long ageNanos) {
      long drift = ageNanos / DRIFT_DIVISOR;
      return new Interval(minOffset - drift, maxOffset + drift, sampleTime);
    }

    Interval widenTo(long now) {
      return widenByDrift(now - sampleTime);
    }

    boolean isExpiredAt(long now) {
      return now - sampleTime > MAX_SAMPLE_AGE_NANOS;
    }
  }

  private final Map<Integer, Interval> intervalsByNodeId = new HashMap<>();

  /** When a sample last had no predecessor, or contradicted it. */
  private long lastJumpTime;

  /** Records that a node's clock showed {@code wallClockNanos} between two monotonic times. */
  void addSample(int nodeId, long startTime, long wallClockNanos, long endTime) {
    long minOffset = wallClockNanos - endTime;
    long maxOffset = wallClockNanos - startTime;
    Interval stored = intervalsByNodeId.get(nodeId);
    Interval previous = stored == null ? null : stored.widenTo(endTime);
    if (previous != null
        && previous.minOffset() <= maxOffset
        && minOffset <= previous.maxOffset()) {
      minOffset = Math.max(minOffset, previous.minOffset());
      maxOffset = Math.min(maxOffset, previous.maxOffset());
    } else {
      // This clock may just have become wrong, and an older interval may be from a wrong one too.
      lastJumpTime = endTime;
    }
    intervalsByNodeId.put(nodeId, new Interval(minOffset, maxOffset, endTime));
  }

  /**
   * Returns the bounds for a group of {@code replicaIds}, or null without a majority of recent
   * samples.
   */
  @Nullable ClockBounds estimateBounds(List<Integer> replicaIds, long now) {
    ClockBounds bounds = estimateFromReplicas(replicaIds, now);
    if (bounds == null || hasRecentSamples(replicaIds, now)) {
      return bounds;
    }
    List<Interval> intervals =
        intervalsByNodeId.values().stream()
            .filter(interval -> !interval.isExpiredAt(now))
            .map(interval -> interval.widenTo(now))
            .toList();
    // A minority of the replicas can be a majority of the reachable nodes.
    int maxWrongClockCount = (replicaIds.size() - 1) / 2;
    int quorumSize = Math.max(intervals.size() / 2, maxWrongClockCount) + 1;
    ClockBounds narrowed = intersectBounds(bounds, selectBounds(intervals, quorumSize));
    // Witnesses only choose among the times that the replicas allow.
    return narrowed.earliestOffsetNanos() <= narrowed.latestOffsetNanos() ? narrowed : bounds;
  }

  boolean hasRecentSamples(List<Integer> nodeIds, long now) {
    return nodeIds.stream()
        .map(intervalsByNodeId::get)
        .allMatch(interval -> interval != null && !interval.isExpiredAt(now));
  }

  /**
   * Describes the clocks of {@code replicaIds} if they leave the time uncertain, or returns null.
   */
  @Nullable String describeDisagreement(List<Integer> replicaIds, long now) {
    ClockBounds bounds = estimateBounds(replicaIds, now);
    long uncertaintyNanos =
        bounds == null ? 0 : bounds.latestOffsetNanos() - bounds.earliestOffsetNanos();
    return uncertaintyNanos < MIN_REPORTED_UNCERTAINTY_NANOS
        ? null
        : "the clocks of nodes %s leave the time uncertain by %d s, so new timers are late and calls expire early; repair the wrong clock, or start another node"
            .formatted(
                replicaIds.stream()
                    .filter(id -> hasRecentSamples(List.of(id), now))
                    .sorted()
                    .toList(),
                Math.round(uncertaintyNanos / 1e9));
  }

  private @Nullable ClockBounds estimateFromReplicas(List<Integer> replicaIds, long now) {
    int majority = replicaIds.size() / 2 + 1;
    List<Interval> intervals =
        replicaIds.stream()
            .flatMap(nodeId -> Stream.ofNullable(intervalsByNodeId.get(nodeId)))
            .filter(
                interval -> !interval.isExpiredAt(now) || interval.sampleTime() - lastJumpTime >= 0)
            .toList();
    List<Interval> recentIntervals =
        intervals.stream()
            .filter(interval -> !interval.isExpiredAt(now))
            .map(interval -> interval.widenTo(now))
            .toList();
    if (recentIntervals.size() < majority) {
      return null;
    }
    ClockBounds bounds = selectBounds(recentIntervals, majority);
    if (recentIntervals.size() == intervals.size()) {
      return bounds;
    }
    // No clock has jumped since the oldest sample, so these intervals contain the offsets of that
    // time.
    long maxAgeNanos =
        intervals.stream().mapToLong(interval -> now - interval.sampleTime()).max().orElseThrow();
    ClockBounds pastBounds =
        selectBounds(
            intervals.stream().map(interval -> interval.widenByDrift(maxAgeNanos)).toList(),
            majority);
    return intersectBounds(bounds, pastBounds);
  }

  private static ClockBounds intersectBounds(ClockBounds first, ClockBounds second) {
    return new ClockBounds(
        Math.max(first.earliestOffsetNanos(), second.earliestOffsetNanos()),
        Math.min(first.latestOffsetNanos(), second.latestOffsetNanos()));
  }

  private static ClockBounds selectBounds(List<Interval> intervals, int majority) {
    long[] minOffsets = intervals.stream().mapToLong(Interval::minOffset).sorted().toArray();
    long[] maxOffsets = intervals.stream().mapToLong(Interval::maxOffset).sorted().toArray();
    return new ClockBounds(minOffsets[minOffsets.length - majority], maxOffsets[majority - 1]);
  }
}
