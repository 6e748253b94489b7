package dev.dockslip.engine.replication;

import dev.dockslip.storage.log.LogStore;

/** Detects that the log store's fsyncs do not complete. */
final class DiskMonitor {
  /** One second. Ticks are counted, so that a pause of the process is not taken for a stall. */
  private static final int MAX_TICKS_WITHOUT_PROGRESS = 20;

  /** Leaders send a stalled node no entries, so this also bounds a follower's unsynced bytes. */
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;

  private final LogStore logStore;
  private long syncCount;
  private int ticksWithoutProgress;

  DiskMonitor(LogStore logStore) {
    this.logStore = logStore;
  }

  void tick() {
    long newSyncCount = logStore.getSyncCount();
    boolean isProgressing =
        newSyncCount > syncCount || logStore.getDurablePosition() == logStore.getWrittenPosition();
    ticksWithoutProgress = isProgressing ? 0 : ticksWithoutProgress + 1;
    syncCount = newSyncCount;
  }

  boolean isStalled() {
    return ticksWithoutProgress > MAX_TICKS_WITHOUT_PROGRESS
        || logStore.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }
}
