package dev.dockslip.engine.replication;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One partition's Raft group, as its state machine sees it. Called on the event loop. */
public interface Replica {
  /** A state machine with input or an open entry for the node's next commit round. */
  interface RoundParticipant {
    /**
     * Starts to run the input, and seals the entry by about {@code deadlineNanos}. Returns whether
     * the other partitions should wait for {@link #finishRound}.
     */
    boolean startRound(long deadlineNanos);
  }

  /**
   * Appends {@code command} to the log if this replica leads in {@code term}, and otherwise ignores
   * it. The commands of a term commit in order: what commits is always a prefix of them.
   */
  void propose(long term, byte[] command);

  /** Asks that the command which this task proposes next does not wait for others. */
  default void expediteProposal() {}

  /** Reports the arrival of an input, so that further ones can share its commit round. */
  default void recordInput() {}

  /** Returns the expected time until the node starts its next commit round. Thread-safe. */
  default long getRoundDelayNanos() {
    return 0;
  }

  /**
   * Starts {@code participant} in the node's next commit round. Returns false instead if it need
   * not wait for one.
   */
  default boolean joinRound(RoundParticipant participant) {
    return false;
  }

  /** Reports that {@code participant} has proposed the entry of its round, if it has one. */
  default void finishRound(RoundParticipant participant) {}

  /** Reports that delivered entries up to {@code index} are applied, so that more can follow. */
  void acknowledgeApplied(long index);

  /** Restarts delivery after {@code index}, which is the index of the current checkpoint. */
  void redeliverAfter(long index);

  /** Reports that {@code store} has a new checkpoint. Ignored if a snapshot replaced the store. */
  void onCheckpointWritten(PartitionStore store);

  /** Opens the committed and retained entries from {@code firstIndex} to {@code lastIndex}. */
  LogWindow openCommittedWindow(long firstIndex, long lastIndex);

  /** Reads a committed entry from the archive, if that has it. Fails if the store does. */
  default CompletableFuture<Optional<Entry>> readArchivedEntry(long index) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Like {@link #readArchivedEntry}, from an ancestor's log that had {@code recoveryId}. */
  default CompletableFuture<Optional<Entry>> readDiscardedEntry(
      int ancestorId, int recoveryId, long index) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Returns whether this replica leads in {@code term} and a majority has answered a heartbeat so
   * recently that no other leader holds a lease, given bounded clock drift. A successor may already
   * commit, so a lease permits no read.
   */
  boolean hasLease(long term);

  /**
   * Returns how many nanoseconds ago no leader after {@code term} had been elected yet, or -1
   * unless this replica holds the lease of that term.
   */
  default long findConfirmationAge(long term) {
    return hasLease(term) ? 0 : -1;
  }

  /** Returns the node id of the known leader, or 0. */
  int getLeaderId();

  /** Returns the voters of the latest membership in the log. */
  List<Integer> listVoters();

  /**
   * Returns the last committed index that every voter has durably, or 0 unless this replica leads.
   */
  long getIndexOnAllVoters();

  /** Returns the current term. */
  long getTerm();
}
