package dev.dockslip.server;

import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.config.ServerConfiguration;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the free disk space, off the event loop because that can block. */
final class ShortageSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShortageSampler.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final ServerConfiguration configuration;
  private final EventLoop eventLoop;
  private final ResourceLimits limits;
  private volatile Set<Shortage> shortages = Set.of();
  private volatile long maxRowBytes = Long.MAX_VALUE;

  ShortageSampler(ServerConfiguration configuration, EventLoop eventLoop) {
    this.configuration = configuration;
    this.eventLoop = eventLoop;
    limits =
        new ResourceLimits(
            configuration.minFreeDiskBytes(), configuration.nodeSettings().maxDirtyBytes());
  }

  /** Returns the shortages of the latest sample. Thread-safe. */
  Set<Shortage> getShortages() {
    return shortages;
  }

  /** Thread-safe. See {@link ResourceLimits#computeMaxRowBytes}. */
  long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Samples on {@code executor} until it or the event loop is closed. */
  void startSampling(Executor executor) {
    executor.execute(
        () -> {
          updateShortages();
          eventLoop.schedule(INTERVAL.toNanos(), () -> startSampling(executor));
        });
  }

  private void updateShortages() {
    long freeDiskBytes = configuration.dataDirectory().toFile().getUsableSpace();
    maxRowBytes = limits.computeMaxRowBytes(freeDiskBytes);
    Set<Shortage> current = limits.listShortages(freeDiskBytes);
    current.stream().filter(shortage -> !shortages.contains(shortage)).forEach(this::logShortage);
    shortages = current;
  }

  private void logShortage(Shortage shortage) {
    switch (shortage) {
      case DISK_SPACE ->
          LOGGER.warn(
              "The free space of {} is below limits.min-free-disk; handing over leadership, and refusing input as a leader",
              configuration.dataDirectory());
      case DISK_RESERVE ->
          LOGGER.warn(
              "The free space of {} is nearly used up; running no handler and receiving no snapshot. Enlarge the volume, or restart with a lower log.retention",
              configuration.dataDirectory());
    }
  }
}
