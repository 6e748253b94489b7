package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries of a partition that this node still has: those in its Raft log, and before
 * them those that a move brought along with the snapshot.
 *
 * <p>The moved entries are a second log in the same store. Raft never sees it, and all of it is
 * released, so it expires like any other old part of the write-ahead log.
 */
final class RetainedJournal {
  private final HostContext host;
  private final PartitionLog raftLog;
  private final PartitionLog movedLog;

  RetainedJournal(HostContext host, int partition) {
    this.host = host;
    raftLog = host.logStore.getLog(partition);
    movedLog = host.logStore.getLog(Placement.CONTROL_GROUP_ID + 1 + partition);
    movedLog.release(movedLog.getLastIndex());
  }

  long getRetainedBytes() {
    return raftLog.getRetainedBytes() + movedLog.getRetainedBytes();
  }

  /** Returns the lowest index from which all entries are retained. */
  long getFirstIndex() {
    boolean isContiguous = movedLog.getLastIndex() >= raftLog.getBaseIndex();
    return Math.min(isContiguous ? movedLog.getBaseIndex() : Long.MAX_VALUE, raftLog.getBaseIndex())
        + 1;
  }

  /**
   * Passes about {@code maxBytes} of entries to {@code callback}, later. There are none if {@code
   * firstIndex} is not retained or is above {@code lastIndex}, which must be committed.
   */
  void readEntries(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    if (firstIndex < getFirstIndex() || firstIndex > lastIndex) {
      host.loop.execute(() -> callback.accept(List.of()));
    } else {
      PartitionLog log = firstIndex > raftLog.getBaseIndex() ? raftLog : movedLog;
      log.read(firstIndex, lastIndex, maxBytes, host.loop.guardCallback(callback));
    }
  }

  /**
   * Opens the retained entries from {@code firstIndex} to {@code lastIndex}, which must be
   * committed.
   */
  LogWindow openWindow(long firstIndex, long lastIndex) {
    long baseIndex = raftLog.getBaseIndex();
    LogWindow newer = raftLog.openWindow(firstIndex, lastIndex);
    LogWindow older =
        movedLog.openWindow(Math.max(firstIndex, getFirstIndex()), Math.min(lastIndex, baseIndex));
    return new LogWindow() {
      @Override
      public @Nullable Entry readEntry(long index) {
        return (index > baseIndex ? newer : older).readEntry(index);
      }

      @Override
      public void close() {
        newer.close();
        older.close();
      }
    };
  }

  /** Adds consecutive committed entries. They replace the moved entries that they do not follow. */
  void addMovedEntries(List<Entry> entries) {
    long previousIndex = entries.getFirst().index() - 1;
    if (previousIndex != movedLog.getLastIndex()) {
      movedLog.reset(previousIndex, /* term= */ 0);
    }
    entries.forEach(movedLog::append);
    movedLog.release(movedLog.getLastIndex());
    host.scheduleFlush();
  }

  void clearMovedEntries() {
    if (movedLog.getLastIndex() > 0) {
      movedLog.reset(0, 0);
    }
  }
}
