package dev.dockslip.engine.replication;

import dev.dockslip.raft.AwaitedFollower;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the one partition of a node whose clients are slowed, so that an overdue handover or move
 * can proceed. A follower that is only as fast as its saturated leader never catches up otherwise.
 * See journal/handover.md.
 */
final class HandoverPacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandoverPacer.class);

  /** A saturated leader waits this long for a follower before it slows its clients. */
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_PACING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Keeps the paced time below a tenth, if the follower never catches up. */
  private static final long MIN_FOLLOWER_BACKOFF_NANOS = 12 * MAX_PACING_NANOS;

  /** Follows an overdue wait, because the follower may give the partition up again. */
  private static final long MIN_PARTITION_BACKOFF_NANOS = MAX_PACING_NANOS;

  private static final long MAX_BACKOFF_NANOS = 8 * MIN_FOLLOWER_BACKOFF_NANOS;

  enum State {
    NORMAL,
    /** The follower takes over as soon as it has no backlog. */
    OVERDUE,
    /** The clients are slowed as well. */
    PACED
  }

  /** A delay that doubles with each use, unless it has been unused for its maximum. */
  private record Backoff(long delayNanos, long endNanos) {
    static Backoff createNext(@Nullable Backoff previous, long minNanos, long nowNanos) {
      long delayNanos =
          previous == null || nowNanos - previous.endNanos > MAX_BACKOFF_NANOS
              ? minNanos
              : Math.min(2 * previous.delayNanos, MAX_BACKOFF_NANOS);
      return new Backoff(delayNanos, nowNanos + delayNanos);
    }

    static boolean hasEnded(@Nullable Backoff backoff, long nowNanos) {
      return backoff == null || nowNanos - backoff.endNanos >= 0;
    }
  }

  private record Pacing(int partition, long startNanos) {}

  private final Map<Integer, Long> waitStartNanosByPartition = new HashMap<>();
  private final Map<Integer, Backoff> backoffsByPartition = new HashMap<>();
  private final Map<Integer, Backoff> backoffsByFollower = new HashMap<>();
  private @Nullable Pacing pacing;

  /**
   * Returns the state of {@code partition} until its next tick.
   *
   * @param follower what its leader waits for, or null
   * @param isWorthPacing false postpones an overdue handover, without restarting its wait
   */
  State updatePartition(
      int partition,
      @Nullable AwaitedFollower follower,
      boolean isSaturated,
      boolean isWorthPacing,
      long nowNanos) {
    boolean isPaced = pacing != null && pacing.partition() == partition;
    if (follower == null || !(isSaturated || isPaced)) {
      Long startNanos = waitStartNanosByPartition.remove(partition);
      if (follower == null && startNanos != null && isOverdue(partition, startNanos, nowNanos)) {
        extendBackoff(backoffsByPartition, partition, MIN_PARTITION_BACKOFF_NANOS, nowNanos);
      }
      pacing = isPaced ? null : pacing;
      return State.NORMAL;
    }
    long startNanos = waitStartNanosByPartition.computeIfAbsent(partition, _ -> nowNanos);
    if (!isOverdue(partition, startNanos, nowNanos) || !(isWorthPacing || isPaced)) {
      return State.NORMAL;
    }
    if (pacing == null
        && follower.isLagging()
        && Backoff.hasEnded(backoffsByFollower.get(follower.nodeId()), nowNanos)) {
      LOGGER.info(
          "Partition {} is saturated, and slows its clients for up to {} s so that node {} catches up",
          partition,
          TimeUnit.NANOSECONDS.toSeconds(MAX_PACING_NANOS),
          follower.nodeId());
      pacing = new Pacing(partition, nowNanos);
    }
    if (pacing == null || pacing.partition() != partition) {
      return State.OVERDUE;
    }
    if (nowNanos - pacing.startNanos() < MAX_PACING_NANOS) {
      return State.PACED;
    }
    pacing = null;
    Backoff backoff =
        extendBackoff(backoffsByFollower, follower.nodeId(), MIN_FOLLOWER_BACKOFF_NANOS, nowNanos);
    LOGGER.warn(
        "Node {} has not caught up with partition {}, and no clients are slowed for it in the next {} s",
        follower.nodeId(),
        partition,
        TimeUnit.NANOSECONDS.toSeconds(backoff.delayNanos()));
    return State.OVERDUE;
  }

  void removePartition(int partition, long nowNanos) {
    updatePartition(
        partition, null, /* isSaturated= */ false, /* isWorthPacing= */ false, nowNanos);
    backoffsByPartition.remove(partition);
  }

  private boolean isOverdue(int partition, long waitStartNanos, long nowNanos) {
    return nowNanos - waitStartNanos >= OVERDUE_NANOS
        && Backoff.hasEnded(backoffsByPartition.get(partition), nowNanos);
  }

  private static Backoff extendBackoff(
      Map<Integer, Backoff> backoffs, int id, long minNanos, long nowNanos) {
    Backoff backoff = Backoff.createNext(backoffs.get(id), minNanos, nowNanos);
    backoffs.put(id, backoff);
    return backoff;
  }
}
