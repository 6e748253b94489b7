package dev.dockslip.raft;

import java.util.List;

/**
 * What a replica stores besides its log.
 *
 * @param votedFor the node that received this replica's vote in {@code term}, or 0
 * @param recovering whether the replica may have lost votes or entries that others rely on
 * @param restored whether an operator has started a recovery whose first election this replica has
 *     not seen
 * @param lostIds the nodes that the first election of a recovery excludes
 */
public record HardState(
    long term, int votedFor, boolean recovering, boolean restored, List<Integer> lostIds) {
  /** The state of a replica whose storage holds nothing. */
  public static final HardState LOST = new HardState(0, 0, true);

  public HardState {
    lostIds = List.copyOf(lostIds);
  }

  public HardState(long term, int votedFor, boolean recovering) {
    this(term, votedFor, recovering, /* restored= */ false, List.of());
  }

  HardState withVote(long newTerm, int candidateId) {
    return new HardState(newTerm, candidateId, recovering, restored, lostIds);
  }

  public HardState withRestored(boolean newValue) {
    return new HardState(term, votedFor, recovering, newValue, lostIds);
  }

  public HardState withLostIds(List<Integer> newIds) {
    return new HardState(term, votedFor, recovering, restored, newIds);
  }

  public HardState withRecovering(boolean newValue) {
    return new HardState(term, votedFor, newValue, restored, lostIds);
  }
}
