package dev.dockslip.engine.replication;

import dev.dockslip.storage.log.LogStore;

/**
 * Stores that this node may have extended a lease, so that its next process does not vote before
 * that lease has ended.
 */
final class ExtendedLeaseMarker {
  /** One minute, which is longer than any lease. */
  private static final int REMOVAL_DELAY_TICKS = 1_200;

  private final LogStore logStore;
  private final NodeMetadata metadata;
  private boolean isSet;
  private long writtenPosition;
  private int unusedTicks;

  ExtendedLeaseMarker(LogStore logStore, NodeMetadata metadata) {
    this.logStore = logStore;
    this.metadata = metadata;
    isSet = metadata.hasExtendedLease();
    writtenPosition = logStore.getWrittenPosition();
  }

  boolean isSet() {
    return isSet;
  }

  /** Sets the marker, and returns whether it is durable. */
  boolean requestExtension() {
    unusedTicks = 0;
    storeMarker(true);
    return logStore.getDurablePosition() >= writtenPosition;
  }

  void tick() {
    if (isSet && ++unusedTicks > REMOVAL_DELAY_TICKS) {
      storeMarker(false);
    }
  }

  private void storeMarker(boolean value) {
    if (isSet != value) {
      isSet = value;
      metadata.putExtendedLease(value);
      writtenPosition = logStore.getWrittenPosition();
    }
  }
}
