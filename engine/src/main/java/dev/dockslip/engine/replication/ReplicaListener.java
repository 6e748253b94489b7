package dev.dockslip.engine.replication;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's state machine. Called on the event loop, and never inside a call of Replica. */
public interface ReplicaListener {
  /**
   * Replaces the state with {@code store}: once at the start, and after each installed snapshot. It
   * is never called between {@link #onElected} and {@link #onSteppedDown}. Delivery continues after
   * the store's checkpoint. The listener closes the store.
   */
  void onStoreOpened(PartitionStore store);

  /** Delivers the next committed entries of all types, in index order. */
  void onCommitted(List<Entry> entries);

  /** This replica was elected. Its {@code NO_OP} entry of {@code term} is delivered afterwards. */
  void onElected(long term);

  /**
   * Finishes the work that a successor would repeat. Called repeatedly before a planned transfer or
   * shutdown, which waits until it returns true.
   *
   * @param isShutdown whether the node is stopping, so that no {@link #cancelHandover} follows
   */
  default boolean prepareHandover(boolean isShutdown) {
    return true;
  }

  /** Resumes the work that {@link #prepareHandover} has suspended, if any. */
  default void cancelHandover() {}

  /** Returns whether input has recently waited for the leader's state machine. */
  default boolean isSaturated() {
    return false;
  }

  /** Returns how long the latest checkpoints have taken, or 0 if none is recent. */
  default long getRecentCheckpointNanos() {
    return 0;
  }

  /** Sets whether the leader slows its clients, so that a follower catches up. */
  default void setInputPaced(boolean isPaced) {}

  /** This replica no longer leads. Called before any entry of a later term is delivered. */
  void onSteppedDown();

  /**
   * Runs {@code task} on the event loop, after the last proposal that precedes {@link
   * #onSteppedDown}. A planned transfer waits for that.
   */
  default void runAfterProposals(Runnable task) {
    task.run();
  }

  /** The log asks for a checkpoint at {@code index} or later, so that it can be truncated. */
  void onCheckpointNeeded(long index);

  /**
   * Delivers a new estimate of the time to the leader: after {@link #onElected}, and then every
   * heartbeat interval while a majority of the replicas is reachable.
   */
  void onClockUpdated(ClockBounds bounds);

  /**
   * The replica has moved to another node. The listener closes its store; no other call follows.
   */
  void onRemoved();

  /** Returns whether the state machine has long been unable to change rows, and should not lead. */
  default boolean isStalled() {
    return false;
  }

  /**
   * Returns whether the worker has responded and the loads of rows have ended since the previous
   * success. Called once per tick while a read of this node blocks, possibly of another partition.
   */
  default boolean probeProgress() {
    return false;
  }

  /** Returns the work that the state machine has, and what that waits for, or null. */
  default @Nullable String describeWait() {
    return null;
  }

  /**
   * Returns whether the leader is a split's child that waits for an operator to give up its keys.
   */
  default boolean isMissingKeys() {
    return false;
  }

  /** Delivers the state of the uploads to the leader, every heartbeat interval. */
  default void onArchiveStatus(Response.ArchiveStatus status) {}
}
