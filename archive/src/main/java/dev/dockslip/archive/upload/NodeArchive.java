package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.archive.SegmentRange;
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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** One node's access to its cluster's archive. */
public final class NodeArchive implements LogArchive {
  /** Bounds the requests of a start. Under load, a node's newest objects span a few seconds. */
  private static final int MAX_CHECKED_CALL_OBJECT_COUNT = 4;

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
  public CompletableFuture<Optional<Entry>> readDiscardedEntry(
      int partition, int recoveryId, long index) {
    return environment.runRequest(
        environment.journalExecutor(),
        () -> Optional.ofNullable(logReader.readDiscardedEntry(partition, recoveryId, index)));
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
  public CompletableFuture<List<String>> listCallObjects(long timelineId, long minTime) {
    return environment.runRequest(
        environment.journalExecutor(),
        () -> {
          if (archive.listTimelineIds().stream().noneMatch(id -> id < timelineId)) {
            throw new IOException(
                "the archive has no timeline from before the recovery; mount the archive's volume");
          }
          return archive.getCallRecords().listItems(/* minTimelineId= */ 0, minTime).stream()
              .filter(item -> item.timelineId() < timelineId)
              .map(CallRecordStore.Item::name)
              .toList();
        });
  }

  @Override
  public CompletableFuture<List<CallRecord>> readCallRecords(List<String> names) {
    List<CompletableFuture<List<CallRecord>>> results =
        names.stream()
            .map(
                name ->
                    environment.runRequest(
                        environment.journalExecutor(),
                        () -> archive.getCallRecords().readIntactRecords(name)))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().flatMap(result -> result.resultNow().stream()).toList());
  }

  @Override
  public CompletableFuture<Long> findLastCallIndex(
      long timelineId, Placement.Partition group, int recoveryId) {
    return environment
        .runRequest(
            environment.journalExecutor(), () -> listUnarchivedCallObjects(timelineId, group))
        .thenCompose(this::readCallRecords)
        .thenApply(
            calls ->
                calls.stream()
                    .filter(
                        call -> call.partition() == group.id() && call.recoveryId() == recoveryId)
                    .mapToLong(CallRecord::commitIndex)
                    .reduce(0, Math::max));
  }

  /** Lists the newest objects of each replica that were open after the partition's last upload. */
  private List<String> listUnarchivedCallObjects(long timelineId, Placement.Partition group)
      throws IOException {
    ArchiveStream stream = archive.findLastStream(timelineId, group.id());
    SegmentRange last = stream == null ? null : stream.findSegment(Long.MAX_VALUE);
    long minTime =
        stream == null || last == null ? 0 : stream.readSegmentHeader(last).completeTimeMillis();
    List<String> names = new ArrayList<>();
    for (int nodeId : group.replicas()) {
      archive.getCallRecords().listItems(timelineId, nodeId, minTime).reversed().stream()
          .limit(MAX_CHECKED_CALL_OBJECT_COUNT)
          .forEach(item -> names.add(item.name()));
    }
    return names;
  }

  @Override
  public CompletableFuture<Boolean> hasSuccessor(long timelineId) {
    return runQuery(() -> archive.findLastUsedTimelineId() > timelineId);
  }

  private <T> CompletableFuture<T> runQuery(Callable<T> query) {
    return environment.runRequest(environment.segmentExecutor(), query);
  }
}
