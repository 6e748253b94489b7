package dev.dockslip.storage.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps compactions from filling the disk. A compaction needs space for its live rows until it
 * ends, and their size is unknown beforehand. So compactions are aborted once they have used two
 * thirds of the free space, which deletes their output. The automatic compactions of their
 * partitions are then suspended until there is more space.
 */
final class CompactionGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionGuard.class);

  /** With more free space, compactions may use all but a third of this. */
  private static final long MAX_INITIAL_FREE_BYTES = 3L << 30;

  private final Database database;
  private final Collection<Generation> generations;
  private final LongSupplier freeDiskBytes;

  /** For each suspended generation, the free space at which another attempt is worthwhile. */
  private final Map<Generation, Long> retryFreeBytes = new HashMap<>();

  /** The free space when the running compactions began. */
  private long initialFreeBytes;

  /** {@code generations} is a thread-safe view. */
  CompactionGuard(
      Database database, Collection<Generation> generations, LongSupplier freeDiskBytes) {
    this.database = database;
    this.generations = generations;
    this.freeDiskBytes = freeDiskBytes;
    initialFreeBytes = Math.min(freeDiskBytes.getAsLong(), MAX_INITIAL_FREE_BYTES);
  }

  /** Starts a thread that ends with the database. */
  void startPolling() {
    Thread.ofPlatform().daemon().name("compaction-guard").start(this::pollUntilClosed);
  }

  private void pollUntilClosed() {
    while (!database.isClosing()) {
      long freeBytes = freeDiskBytes.getAsLong();
      try {
        database.runCleanup(
            "limit compactions",
            db -> {
              if (db.getLongProperty("rocksdb.num-running-compactions") == 0) {
                initialFreeBytes = Math.min(freeBytes, MAX_INITIAL_FREE_BYTES);
                resumeGenerations(freeBytes);
                return;
              }
              database.pollSchedule.recordActivity();
              if (freeBytes < initialFreeBytes / 3) {
                abortCompactions(db, freeBytes);
              }
            });
      } catch (StateStoreException exception) {
        LOGGER.warn("Cannot limit the disk space of compactions", exception);
      }
      database.pollSchedule.awaitNextPoll();
    }
  }

  private void abortCompactions(RocksDB db, long freeBytes) {
    List<Generation> retained = generations.stream().filter(Generation::tryRetain).toList();
    try {
      List<Generation> compacting = retained.stream().filter(Generation::isCompacting).toList();
      db.abortAllCompactions();
      try {
        for (Generation generation : compacting) {
          if (retryFreeBytes.put(generation, initialFreeBytes / 2 * 3) == null) {
            LOGGER.warn(
                "Suspending the compaction of partition {}, which has left {} bytes of disk space",
                generation.partition,
                freeBytes);
            generation.setCompactionSuspended(true);
          }
        }
      } finally {
        db.resumeAllCompactions();
      }
    } finally {
      retained.forEach(Generation::release);
    }
  }

  private void resumeGenerations(long freeBytes) {
    retryFreeBytes
        .entrySet()
        .removeIf(entry -> resumeIfSpaceSuffices(entry.getKey(), freeBytes, entry.getValue()));
  }

  /** Returns whether {@code generation} was resumed, or has been deleted. */
  private static boolean resumeIfSpaceSuffices(
      Generation generation, long freeBytes, long minFreeBytes) {
    if (!generation.tryRetain()) {
      return true;
    }
    try {
      boolean hasSpace = freeBytes > Math.min(minFreeBytes, 2 * generation.getTableFileBytes());
      if (hasSpace) {
        generation.setCompactionSuspended(false);
      }
      return hasSpace;
    } finally {
      generation.release();
    }
  }
}
