package dev.dockslip.protocol.message;

import dev.dockslip.protocol.Placement;
import java.util.List;

/** What the node that answers a {@link Request.Recover} exchanges with the members. */
public sealed interface RecoveryMessage extends Message {
  /**
   * Asks for a {@link NodeState}.
   *
   * @param timestamp the sender's monotonic time
   * @param isApplying whether the sender may apply a plan after this poll
   */
  record Query(long timestamp, boolean isApplying) implements RecoveryMessage {}

  /**
   * Refuses the {@link Query} with the same {@code timestamp}, since another node may apply a plan.
   */
  record Conflict(long timestamp) implements RecoveryMessage {}

  /**
   * Answers the {@link Query} with the same {@code timestamp}.
   *
   * @param bootId random for each process
   * @param clockOffsetNanos the node's wall clock minus its monotonic clock
   */
  record NodeState(
      long timestamp,
      long bootId,
      long timelineId,
      long placementVersion,
      long wallClockMillis,
      long clockOffsetNanos,
      List<Copy> copies)
      implements RecoveryMessage {}

  /**
   * Replaces {@code state} on a node with diverged copies, from {@link CopyLineage#FORMAT_VERSION}
   * on.
   */
  record DivergedState(NodeState state, List<CopyLineage> lineages) implements RecoveryMessage {}

  /** The partition of a diverged copy and its splits, in the last placement that it followed. */
  record CopyLineage(Placement.Partition partition, List<Placement.Partition> descendants) {
    /** The first format version in which nodes send these. */
    public static final int FORMAT_VERSION = 5;
  }

  /** Reports that the operator's clock agreed with a {@link NodeState} that had this offset. */
  record ClockConfirmation(long clockOffsetNanos) implements RecoveryMessage {}

  /** Identifies a log entry. */
  record Position(long index, long term) {}

  /** What a {@link Copy} does. */
  enum CopyStatus {
    /** It leads, and takes input. */
    SERVING,
    /** It votes. */
    VOTING,
    /** It votes, but the archive holds entries that it lacks, so it cannot be elected. */
    BEHIND_ARCHIVE,
    /** It may be old, or is no replica any more, and does not vote. */
    NOT_VOTING,
    /** It is closed, and holds changes that the group's history may lack. */
    DIVERGED,
    /** It leads a split's child whose keys neither it nor the parent has, and takes no input. */
    MISSING_KEYS
  }

  /**
   * A node's data of one group.
   *
   * @param lastChange the last entry that changed a row, or a later one if that is not retained
   * @param lastChangeTime the partition's time at that entry, in epoch milliseconds, or 0
   * @param isComplete whether the rows reach the start of the log
   * @param voters those of the log's last membership, or none if the data is closed
   */
  record Copy(
      int group,
      CopyStatus status,
      Position lastEntry,
      Position lastChange,
      long lastChangeTime,
      boolean isComplete,
      List<Integer> voters) {}
}
