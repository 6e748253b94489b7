package dev.dockslip.engine.archive;

import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.state.SnapshotReader;
import org.jspecify.annotations.Nullable;

/** The leading replica, as its {@link LogUploader} sees it. Called on the event loop. */
public interface UploadSource {
  /** Returns the lowest index from which all entries are retained. */
  long getFirstIndex();

  long getLastIndex();

  /** Returns the format version of the node's placement. */
  int getFormatVersion();

  long getCommitIndex();

  /** Returns the term of {@code index}, or 0 if the Raft log does not know it. */
  long findTerm(long index);

  /**
   * Returns a recent time in epoch milliseconds at which no replica had a higher commit index than
   * {@link #getCommitIndex} is now, or 0 if no such time is known.
   */
  long findCommitTimeMillis();

  /** Returns whether {@link #getCommitIndex} covers all that earlier leaders have committed. */
  boolean hasCommittedInTerm();

  /** Returns the time that a majority of the replicas' clocks supports, or null without one. */
  @Nullable ClockBounds findClockBounds();

  /** Opens the retained entries from {@code firstIndex} to {@code lastIndex}. */
  LogWindow openWindow(long firstIndex, long lastIndex);

  long getCheckpointIndex();

  /** Asks for a checkpoint at {@code index} or later. */
  void requestCheckpoint(long index);

  /** Opens the rows of the last checkpoint. Unlike the other methods, it blocks on any thread. */
  SnapshotReader openSnapshot();

  /**
   * Reports that the archive has the entries up to {@code index}: all before {@code timeMillis}.
   */
  void onArchived(long index, long timeMillis);
}
