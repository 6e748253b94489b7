package dev.dockslip.engine.replication;

import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.state.RowReader;

/** What a {@link ReplicationHost} serves. Called on the event loop. */
public interface HostListener {
  /** Creates the state machine of a new local replica of {@code group}. */
  ReplicaListener createStateMachine(int group, Replica replica);

  /**
   * Reports that the replica of {@code group} was closed, also if the placement still assigns it.
   */
  default void onReplicaClosed(int group) {}

  /** Reports a new placement, before the replicas that it adds are created. */
  void onPlacementChanged(Placement placement);

  /**
   * Receives a message of {@link ReplicationHost#sendToNode}. A {@link MalformedDataException}
   * closes the sender's connection.
   */
  void onNodeMessage(int senderId, byte[] message);

  /**
   * Returns the time of a partition's {@code command} in epoch milliseconds, or -1 if losing it
   * loses nothing.
   */
  default long findChangeTime(byte[] command, boolean isChild) {
    return 0;
  }

  /** Returns the time of a partition's {@code command} in epoch milliseconds, or 0. */
  default long readCommandTime(byte[] command, boolean isChild) {
    return 0;
  }

  /** Returns the time of the last command that a partition's {@code rows} reflect, or 0. */
  default long readTime(RowReader rows, boolean isChild) {
    return 0;
  }
}
