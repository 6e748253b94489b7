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

  /** 97 days. */
  private static final int CLOCK_STEP_SECONDS = 1 << 23;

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
  static long createFirstTerm(long lastTerm, Instant now) {
    long minId = Terms.getRecoveryId(lastTerm) + 1L;
    long seconds = Duration.between(EPOCH, now).toSeconds();
    long id = Math.max(seconds, minId + Math.floorMod(seconds - minId, CLOCK_STEP_SECONDS));
    if (id > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "the clock shows %s; a recovery needs a time before %s"
              .formatted(now, EPOCH.plusSeconds(Integer.MAX_VALUE)));
    }
    return Terms.getFirstTerm((int) id);
  }
}
