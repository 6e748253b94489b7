package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;

/**
 * How far a node's data of one group reaches.
 *
 * @param lastEntry the later of the log's last entry and the checkpoint
 * @param lastCommitted the last entry that a leader can no longer replace
 * @param lastChange the last entry that changed a row other than the header, or a later one if that
 *     is not retained. Elections write entries too, which must not make a copy the newer one
 * @param lastChangeTime the partition's time at that entry, in epoch milliseconds, or at the last
 *     command if that entry was not found. 0 if the copy is empty, or of a split's child that is
 *     not active
 * @param isComplete whether the rows reach the start of the log
 */
record CopySummary(
    EntryId lastEntry,
    EntryId lastCommitted,
    EntryId lastChange,
    long lastChangeTime,
    boolean isComplete,
    long checkpointIndex) {
  /** Bounds the reads of one summary, which block the event loop. */
  private static final int MAX_SEARCHED_ENTRY_COUNT = 256;

  /**
   * Summarizes the data of {@code group}, whose log is known to be committed up to {@code
   * commitIndex}.
   */
  static CopySummary readSummary(
      HostContext host, int group, PartitionStore store, long commitIndex) {
    PartitionLog log = host.logStore.getLog(group);
    Checkpoint stored = store.getCheckpoint();
    EntryId checkpoint = new EntryId(stored.index(), stored.term());
    boolean isControlGroup = group == Placement.CONTROL_GROUP_ID;
    Placement.Partition partition = host.placement.findPartitionById(group);
    boolean isChild = partition == null || partition.origin() != null;
    boolean isComplete = checkpoint.index() >= log.getBaseIndex();
    if (isComplete
        && (checkpoint.index() > log.getLastIndex()
            || !checkpoint.equals(getEntryId(log, checkpoint.index())))) {
      // The log was lost, or a snapshot has replaced it.
      return isControlGroup
          ? new CopySummary(checkpoint, checkpoint, EntryId.NONE, 0, true, checkpoint.index())
          : new CopySummary(
              checkpoint,
              checkpoint,
              checkpoint,
              host.listener.readTime(store, isChild),
              true,
              checkpoint.index());
    }
    EntryId lastEntry = getEntryId(log, log.getLastIndex());
    EntryId lastCommitted =
        getEntryId(log, Math.max(Math.max(commitIndex, checkpoint.index()), log.getBaseIndex()));
    if (isControlGroup) {
      // Its log holds only placements, of which every node has a copy.
      return new CopySummary(
          lastEntry, lastCommitted, EntryId.NONE, 0, isComplete, checkpoint.index());
    }
    long minIndex = Math.max(log.getBaseIndex(), lastEntry.index() - MAX_SEARCHED_ENTRY_COUNT);
    long index = lastEntry.index();
    long time = -1;
    LogWindow window = log.openWindow(minIndex + 1, index);
    try {
      for (; index > minIndex; index--) {
        Entry entry = window.readEntry(index);
        if (entry == null) {
          break;
        }
        if (entry.type() == Entry.Type.COMMAND) {
          time = host.listener.findChangeTime(entry.payload(), isChild);
          if (time >= 0) {
            break;
          }
        }
      }
    } finally {
      window.close();
    }
    // Reads and a child's activation can write only the header, and must not make a copy empty.
    if (time <= 0 && (isChild || index > log.getBaseIndex())) {
      time = readLastCommandTime(host, log, isChild);
    }
    return new CopySummary(
        lastEntry,
        lastCommitted,
        getEntryId(log, index),
        time >= 0 ? time : host.listener.readTime(store, isChild),
        isComplete,
        checkpoint.index());
  }

  /** Returns -1 if the log has no command. */
  private static long readLastCommandTime(HostContext host, PartitionLog log, boolean isChild) {
    for (long index = log.getLastIndex(); index > log.getBaseIndex(); index--) {
      LogWindow window = log.openWindow(index, index);
      try {
        Entry entry = window.readEntry(index);
        if (entry != null && entry.type() == Entry.Type.COMMAND) {
          return host.listener.readCommandTime(entry.payload(), isChild);
        }
      } finally {
        window.close();
      }
    }
    return -1;
  }

  RecoveryMessage.Copy createMessage(
      int group, RecoveryMessage.CopyStatus status, List<Integer> voters) {
    return new RecoveryMessage.Copy(
        group,
        status,
        new RecoveryMessage.Position(lastEntry.index(), lastEntry.term()),
        new RecoveryMessage.Position(lastChange.index(), lastChange.term()),
        lastChangeTime,
        isComplete,
        voters);
  }

  private static EntryId getEntryId(PartitionLog log, long index) {
    return new EntryId(index, log.getTerm(index));
  }
}
