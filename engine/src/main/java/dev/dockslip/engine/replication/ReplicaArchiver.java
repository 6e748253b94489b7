package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.archive.LogUploader;
import dev.dockslip.engine.archive.UploadSource;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.RaftNode;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.SnapshotReader;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the archive. Every replica retains the entries that the archive lacks,
 * since it may lead next. The leader uploads them, and tells the others how far it has come.
 */
final class ReplicaArchiver implements UploadSource {
  private static final String METADATA_PREFIX = "archive/progress/";
  private static final int METADATA_VERSION = 1;

  /** One second. A notice can be dropped, so it is repeated. */
  private static final int NOTICE_INTERVAL_TICKS = 20;

  /** Counted toward the quota, which thereby also bounds the heap for the index of the log. */
  private static final int ENTRY_OVERHEAD_BYTES = 4 << 10;

  private final HostContext host;
  private final int partition;
  private final RaftNode raft;
  private final RetainedJournal journal;
  private final PartitionReplica replica;
  private final PartitionLog log;
  private final @Nullable LogArchive archive;
  private final ArchiveLag lag;
  private @Nullable LogUploader uploader;
  private long uploaderTerm;
  private long uploaderTimelineId;
  private long archivedIndex;

  /** Whether the current uploader has reported {@link #archivedIndex}. */
  private boolean isProgressConfirmed;

  /** The size of the entries after {@link #archivedIndex}, up to {@link #countedIndex}. */
  private long backlogBytes;

  /** The {@link LogArchive#getLocationId} at which a leader has last confirmed an upload, or 0. */
  private int confirmedLocationId;

  /** The term for which {@link LogArchive#writeForeignIndex} has succeeded or is running, or 0. */
  private long foreignTerm;

  private long countedIndex;
  private long tickCount;

  ReplicaArchiver(
      HostContext host,
      int partition,
      RaftNode raft,
      RetainedJournal journal,
      PartitionReplica replica,
      long checkpointIndex) {
    this.host = host;
    this.partition = partition;
    this.raft = raft;
    this.journal = journal;
    this.replica = replica;
    lag = new ArchiveLag(host.loop.getNanoTime());
    log = host.logStore.getLog(partition);
    archive = partition == Placement.CONTROL_GROUP_ID ? null : host.environment.archive();
    if (archive != null) {
      loadProgress(checkpointIndex);
      requireTimelineIfConfirmed();
    }
  }

  /** Returns the index after which the log must be retained. */
  long getRetainedIndex() {
    return archive == null ? Long.MAX_VALUE : archivedIndex;
  }

  /**
   * Returns nothing unless this replica has the current commit index, and has verified the archive.
   */
  Optional<Response.ArchivePosition> findPosition() {
    return isProgressConfirmed && isUploaderCurrent() && findCommitTimeMillis() != 0
        ? Optional.of(new Response.ArchivePosition(partition, raft.getCommitIndex(), archivedIndex))
        : Optional.empty();
  }

  /** See {@link Replica#readArchivedEntry}. */
  CompletableFuture<Optional<Entry>> readEntry(long index) {
    long timelineId = host.placement.timelineId();
    // Every founding has timeline 0, so its objects can be those of another cluster with this id.
    if (archive == null
        || index > archivedIndex
        || (timelineId == 0 && confirmedLocationId != archive.getLocationId())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return archive.readEntry(
        timelineId, host.placement.getGroup(partition), Terms.getRecoveryId(raft.getTerm()), index);
  }

  /** See {@link Replica#readDiscardedEntry}. */
  CompletableFuture<Optional<Entry>> readDiscardedEntry(
      int ancestorId, int recoveryId, long index) {
    return archive == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : archive.readDiscardedEntry(ancestorId, recoveryId, index);
  }

  /**
   * Returns whether this replica holds the lease, but may have had a successor at {@code nanos}.
   */
  boolean awaitsConfirmationOf(long nanos) {
    long now = host.loop.getNanoTime();
    return raft.findConfirmationAge(now) > now - nanos;
  }

  /** Returns whether a node that shuts down has nothing left that it could upload. */
  boolean isDrained() {
    return uploader == null || archivedIndex >= raft.getCommitIndex() || !uploader.isUploading();
  }

  /**
   * Uploads the entries up to {@code index} ahead of the interval. Returns false while that is in
   * progress, and true once they are archived or if no upload can succeed now.
   */
  boolean pollUpload(long index) {
    if (archive == null || archivedIndex >= index) {
      return true;
    }
    if (uploader == null || !isUploaderCurrent()) {
      return false;
    }
    uploader.tick(/* isUrgent= */ true);
    return !uploader.isUploading();
  }

  void tick(ReplicaListener listener) {
    if (archive == null) {
      return;
    }
    if (archivedIndex >= log.getLastIndex()) {
      lag.markComplete(host.loop.getNanoTime());
    }
    if (!isUploaderCurrent()) {
      close();
    }
    if (!raft.isLeader()) {
      return;
    }
    if (uploader == null) {
      uploaderTerm = raft.getTerm();
      uploaderTimelineId = host.placement.timelineId();
      uploader = archive.createUploader(host.placement, partition, uploaderTerm, this);
    }
    uploader.tick(/* isUrgent= */ host.isHandingOver);
    if (++tickCount % NOTICE_INTERVAL_TICKS == 0) {
      sendNotices();
    }
    countBacklog();
    listener.onArchiveStatus(
        new Response.ArchiveStatus(
            /* enabled= */ true,
            lag.computeMillis(findClockBounds(), host.loop.getNanoTime()),
            backlogBytes,
            archive.getMaxBacklogBytes(),
            uploader.describeProblem()));
  }

  void handleNotice(PeerMessage.Archived notice) {
    if (archive != null && notice.term() == raft.getTerm() && !raft.isLeader()) {
      setProgress(notice.index(), notice.timeMillis(), notice.locationId());
      if (notice.locationId() != archive.getLocationId()) {
        recordForeignIndex(archive);
      }
    }
  }

  void close() {
    if (uploader != null) {
      uploader.close();
      uploader = null;
      isProgressConfirmed = false;
    }
  }

  @Override
  public long getFirstIndex() {
    return journal.getFirstIndex();
  }

  @Override
  public int getFormatVersion() {
    return host.placement.formatVersion();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getCommitIndex() {
    return raft.getCommitIndex();
  }

  @Override
  public long findTerm(long index) {
    return index < log.getBaseIndex() || index > log.getLastIndex() ? 0 : log.getTerm(index);
  }

  @Override
  public long findCommitTimeMillis() {
    long now = host.loop.getNanoTime();
    long ageNanos = raft.findConfirmationAge(now);
    if (ageNanos < 0 || !hasCommittedInTerm()) {
      return 0;
    }
    ClockBounds bounds = replica.estimateClockBounds(now);
    return bounds == null ? 0 : bounds.getEarliestMillis(now - ageNanos);
  }

  @Override
  public boolean hasCommittedInTerm() {
    return findTerm(raft.getCommitIndex()) == raft.getTerm();
  }

  @Override
  public @Nullable ClockBounds findClockBounds() {
    return replica.estimateClockBounds(host.loop.getNanoTime());
  }

  @Override
  public LogWindow openWindow(long firstIndex, long lastIndex) {
    return journal.openWindow(firstIndex, lastIndex);
  }

  @Override
  public long getCheckpointIndex() {
    return replica.getStatus().checkpointIndex();
  }

  @Override
  public void requestCheckpoint(long index) {
    replica.onCheckpointNeeded(index);
  }

  @Override
  public SnapshotReader openSnapshot() {
    try (PartitionStore store = host.environment.stateStore().openPartition(partition)) {
      return store.openSnapshot();
    }
  }

  @Override
  public void onArchived(long index, long timeMillis) {
    isProgressConfirmed = true;
    setProgress(index, timeMillis, requireNonNull(archive).getLocationId());
    sendNotices();
  }

  /**
   * This node's archive gets no entry of the current term while its leader has another one, so any
   * committed index of that term shows the difference. The next notice repeats a failed write.
   */
  private void recordForeignIndex(LogArchive ownArchive) {
    if (foreignTerm == raft.getTerm() || !hasCommittedInTerm()) {
      return;
    }
    foreignTerm = raft.getTerm();
    var _ =
        ownArchive
            .writeForeignIndex(host.placement.timelineId(), partition, raft.getCommitIndex())
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    foreignTerm = 0;
                  }
                });
  }

  private boolean isUploaderCurrent() {
    return raft.isLeader()
        && uploaderTerm == raft.getTerm()
        && uploaderTimelineId == host.placement.timelineId();
  }

  /** Without stored progress, the archive is new, and will start with the current checkpoint. */
  private void loadProgress(long checkpointIndex) {
    byte[] stored = host.logStore.getMetadata(METADATA_PREFIX + partition);
    if (stored == null) {
      archivedIndex = checkpointIndex;
      lag.markComplete(host.loop.getNanoTime());
      saveProgress();
      return;
    }
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != METADATA_VERSION) {
      throw new IllegalStateException(
          "the archive progress of partition %d has format version %d, expected %d"
              .formatted(partition, version, METADATA_VERSION));
    }
    archivedIndex = reader.readVarint();
    lag.setArchivedTime(reader.readVarint(), host.loop.getNanoTime());
    confirmedLocationId = reader.readInt();
  }

  private void requireTimelineIfConfirmed() {
    if (archive != null && archive.getLocationId() == confirmedLocationId) {
      archive.requireTimeline();
    }
  }

  private void setProgress(long index, long timeMillis, int locationId) {
    lag.setArchivedTime(timeMillis, host.loop.getNanoTime());
    if (index != archivedIndex || locationId != confirmedLocationId) {
      confirmedLocationId = locationId;
      requireTimelineIfConfirmed();
      archivedIndex = index;
      backlogBytes = 0;
      countedIndex = 0;
      saveProgress();
    }
  }

  private void saveProgress() {
    host.logStore.putMetadata(
        METADATA_PREFIX + partition,
        new ByteWriter()
            .writeByte(METADATA_VERSION)
            .writeVarint(archivedIndex)
            .writeVarint(lag.getArchivedTimeMillis())
            .writeInt(confirmedLocationId)
            .toByteArray());
  }

  private void countBacklog() {
    long afterIndex = Math.max(countedIndex, Math.max(archivedIndex, log.getBaseIndex()));
    long lastIndex = raft.getCommitIndex();
    if (lastIndex > afterIndex) {
      backlogBytes +=
          log.sumEntryBytes(afterIndex, lastIndex)
              + (lastIndex - afterIndex) * ENTRY_OVERHEAD_BYTES;
      countedIndex = lastIndex;
    }
  }

  private void sendNotices() {
    if (!isProgressConfirmed || !isUploaderCurrent()) {
      return;
    }
    PeerMessage notice =
        new PeerMessage.Archived(
            partition,
            uploaderTerm,
            archivedIndex,
            lag.getArchivedTimeMillis(),
            confirmedLocationId);
    for (int nodeId : host.placement.getGroup(partition).replicas()) {
      if (nodeId != host.nodeId && host.isConnected(nodeId)) {
        host.getOutboundLink(nodeId).sendWithNextFrame(notice);
      }
    }
  }
}
