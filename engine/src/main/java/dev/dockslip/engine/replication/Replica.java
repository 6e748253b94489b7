package dev.dockslip.engine.replication;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;
import java.util.function.Consumer;

/** One partition's Raft group, as its state machine sees it. Called on the event loop. */
public interface Replica {
  /**
   * Appends {@code command} to the log if this replica leads in {@code term}, and otherwise ignores
   * it. The commands of a term commit in order: what commits is always a prefix of them.
   */
  void propose(long term, byte[] command);

  /** Reports that delivered entries up to {@code index} are applied, so that more can follow. */
  void acknowledgeApplied(long index);

  /** Restarts delivery after {@code index}, which is the index of the current checkpoint. */
  void redeliverAfter(long index);

  /** Reports that {@code store} has a new checkpoint. Ignored if a snapshot replaced the store. */
  void onCheckpointWritten(PartitionStore store);

  /**
   * Passes committed entries from {@code firstIndex}, about {@code maxBytes} of them, to {@code
   * callback}. The list is empty if that entry is not committed or no longer retained.
   */
  void readCommitted(long firstIndex, int maxBytes, Consumer<List<Entry>> callback);

  /**
   * Returns whether this replica leads in {@code term} and a majority has answered a heartbeat so
   * recently that no other leader can have been elected, given bounded clock drift.
   */
  boolean hasLease(long term);

  /** Returns the node id of the known leader, or 0. */
  int getLeaderId();

  /** Returns the current term. */
  long getTerm();
}
