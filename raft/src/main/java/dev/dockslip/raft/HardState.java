package dev.dockslip.raft;

/**
 * What a replica stores besides its log.
 *
 * @param votedFor the node that received this replica's vote in {@code term}, or 0
 * @param recovering whether the replica may have lost votes or entries that others rely on
 */
public record HardState(long term, int votedFor, boolean recovering) {
  /** The state of a replica whose storage holds nothing. */
  public static final HardState LOST = new HardState(0, 0, true);

  HardState withVote(long newTerm, int candidateId) {
    return new HardState(newTerm, candidateId, recovering);
  }

  public HardState withRecovering(boolean newValue) {
    return new HardState(term, votedFor, newValue);
  }
}
