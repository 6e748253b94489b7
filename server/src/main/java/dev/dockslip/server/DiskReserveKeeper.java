package dev.dockslip.server;

import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the log's reserve grow with the log, while the disk has space to spare. */
final class DiskReserveKeeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskReserveKeeper.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Holds a spare segment, RocksDB's library, and the checkpoints that release the segments. */
  private static final long MAX_RESERVE_BYTES = 128L << 20;

  /** A smaller log frees too little to matter. */
  private static final long MIN_LOG_BYTES = 64L << 20;

  private static final int LOG_BYTES_PER_RESERVE_BYTE = 4;

  private final WriteAheadLog log;
  private final File logDirectory;
  private final ResourceLimits limits;
  private final EventLoop eventLoop;
  private final Executor executor;

  DiskReserveKeeper(
      WriteAheadLog log,
      ServerConfiguration configuration,
      EventLoop eventLoop,
      Executor executor) {
    this.log = log;
    logDirectory = configuration.dataDirectory().resolve("log").toFile();
    limits =
        new ResourceLimits(
            configuration.minFreeDiskBytes(), configuration.nodeSettings().maxDirtyBytes());
    this.eventLoop = eventLoop;
    this.executor = executor;
  }

  /** Polls until the reserve is complete, or the executor or event loop is closed. Thread-safe. */
  void startPolling() {
    eventLoop.execute(
        () ->
            eventLoop.schedule(
                INTERVAL.toNanos(),
                () -> {
                  long logBytes = log.getUsedBytes();
                  executor.execute(() -> extendReserve(logBytes));
                }));
  }

  private void extendReserve(long logBytes) {
    long targetBytes = Math.min(MAX_RESERVE_BYTES, logBytes / LOG_BYTES_PER_RESERVE_BYTE);
    long spareBytes = limits.computeSpareDiskBytes(logDirectory.getUsableSpace());
    boolean canExtend = logBytes >= MIN_LOG_BYTES && spareBytes > 0;
    try {
      if (canExtend) {
        log.extendReserve(targetBytes, spareBytes);
      }
    } catch (IOException exception) {
      // The log's own writes report a failed or full disk.
      LOGGER.debug("Cannot extend the reserve in {}", logDirectory, exception);
      canExtend = false;
    }
    if (!canExtend || targetBytes < MAX_RESERVE_BYTES || spareBytes < MAX_RESERVE_BYTES) {
      startPolling();
    }
  }
}
