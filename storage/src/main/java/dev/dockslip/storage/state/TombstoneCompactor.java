package dev.dockslip.storage.state;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the partitions that have many tombstones, one at a time. A scan passes each tombstone
 * and the row that it deletes, and RocksDB compacts ingested files only by their number.
 */
final class TombstoneCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneCompactor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Database database;
  private final Collection<Generation> generations;

  /** {@code generations} is a thread-safe view. */
  TombstoneCompactor(Database database, Collection<Generation> generations) {
    this.database = database;
    this.generations = generations;
  }

  /** Starts a thread that ends with the database. */
  void startPolling() {
    Thread.ofPlatform().daemon().name("tombstone-compactor").start(this::pollUntilClosed);
  }

  private void pollUntilClosed() {
    while (!database.isClosing()) {
      generations.forEach(this::compactIfNeeded);
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void compactIfNeeded(Generation generation) {
    try {
      if (generation.tryRetain()) {
        try {
          generation.compactTombstonesIfNeeded();
        } finally {
          generation.release();
        }
      }
    } catch (StateStoreException exception) {
      LOGGER.warn("Cannot compact the tombstones of partition {}", generation.partition, exception);
    }
  }
}
