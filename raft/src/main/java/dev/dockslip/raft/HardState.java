package dev.dockslip.raft;

import java.util.List;

/**
 * What a replica stores besides its log.
 *
 * @param votedFor the node that received this replica's vote in {@code term}, or 0
 * @param recovering whether the replica may have lost votes or entries that others rely on
 * @param restoreId the recovery id that an operator's command chose, until this replica sees the
 *     first election of that recovery; otherwise 0
 * @param lostIds the nodes that the first election of a recovery excludes
 */
public record HardState(
    long term, int votedFor, boolean recovering, int restoreId, List<Integer> lostIds) {
  /** The state of a replica whose storage holds nothing. */
  public static final HardState LOST = new HardState(0, 0, true);

  public HardState {
    lostIds = List.copyOf(lostIds);
  }

  public HardState(long term, int votedFor, boolean recovering) {
    this(term, votedFor, recovering, /* restoreId= */ 0, List.of());
  }

  HardState withVote(long newTerm, int candidateId) {
    return new HardState(newTerm, candidateId, recovering, restoreId, lostIds);
  }

  public HardState withRestoreId(int newId) {
    return new HardState(term, votedFor, recovering, newId, lostIds);
  }

  public HardState withLostIds(List<Integer> newIds) {
    return new HardState(term, votedFor, recovering, restoreId, newIds);
  }

  public HardState withRecovering(boolean newValue) {
    return new HardState(term, votedFor, newValue, restoreId, lostIds);
  }
}
