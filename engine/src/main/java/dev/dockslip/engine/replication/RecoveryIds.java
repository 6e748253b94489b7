package dev.dockslip.engine.replication;

import dev.dockslip.raft.Terms;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the id of a forced recovery or a restore. New ranges of terms, invocation ids, epochs and
 * outboxes derive from it.
 *
 * <p>The id is the time in seconds. A counter would repeat when the same copy is restored twice.
 */
public final class RecoveryIds {
  private static final Instant EPOCH = Instant.parse("2020-01-01T00:00:00Z");

  /** Bounds how far {@link #selectExclusiveId} moves an id. Two recoveries take longer. */
  private static final int MAX_SLOT_COUNT = 8;

  private RecoveryIds() {}

  /**
   * Returns an id near {@code id}, and above {@code lastId}, that no recovery of other nodes can
   * select. Each of the first members owns every n-th id. Without one of those, it is {@code id}.
   *
   * @param memberIds those of the cluster, in order
   */
  public static int selectExclusiveId(
      int id, int lastId, List<Integer> memberIds, Set<Integer> polledIds) {
    int slotCount = Math.min(MAX_SLOT_COUNT, memberIds.size());
    // An id in the future would make the next recovery take this machine's clock for slow.
    return IntStream.concat(
            IntStream.range(0, slotCount).map(distance -> id - distance),
            IntStream.range(1, slotCount).map(distance -> id + distance))
        .filter(other -> other > lastId && polledIds.contains(memberIds.get(other % slotCount)))
        .findFirst()
        .orElse(id);
  }

  /** Returns when {@code recoveryId} was chosen, or a later time if the clock was behind. */
  public static Instant getRecoveryTime(int recoveryId) {
    return EPOCH.plusSeconds(recoveryId);
  }

  /**
   * Returns the first term of a recovery at {@code now}, of a group that is in {@code lastTerm}. A
   * clock that has not passed the previous id is advanced in whole steps, so that two restores of
   * one copy still get different ids.
   *
   * @throws IllegalArgumentException if {@code now} is too late for an id
   */
  public static long createFirstTerm(long lastTerm, Instant now) {
    long id = Terms.advanceRecoveryId(Duration.between(EPOCH, now).toSeconds(), lastTerm);
    if (id > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "the clock shows %s; a recovery needs a time before %s"
              .formatted(now, EPOCH.plusSeconds(Integer.MAX_VALUE)));
    }
    return Terms.getFirstTerm((int) id);
  }
}
