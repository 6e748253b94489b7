package dev.dockslip.engine.replication;

import dev.dockslip.storage.disk.ReadTracker;

/** Detects that a read of one store does not complete. */
final class ReadMonitor {
  /** 1.5 s. Ticks are counted, so that a pause of the process is not taken for a stall. */
  private static final int MAX_BLOCKED_TICKS = 30;

  private final ReadTracker tracker;
  private int blockedTickCount;

  ReadMonitor(ReadTracker tracker) {
    this.tracker = tracker;
  }

  void tick() {
    blockedTickCount = tracker.tryAdvanceEpoch() ? 0 : blockedTickCount + 1;
  }

  boolean isStalled() {
    return blockedTickCount > MAX_BLOCKED_TICKS;
  }
}
