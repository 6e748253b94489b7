package dev.dockslip.server;

import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.config.ServerConfiguration;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the free disk space and the row index's size, off the event loop because both can block.
 */
final class ShortageSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShortageSampler.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final ServerConfiguration configuration;
  private final EventLoop eventLoop;
  private final ResourceLimits limits;
  private volatile Set<Shortage> shortages = Set.of();
  private volatile long rowIndexBytes;
  private volatile long maxRowBytes = Long.MAX_VALUE;

  ShortageSampler(ServerConfiguration configuration, EventLoop eventLoop) {
    this.configuration = configuration;
    this.eventLoop = eventLoop;
    limits =
        new ResourceLimits(
            configuration.minFreeDiskBytes(),
            configuration.maxRowIndexBytes(),
            configuration.nodeSettings().maxDirtyBytes());
  }

  /** Returns the shortages of the latest sample. Thread-safe. */
  Set<Shortage> getShortages() {
    return shortages;
  }

  /** Thread-safe. */
  long getRowIndexBytes() {
    return rowIndexBytes;
  }

  /** Thread-safe. See {@link ResourceLimits#computeMaxRowBytes}. */
  long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Samples on {@code executor} until it or the event loop is closed. */
  void startSampling(Executor executor, LongSupplier rowIndexSize) {
    executor.execute(
        () -> {
          rowIndexBytes = rowIndexSize.getAsLong();
          updateShortages();
          eventLoop.schedule(INTERVAL.toNanos(), () -> startSampling(executor, rowIndexSize));
        });
  }

  private void updateShortages() {
    long freeDiskBytes = configuration.dataDirectory().toFile().getUsableSpace();
    maxRowBytes = limits.computeMaxRowBytes(freeDiskBytes, rowIndexBytes);
    Set<Shortage> current = limits.listShortages(freeDiskBytes, rowIndexBytes);
    current.stream().filter(shortage -> !shortages.contains(shortage)).forEach(this::logShortage);
    shortages = current;
  }

  private void logShortage(Shortage shortage) {
    switch (shortage) {
      case DISK_SPACE ->
          LOGGER.warn(
              "The free space of {} is below limits.min-free-disk; handing over leadership, and refusing input as a leader",
              configuration.dataDirectory());
      case ROW_INDEX_MEMORY ->
          LOGGER.warn(
              "The index of the stored keys needs {} bytes of heap, and limits.row-index is {}; this node's partitions refuse input for new keys. Enlarge the heap, add nodes or delete keys",
              rowIndexBytes,
              configuration.maxRowIndexBytes());
      case DISK_RESERVE ->
          LOGGER.warn(
              "The free space of {} is nearly used up; running no handler and receiving no snapshot. Enlarge the volume, or restart with a lower log.retention before the disk is full",
              configuration.dataDirectory());
      case ROW_INDEX_RESERVE ->
          LOGGER.warn(
              "The index of the stored keys needs {} bytes of heap, twice limits.row-index; this node's partitions run no handler. Enlarge the heap or add nodes",
              rowIndexBytes);
    }
  }
}
