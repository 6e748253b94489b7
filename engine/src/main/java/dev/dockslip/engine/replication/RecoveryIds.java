package dev.dockslip.engine.replication;

import dev.dockslip.raft.Terms;
import java.time.Duration;
import java.time.Instant;

/**
 * Chooses the id of a forced recovery or a restore. New ranges of terms, invocation ids, epochs and
 * outboxes derive from it.
 *
 * <p>The id is the time in seconds. A counter would repeat when the same copy is restored twice.
 */
public final class RecoveryIds {
  private static final Instant EPOCH = Instant.parse("2020-01-01T00:00:00Z");

  private RecoveryIds() {}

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
