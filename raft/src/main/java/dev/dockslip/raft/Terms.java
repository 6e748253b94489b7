package dev.dockslip.raft;

/**
 * The two parts of a term. Elections increment the low 32 bits. The high bits are the <em>recovery
 * id</em>, which rises when an operator continues a group from logs that may lack committed
 * entries.
 */
public final class Terms {
  private static final int ELECTION_BITS = 32;

  /** 97 days, since a recovery id is a time in seconds. */
  private static final int RECOVERY_ID_STEP = 1 << 23;

  private Terms() {}

  /** Returns the id of the last recovery before {@code term}, or 0 if there was none. */
  public static int getRecoveryId(long term) {
    return (int) (term >>> ELECTION_BITS);
  }

  public static long getFirstTerm(int recoveryId) {
    return (long) recoveryId << ELECTION_BITS;
  }

  /**
   * Returns {@code candidateId}, advanced in whole steps until it exceeds the recovery id of {@code
   * lastTerm}. The next id instead would be the same for two restores of one copy, and its id range
   * would overlap the previous one.
   */
  public static long advanceRecoveryId(long candidateId, long lastTerm) {
    long minId = getRecoveryId(lastTerm) + 1L;
    return Math.max(candidateId, minId + Math.floorMod(candidateId - minId, RECOVERY_ID_STEP));
  }
}
