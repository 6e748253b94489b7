package dev.dockslip.server;

import dev.dockslip.protocol.message.Response.DiskUsage;
import dev.dockslip.protocol.transport.EventLoop;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Polls the {@link DiskUsage} that a node reports, off the event loop because that can block. */
final class DiskUsageSampler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The size of the data takes a system call per file, so only every tenth sample updates it. */
  private static final int SAMPLES_PER_DATA_MEASUREMENT = 10;

  private final File dataDirectory;
  private final long minFreeDiskBytes;
  private long sampleCount;
  private long dataBytes;
  private volatile @Nullable DiskUsage diskUsage;

  DiskUsageSampler(Path dataDirectory, long minFreeDiskBytes) {
    this.dataDirectory = dataDirectory.toFile();
    this.minFreeDiskBytes = minFreeDiskBytes;
  }

  /** Returns the latest sample. Thread-safe. */
  Optional<DiskUsage> getDiskUsage() {
    return Optional.ofNullable(diskUsage);
  }

  /** Samples on {@code executor} until it or {@code eventLoop} is closed. */
  void startSampling(Executor executor, EventLoop eventLoop) {
    executor.execute(
        () -> {
          takeSample();
          eventLoop.schedule(INTERVAL.toNanos(), () -> startSampling(executor, eventLoop));
        });
  }

  void takeSample() {
    if (sampleCount++ % SAMPLES_PER_DATA_MEASUREMENT == 0) {
      dataBytes =
          measureBytes(new File(dataDirectory, "log"))
              + measureBytes(new File(dataDirectory, "state"));
    }
    diskUsage =
        new DiskUsage(Math.max(0, dataDirectory.getUsableSpace() - minFreeDiskBytes), dataBytes);
  }

  /** Unlike {@code Files.walk}, this tolerates files that are deleted meanwhile. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(DiskUsageSampler::measureBytes).sum();
  }
}
