package dev.dockslip.engine.replication;

import java.util.ArrayList;
import java.util.List;

/** This node's recent boots, against which it checks what peers remember of its disk. */
final class BootHistory {
  private static final int MAX_BOOT_COUNT = 64;

  /** 99 days. */
  private static final long CLOCK_STEP_MILLIS = 1L << 33;

  /** Where each boot started, which is also where the previous one ended. */
  private final List<DiskPosition> starts;

  private final NodeMetadata metadata;

  /** Numbers the first boot after a loss, so that it also exceeds boots that no peer reports. */
  private final long startTimeMillis;

  /** Records a new boot, which continues after the store's {@code startPosition}. */
  BootHistory(NodeMetadata metadata, long bootId, long startPosition, long startTimeMillis) {
    this.metadata = metadata;
    this.startTimeMillis = startTimeMillis;
    starts = new ArrayList<>(metadata.getBootStarts());
    long bootNumber = starts.isEmpty() ? 1 : starts.getLast().bootNumber() + 1;
    starts.add(new DiskPosition(bootNumber, bootId, startPosition));
    if (starts.size() > MAX_BOOT_COUNT) {
      starts.removeFirst();
    }
    metadata.putBootStarts(starts);
  }

  /** Returns {@code nowMillis}, advanced in whole steps if a stored boot has a higher number. */
  static long createBootNumber(List<DiskPosition> starts, long nowMillis) {
    long minNumber = starts.isEmpty() ? 1 : starts.getLast().bootNumber() + 1;
    return Math.max(nowMillis, minNumber + Math.floorMod(nowMillis - minNumber, CLOCK_STEP_MILLIS));
  }

  DiskPosition getCurrentBoot() {
    return starts.getLast();
  }

  /**
   * Forgets all earlier boots, and numbers the current one above {@code seen}. Every replica is in
   * a recovery, which covers every earlier loss. A peer that is later restored from a backup
   * remembers those boots again, and must not cause a second recovery while it needs this node.
   */
  void restartAfter(DiskPosition seen) {
    DiskPosition current = getCurrentBoot();
    long bootNumber =
        Math.max(Math.max(current.bootNumber(), startTimeMillis), seen.bootNumber() + 1);
    starts.clear();
    starts.add(new DiskPosition(bootNumber, current.bootId(), current.position()));
    metadata.putBootStarts(starts);
  }

  /**
   * Returns whether {@code seen} is at most a few boots after the current one. Each loss restarts
   * the numbers from the clock, so a far higher one may be from before a loss with a slow clock.
   */
  boolean isNearCurrentBoot(DiskPosition seen) {
    return seen.bootNumber() - getCurrentBoot().bootNumber() <= MAX_BOOT_COUNT;
  }

  /** Returns whether a peer that remembers {@code seen} has seen writes that this store lacks. */
  boolean isRolledBack(DiskPosition seen) {
    long offset = seen.bootNumber() - starts.getFirst().bootNumber();
    if (offset < 0) {
      return false;
    }
    if (offset >= starts.size() || starts.get((int) offset).bootId() != seen.bootId()) {
      return true;
    }
    return offset + 1 < starts.size() && seen.position() > starts.get((int) offset + 1).position();
  }
}
