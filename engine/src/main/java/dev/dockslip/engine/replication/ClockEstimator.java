package dev.dockslip.engine.replication;

import java.util.ArrayDeque;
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
 * <p>While a peer is down, the bounds from the time of its last sample stay evidence. They so still
 * outvote a wrong clock, whose whole error would otherwise be stored in timers and deadlines. A
 * jump ends that evidence if it may be a suspension of this machine, which stops its monotonic
 * clock. It is none if the monotonic clock beside the wall clock that jumped has kept its offset.
 */
final class ClockEstimator {
  /** A peer's interval expires when no pong has confirmed it for this long. */
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;

  /** An interval widens by one part in this many of its age: NTP slews by at most 500 ppm. */
  private static final long DRIFT_DIVISOR = 1_000;

  private static final int MAX_INTERVALS_PER_CLOCK = 64;

  private record Interval(long minOffset, long maxOffset, long sampleTime) {
    static Interval fromSample(long startTime, long clockNanos, long endTime) {
      return new Interval(clockNanos - endTime, clockNanos - startTime, endTime);
    }

    Interval widenByDrift(long ageNanos) {
      long drift = ageNanos / DRIFT_DIVISOR;
      return new Interval(minOffset - drift, maxOffset + drift, sampleTime);
    }

    Interval widenTo(long now) {
      return widenByDrift(now - sampleTime);
    }

    /** Returns null if {@code stored} is null or contradicts this later interval. */
    @Nullable Interval intersectWith(@Nullable Interval stored) {
      Interval previous = stored == null ? null : stored.widenTo(sampleTime);
      return previous != null && previous.minOffset <= maxOffset && minOffset <= previous.maxOffset
          ? new Interval(
              Math.max(minOffset, previous.minOffset),
              Math.min(maxOffset, previous.maxOffset),
              sampleTime)
          : null;
    }

    boolean isExpiredAt(long now) {
      return now - sampleTime > MAX_SAMPLE_AGE_NANOS;
    }
  }

  /** The interval of a wall clock until its jump was seen, at {@code endTime}. */
  private record FormerInterval(Interval interval, long endTime) {}

  private static final class NodeClock {
    /** Oldest first. */
    final ArrayDeque<FormerInterval> formerIntervals = new ArrayDeque<>();

    Interval wallInterval;
    @Nullable Interval monotonicInterval;

    NodeClock(Interval wallInterval, @Nullable Interval monotonicInterval) {
      this.wallInterval = wallInterval;
      this.monotonicInterval = monotonicInterval;
    }

    /** Returns the interval that was current at {@code time}, as narrowed since. */
    Interval findIntervalAt(long time) {
      return formerIntervals.stream()
          .filter(former -> former.endTime() - time > 0)
          .map(FormerInterval::interval)
          .findFirst()
          .orElse(wallInterval);
    }
  }

  private final Map<Integer, NodeClock> clocksByNodeId = new HashMap<>();

  /** The bounds from before this time cannot be derived, or do not hold any longer. */
  private long evidenceStartTime;

  /** Records that a node's clock showed {@code wallClockNanos} between two monotonic times. */
  void addSample(int nodeId, long startTime, long wallClockNanos, long endTime) {
    addIntervals(nodeId, Interval.fromSample(startTime, wallClockNanos, endTime), null);
  }

  /** Also records that the node's own monotonic clock showed {@code monotonicNanos}. */
  void addSample(
      int nodeId, long startTime, long wallClockNanos, long monotonicNanos, long endTime) {
    addIntervals(
        nodeId,
        Interval.fromSample(startTime, wallClockNanos, endTime),
        Interval.fromSample(startTime, monotonicNanos, endTime));
  }

  /**
   * Returns the bounds for a group of {@code replicaIds}, or null without a majority of recent
   * samples.
   */
  @Nullable ClockBounds estimateBounds(List<Integer> replicaIds, long now) {
    int majority = replicaIds.size() / 2 + 1;
    List<NodeClock> clocks =
        replicaIds.stream()
            .flatMap(nodeId -> Stream.ofNullable(clocksByNodeId.get(nodeId)))
            .filter(
                clock ->
                    !clock.wallInterval.isExpiredAt(now)
                        || clock.wallInterval.sampleTime() - evidenceStartTime >= 0)
            .toList();
    List<Interval> intervals = clocks.stream().map(clock -> clock.wallInterval).toList();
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
    // Once widened, these intervals contain the offsets at the time of the oldest sample.
    long pastTime = now - getMaxAgeNanos(intervals, now);
    List<Interval> pastIntervals =
        clocks.stream().map(clock -> clock.findIntervalAt(pastTime)).toList();
    long maxAgeNanos = getMaxAgeNanos(pastIntervals, now);
    ClockBounds pastBounds =
        selectBounds(
            pastIntervals.stream().map(interval -> interval.widenByDrift(maxAgeNanos)).toList(),
            majority);
    long earliestOffset = Math.max(bounds.earliestOffsetNanos(), pastBounds.earliestOffsetNanos());
    long latestOffset = Math.min(bounds.latestOffsetNanos(), pastBounds.latestOffsetNanos());
    // Disjoint bounds mean that a majority of the clocks has been set since.
    return earliestOffset <= latestOffset ? new ClockBounds(earliestOffset, latestOffset) : bounds;
  }

  private void addIntervals(int nodeId, Interval wallSample, @Nullable Interval monotonicSample) {
    long now = wallSample.sampleTime();
    NodeClock clock = clocksByNodeId.get(nodeId);
    if (clock == null) {
      clocksByNodeId.put(nodeId, new NodeClock(wallSample, monotonicSample));
      evidenceStartTime = now;
      return;
    }
    Interval wallInterval = wallSample.intersectWith(clock.wallInterval);
    Interval monotonicInterval =
        monotonicSample == null ? null : monotonicSample.intersectWith(clock.monotonicInterval);
    if (wallInterval == null && monotonicInterval == null) {
      evidenceStartTime = now;
    } else if (wallInterval == null) {
      clock.formerIntervals.add(new FormerInterval(clock.wallInterval, now));
      if (clock.formerIntervals.size() == MAX_INTERVALS_PER_CLOCK) {
        evidenceStartTime +=
            Math.max(0, clock.formerIntervals.remove().endTime() - evidenceStartTime);
      }
    }
    clock.wallInterval = wallInterval == null ? wallSample : wallInterval;
    clock.monotonicInterval = monotonicInterval == null ? monotonicSample : monotonicInterval;
  }

  private static long getMaxAgeNanos(List<Interval> intervals, long now) {
    return intervals.stream()
        .mapToLong(interval -> now - interval.sampleTime())
        .max()
        .orElseThrow();
  }

  private static ClockBounds selectBounds(List<Interval> intervals, int majority) {
    long[] minOffsets = intervals.stream().mapToLong(Interval::minOffset).sorted().toArray();
    long[] maxOffsets = intervals.stream().mapToLong(Interval::maxOffset).sorted().toArray();
    return new ClockBounds(minOffsets[minOffsets.length - majority], maxOffsets[majority - 1]);
  }
}
