package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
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
  void tick(Placement placement, long nowNanos) {
    Deployment deployment = placement.deployment();
    boolean isStored =
        placement.timelineId() == storedTimelineId && deployment.sequence() == storedSequence;
    if (deployment.activeVersion().isEmpty()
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
                  archive.writeActiveVersion(placement.timelineId(), deployment);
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
}
