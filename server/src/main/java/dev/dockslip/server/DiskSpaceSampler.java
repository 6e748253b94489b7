package dev.dockslip.server;

import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.config.ServerConfiguration;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the free space of the data directory, off the event loop because that can block. */
final class DiskSpaceSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceSampler.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final ServerConfiguration configuration;
  private final EventLoop eventLoop;
  private volatile boolean isLow;

  DiskSpaceSampler(ServerConfiguration configuration, EventLoop eventLoop) {
    this.configuration = configuration;
    this.eventLoop = eventLoop;
  }

  /** Returns whether the latest sample was below {@code limits.min-free-disk}. Thread-safe. */
  boolean isLow() {
    return isLow;
  }

  /** Samples on {@code executor} until it or the event loop is closed. */
  void startSampling(Executor executor) {
    executor.execute(
        () -> {
          takeSample();
          eventLoop.schedule(INTERVAL.toNanos(), () -> startSampling(executor));
        });
  }

  private void takeSample() {
    boolean wasLow = isLow;
    isLow =
        configuration.dataDirectory().toFile().getUsableSpace() < configuration.minFreeDiskBytes();
    if (isLow && !wasLow) {
      LOGGER.warn(
          "The free space of {} is below limits.min-free-disk; handing over leadership, and refusing input as a leader",
          configuration.dataDirectory());
    }
  }
}
