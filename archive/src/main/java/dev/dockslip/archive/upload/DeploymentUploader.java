package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.restore.ActiveVersions;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import java.io.IOException;
import java.time.Duration;

/** Records the active application version in the archive, for a restore to check. */
final class DeploymentUploader {
  private final Archive archive;
  private final Duration retryInterval;
  private final UploadEnvironment environment;
  private long storedTimelineId;
  private long storedSequence;
  private boolean isWriting;
  private long nextWriteNanos;

  DeploymentUploader(Archive archive, Duration retryInterval, UploadEnvironment environment) {
    this.archive = archive;
    this.retryInterval = retryInterval;
    this.environment = environment;
    nextWriteNanos = environment.eventLoop().getNanoTime();
  }

  /** Starts a write if one is due. The uploaders of the partitions report a failing store. */
  void tick(Placement placement, String configuredVersion, long nowNanos) {
    Deployment deployment = placement.deployment();
    boolean isStored =
        placement.timelineId() == storedTimelineId && deployment.sequence() == storedSequence;
    if ((deployment.activeVersion().isEmpty()
            && placement.timelineId() == Placement.FOUNDING_TIMELINE_ID)
        || isStored
        || isWriting
        || nowNanos - nextWriteNanos < 0) {
      return;
    }
    isWriting = true;
    var _ =
        environment
            .runRequest(
                environment.segmentExecutor(),
                () -> {
                  writeVersion(placement.timelineId(), deployment, configuredVersion);
                  return true;
                })
            .whenComplete(
                (_, failure) -> {
                  isWriting = false;
                  if (failure == null) {
                    storedTimelineId = placement.timelineId();
                    storedSequence = deployment.sequence();
                  } else {
                    nextWriteNanos =
                        environment.eventLoop().getNanoTime() + retryInterval.toNanos();
                  }
                });
  }

  private void writeVersion(long timelineId, Deployment deployment, String configuredVersion)
      throws IOException {
    // Both reads fail on an empty mount point, so the write is repeated.
    var _ = archive.readTimeline(timelineId);
    if (!deployment.activeVersion().isEmpty()) {
      archive.writeActiveVersion(timelineId, deployment.sequence(), deployment.activeVersion());
    } else if (ActiveVersions.findVersion(archive, timelineId) != null) {
      archive.writeActiveVersion(timelineId, /* sequence= */ 0, configuredVersion);
    }
    var _ = archive.readTimeline(timelineId);
  }
}
