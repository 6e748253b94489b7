package dev.dockslip.archive.upload;

import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.engine.archive.UploadSource;
import dev.dockslip.engine.replication.ClockBounds;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads a checkpoint whenever the log since the last one has become costly to replay. */
final class CheckpointScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointScheduler.class);

  /** Checkpoints then add a quarter to the uploaded bytes. */
  private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 4;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeArchive node;
  private final ArchiveStream stream;
  private final UploadSource source;
  private CheckpointManifest lastManifest;
  private @Nullable CheckpointUpload upload;

  /** When this scheduler has uploaded {@link #lastManifest}, or null if it has not. */
  private @Nullable Long lastUploadNanos;

  private long requestedIndex;
  private long nextAttemptNanos;

  CheckpointScheduler(
      NodeArchive node,
      ArchiveStream stream,
      UploadSource source,
      CheckpointManifest lastManifest) {
    this.node = node;
    this.stream = stream;
    this.source = source;
    this.lastManifest = lastManifest;
    nextAttemptNanos = node.environment.eventLoop().getNanoTime();
  }

  /** Reacts to the upload of the log up to {@code index}, whose replay cost is {@code offset}. */
  void onLogArchived(long index, long offset) {
    long intervalBytes =
        Math.max(
            LOG_BYTES_PER_CHECKPOINT_BYTE * lastManifest.byteCount(),
            node.settings.getMinCheckpointIntervalBytes());
    boolean isOutdated = index > lastManifest.checkpoint().index() && hasMaxAge();
    if ((offset - lastManifest.logOffset() < intervalBytes && !isOutdated)
        || node.checkpointUploadCount > 0
        || node.environment.eventLoop().getNanoTime() - nextAttemptNanos < 0) {
      return;
    }
    // A quiet partition's checkpoint can be of any age.
    if (requestedIndex == 0) {
      requestedIndex = index;
      source.requestCheckpoint(index);
    }
    if (source.getCheckpointIndex() >= requestedIndex) {
      requestedIndex = 0;
      upload =
          new CheckpointUpload(
              node,
              stream,
              source,
              offset,
              /* isBase= */ false,
              lastManifest.requiredIndex(),
              result -> {
                lastManifest = result.manifest();
                lastUploadNanos = node.environment.eventLoop().getNanoTime();
              },
              this::onFailure);
      upload.start();
    }
  }

  void close() {
    if (upload != null) {
      upload.cancel();
    }
  }

  /** A manifest's time in the future is from a wrong clock, and says nothing about its age. */
  private boolean hasMaxAge() {
    long nowNanos = node.environment.eventLoop().getNanoTime();
    long maxAgeMillis = node.settings.getMaxCheckpointAgeMillis();
    if (lastUploadNanos != null) {
      return TimeUnit.NANOSECONDS.toMillis(nowNanos - lastUploadNanos) >= maxAgeMillis;
    }
    ClockBounds bounds = source.findClockBounds();
    return bounds != null
        && Math.abs(bounds.getLatestMillis(nowNanos) - lastManifest.timeMillis()) >= maxAgeMillis;
  }

  private void onFailure(Exception failure) {
    nextAttemptNanos = node.environment.eventLoop().getNanoTime() + RETRY_DELAY_NANOS;
    LOGGER.warn(
        "Cannot upload a checkpoint to {}: {}", stream, UploadEnvironment.describeFailure(failure));
  }
}
