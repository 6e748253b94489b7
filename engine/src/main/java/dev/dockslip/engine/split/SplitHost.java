package dev.dockslip.engine.split;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the {@link Splits} of one term need from their partition. */
public interface SplitHost {
  int getPartitionId();

  long getTerm();

  /** Returns the node's current placement. */
  Placement getPlacement();

  EngineLimits getLimits();

  /** Returns {@code erasure.deadline}, or null if it is not set. */
  @Nullable Duration getErasureDeadline();

  long getNanoTime();

  /** Returns a lower bound on the time, in epoch milliseconds. */
  long getTimeMillis();

  /** Returns the index of the last committed entry. */
  long getCommittedIndex();

  /** Returns a committed index that every voter has durably. It may lag by a tick. */
  long getIndexOnAllVoters();

  /**
   * Returns whether a replica lacks disk space or memory for more rows, or the archive is too far
   * behind.
   */
  boolean hasShortage();

  /**
   * Declares that only checkpoints from {@code index} on lack the moved rows, and requests one.
   *
   * @param index {@link Long#MAX_VALUE} while those rows are being deleted
   */
  void setCleanupIndex(long index);

  /** Reports whether this child waits for {@link SplitMessage.AcceptEmptyStart}. */
  void setMissingKeys(boolean isMissingKeys);

  /** Sends {@code message} to a node, which may be this one. It may be lost. */
  void sendMessage(int nodeId, SplitMessage message);

  /** Sends {@code message} to every replica of its target. */
  default void broadcastMessage(SplitMessage message) {
    Placement.Partition target = getPlacement().findPartitionById(message.targetId());
    if (target != null) {
      target.replicas().forEach(nodeId -> sendMessage(nodeId, message));
    }
  }

  /**
   * Starts or continues to let the attempts of calls end. Returns whether none is in flight, none
   * can start, and all results have committed.
   */
  boolean drainCalls();

  /** Undoes {@link #drainCalls}. */
  void resumeCalls();

  /** Proposes what a planned successor should know. No handler runs afterwards. */
  void finishServing();

  /** Proposes the open entry, and starts again from the rows once that has committed. */
  void restart();
}
