package dev.dockslip.engine.replication;

import dev.dockslip.storage.log.LogStore;

/** Detects that the log store's writes do not become durable. */
final class DiskMonitor {
  /** One second. Ticks are counted, so that a pause of the process is not taken for a stall. */
  private static final int MAX_TICKS_WITHOUT_PROGRESS = 20;

  /** Leaders send a stalled node no entries, so this also bounds a follower's unsynced bytes. */
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;

  private final LogStore logStore;
  private long durablePosition;
  private int ticksWithoutProgress;

  DiskMonitor(LogStore logStore) {
    this.logStore = logStore;
  }

  void tick() {
    long position = logStore.getDurablePosition();
    boolean isProgressing = position > durablePosition || position == logStore.getWrittenPosition();
    ticksWithoutProgress = isProgressing ? 0 : ticksWithoutProgress + 1;
    durablePosition = position;
  }

  boolean isStalled() {
    return ticksWithoutProgress > MAX_TICKS_WITHOUT_PROGRESS
        || logStore.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }
}
