package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.restore.ArchivedLogReader;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.archive.LogUploader;
import dev.dockslip.engine.archive.UploadSource;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Terms;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** One node's access to its cluster's archive. */
public final class NodeArchive implements LogArchive {
  final Archive archive;
  final UploadSettings settings;
  final UploadEnvironment environment;

  /** The checkpoints that the node is uploading. Each keeps deleted rows on its disk. */
  int checkpointUploadCount;

  private final ArchivedLogReader logReader;
  private final DeploymentUploader deployments;
  private final CallRecordUploader callRecords;
  private long lastTimelineId;
  private boolean isPolling;
  private long nextPollNanos;

  public NodeArchive(
      Archive archive, int nodeId, UploadSettings settings, UploadEnvironment environment) {
    this.archive = archive;
    this.settings = settings;
    this.environment = environment;
    logReader = new ArchivedLogReader(archive);
    deployments = new DeploymentUploader(archive, settings.uploadInterval(), environment);
    callRecords =
        new CallRecordUploader(archive, nodeId, settings.callRecordTimeout(), environment);
    nextPollNanos = environment.eventLoop().getNanoTime();
  }

  @Override
  public long getMaxBacklogBytes() {
    return settings.maxBacklogBytes();
  }

  @Override
  public int getLocationId() {
    return archive.toString().hashCode();
  }

  @Override
  public void requireTimeline() {
    archive.requireTimeline();
  }

  @Override
  public LogUploader createUploader(
      Placement placement, int partition, long term, UploadSource source) {
    return new PartitionUploader(this, placement, partition, Terms.getRecoveryId(term), source);
  }

  @Override
  public CompletableFuture<Optional<ArchivedEntry>> findLastEntry(long timelineId, int partition) {
    return runQuery(() -> Optional.ofNullable(archive.findLastEntry(timelineId, partition)));
  }

  @Override
  public CompletableFuture<Optional<Entry>> readEntry(
      long timelineId, Placement.Partition group, int recoveryId, long index) {
    return environment.runRequest(
        environment.journalExecutor(),
        () ->
            Optional.ofNullable(
                logReader.readEntry(
                    timelineId,
                    group.id(),
                    recoveryId,
                    index,
                    entry -> GroupHistory.includesEntry(group, entry))));
  }

  @Override
  public CompletableFuture<Long> findLastTimelineId() {
    return runQuery(archive::findLastTimelineId);
  }

  @Override
  public CompletableFuture<?> checkHasTimeline() {
    return runQuery(
        () -> {
          if (archive.listTimelineIds().isEmpty()) {
            throw new ArchiveException(
                "the archive of %s is empty; its volume may not be mounted".formatted(archive));
          }
          return true;
        });
  }

  @Override
  public long pollLastTimelineId() {
    long nowNanos = environment.eventLoop().getNanoTime();
    if (!isPolling && nowNanos - nextPollNanos >= 0) {
      isPolling = true;
      nextPollNanos = nowNanos + settings.uploadInterval().toNanos();
      // The uploaders report a failing store. An empty mount point must not revive the cluster.
      var _ =
          findLastTimelineId()
              .whenComplete(
                  (id, failure) -> {
                    isPolling = false;
                    if (failure == null) {
                      lastTimelineId = Math.max(lastTimelineId, id);
                    }
                  });
    }
    return lastTimelineId;
  }

  @Override
  public CompletableFuture<?> writeReceipt(
      long timelineId, int nodeId, Map<Integer, Long> archivedIndexes) {
    return runQuery(
        () -> {
          archive.writeReceipt(timelineId, nodeId, archivedIndexes);
          return true;
        });
  }

  @Override
  public CompletableFuture<?> writeForeignIndex(long timelineId, int partition, long index) {
    return runQuery(
        () -> {
          archive.writeForeignIndex(timelineId, partition, index);
          return true;
        });
  }

  @Override
  public void recordDeployment(Placement placement, String configuredVersion, long nowNanos) {
    deployments.tick(placement, configuredVersion, nowNanos);
  }

  @Override
  public Duration getCallRecordTimeout() {
    return settings.callRecordTimeout();
  }

  @Override
  public void writeCallRecord(long timelineId, CallRecord record, Runnable callback) {
    callRecords.addRecord(timelineId, record, callback);
  }

  @Override
  public CompletableFuture<Boolean> hasSuccessor(long timelineId) {
    return runQuery(() -> archive.findLastUsedTimelineId() > timelineId);
  }

  private <T> CompletableFuture<T> runQuery(Callable<T> query) {
    return environment.runRequest(environment.segmentExecutor(), query);
  }
}
