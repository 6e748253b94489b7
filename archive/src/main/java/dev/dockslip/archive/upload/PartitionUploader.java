package dev.dockslip.archive.upload;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentHeader;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.LogUploader;
import dev.dockslip.engine.archive.UploadSource;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.state.Checkpoint;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues a partition's stream for one term of leadership, with one request at a time:
 *
 * <ol>
 *   <li>It reads the stream's last segment, and compares its last entry with the log.
 *   <li>If there is none, or the log starts later, it uploads a checkpoint as a base.
 *   <li>It uploads a segment per interval, and an empty one now and then while the log is idle.
 * </ol>
 */
final class PartitionUploader implements LogUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionUploader.class);

  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A request that takes longer is reported, although the store's client still waits for it. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final String NO_BASE =
      "its first checkpoint is still being uploaded, or the log since";

  /** The end of the stream. See {@link SegmentHeader} for the last two components. */
  private record Tail(SegmentRange range, LogPoint point, long completeTimeMillis, long offset) {
    static Tail create(Segment segment, LogPoint endPoint) {
      return new Tail(
          segment.getRange(),
          endPoint,
          segment.header().completeTimeMillis(),
          segment.header().endOffset());
    }

    long getIndex() {
      return point.entry().index();
    }
  }

  private record StoredStream(Tail tail, CheckpointManifest lastCheckpoint) {}

  private enum State {
    UNVERIFIED,
    NEEDS_BASE,
    UPLOADING
  }

  private final NodeArchive node;
  private final long timelineId;
  private final TimelineStart timelineStart;
  private final long startNanos;
  private final int partition;
  private final ArchiveStream stream;
  private final UploadSource source;
  private State state = State.UNVERIFIED;
  private @Nullable Tail tail;
  private @Nullable CheckpointUpload baseUpload;
  private @Nullable CheckpointScheduler checkpoints;
  private String problem = "";
  private boolean isBusy;
  private boolean isClosed;

  /** Whether the last segment was full, and so ended before the commit index. */
  private boolean isBehind;

  private boolean isNewStream;

  /** See {@link CheckpointManifest#requiredIndex}. */
  private long requiredIndex;

  /** When the request in progress began, or null if there is none. */
  private @Nullable Long requestNanos;

  private long lastUploadNanos;
  private long retryDelayNanos;
  private long nextAttemptNanos;

  PartitionUploader(
      NodeArchive node, Placement placement, int partition, int recoveryId, UploadSource source) {
    this.node = node;
    timelineId = placement.timelineId();
    this.partition = partition;
    this.source = source;
    stream = node.archive.getStream(timelineId, partition, recoveryId);
    startNanos = getNanoTime();
    nextAttemptNanos = startNanos;
    timelineStart = new TimelineStart(node.archive, placement, startNanos);
  }

  @Override
  public void tick(boolean isUrgent) {
    if (isBusy || getNanoTime() - nextAttemptNanos < 0) {
      return;
    }
    switch (state) {
      case UNVERIFIED -> startVerification();
      case NEEDS_BASE -> uploadBase();
      case UPLOADING -> uploadSegmentIfDue(requireNonNull(tail), isUrgent);
    }
  }

  @Override
  public String describeProblem() {
    if (isStalled()) {
      return "the store has not answered for %s s"
          .formatted(TimeUnit.NANOSECONDS.toSeconds(getNanoTime() - requireNonNull(requestNanos)));
    }
    boolean lacksBackup =
        state == State.NEEDS_BASE || (tail != null && tail.getIndex() < requiredIndex);
    return problem.isEmpty() && lacksBackup ? NO_BASE : problem;
  }

  @Override
  public boolean isUploading() {
    return problem.isEmpty() && state != State.NEEDS_BASE && !isStalled();
  }

  @Override
  public void close() {
    isClosed = true;
    cancelCheckpoints();
  }

  private boolean isStalled() {
    return requestNanos != null && getNanoTime() - requestNanos > STALL_NANOS;
  }

  /** A new leader's first pongs take a moment, which is not worth a reported failure. */
  private void startVerification() {
    ClockBounds bounds = source.findClockBounds();
    if (bounds != null || getNanoTime() - startNanos > MAX_RETRY_DELAY_NANOS) {
      runRequest(() -> readStream(bounds), this::verifyStream, () -> {});
    }
  }

  private Optional<StoredStream> readStream(@Nullable ClockBounds bounds) throws IOException {
    checkTimeline();
    ArchiveStream lastStream = node.archive.findLastStream(timelineId, partition);
    if (lastStream != null && lastStream.getRecoveryId() > stream.getRecoveryId()) {
      throw new ArchiveException("the archive has the later recovery " + lastStream);
    }
    timelineStart.addTimeline(bounds);
    if (lastStream == null || lastStream.getRecoveryId() < stream.getRecoveryId()) {
      return Optional.empty();
    }
    Segment segment = stream.readLastSegment();
    CheckpointManifest checkpoint = stream.findCheckpoint(Long.MAX_VALUE);
    if (checkpoint == null) {
      throw stream.createMissingCheckpointException(segment.getRange().lastIndex());
    }
    return Optional.of(
        new StoredStream(Tail.create(segment, segment.computeEndPoint()), checkpoint));
  }

  private void checkTimeline() throws IOException {
    long lastId = node.archive.findLastTimelineId();
    if (lastId > timelineId) {
      throw new ArchiveException(
          "the cluster was restored or recovered as timeline %s, and this node still has timeline %s"
              .formatted(Timeline.formatId(lastId), Timeline.formatId(timelineId)));
    }
  }

  private void verifyStream(Optional<StoredStream> found) {
    if (found.isEmpty()) {
      state = State.NEEDS_BASE;
      isNewStream = true;
      return;
    }
    StoredStream stored = found.get();
    ArchivedEntry last = stored.tail().point().entry();
    long lastIndex = source.getLastIndex();
    long term = source.findTerm(last.index());
    LogWindow window = source.openWindow(last.index(), last.index());
    runRequest(
        () -> {
          Entry entry = window.readEntry(last.index());
          if (last.index() > lastIndex
              || (entry != null ? !last.matches(entry) : term != 0 && term != last.term())) {
            throw new ArchiveException(
                "%s ends with index %d of term %d at %s, which is not in the leader's log; that ends with index %d"
                    .formatted(
                        stream,
                        last.index(),
                        last.term(),
                        Instant.ofEpochMilli(last.timeMillis()),
                        lastIndex));
          }
          return stored;
        },
        this::startUploading,
        window::close);
  }

  private void uploadBase() {
    if (isNewStream) {
      if (!source.hasCommittedInTerm()) {
        return;
      }
      requiredIndex = source.getCommitIndex();
    }
    isBusy = true;
    cancelCheckpoints();
    baseUpload =
        new CheckpointUpload(
            node,
            stream,
            source,
            tail == null ? 0 : tail.offset(),
            /* isBase= */ true,
            requiredIndex,
            this::writeFirstSegment,
            this::onFailure);
    baseUpload.start();
  }

  private void writeFirstSegment(CheckpointUpload.Result base) {
    Checkpoint checkpoint = base.manifest().checkpoint();
    long timeMillis = base.summary().getTimeMillis();
    ArchivedEntry entry =
        new ArchivedEntry(
            checkpoint.index(), checkpoint.term(), ArchivedEntry.UNKNOWN_CHECKSUM, timeMillis);
    Segment segment =
        new Segment(
            new SegmentHeader(
                new LogPoint(entry, base.summary()), timeMillis, base.manifest().logOffset()),
            List.of());
    int formatVersion = source.getFormatVersion();
    runRequest(
        () -> {
          // The volume may have changed since, if the stream started in an empty mount point.
          var _ = node.archive.readTimeline(timelineId);
          var _ = stream.readCheckpoint(checkpoint.index());
          stream.writeSegment(segment, formatVersion);
          return new StoredStream(Tail.create(segment, segment.computeEndPoint()), base.manifest());
        },
        this::startUploading,
        () -> {});
  }

  private void startUploading(StoredStream stored) {
    state = State.UPLOADING;
    isNewStream = false;
    requiredIndex = stored.lastCheckpoint().requiredIndex();
    isBehind = true;
    lastUploadNanos = getNanoTime();
    checkpoints = new CheckpointScheduler(node, stream, source, stored.lastCheckpoint());
    setTail(stored.tail());
  }

  private void uploadSegmentIfDue(Tail start, boolean isUrgent) {
    long commitIndex = source.getCommitIndex();
    boolean hasEntries = commitIndex > start.getIndex();
    long elapsedNanos = getNanoTime() - lastUploadNanos;
    boolean isDue =
        hasEntries
            ? isBehind || isUrgent || elapsedNanos >= node.settings.uploadInterval().toNanos()
            : elapsedNanos >= node.settings.getIdleInterval().toNanos();
    if (!isDue && retryDelayNanos == 0) {
      return;
    }
    if (start.getIndex() + 1 < source.getFirstIndex()) {
      LOGGER.warn(
          "The archive of partition {} has a gap: it ends at index {}, and the leader's log starts at {}",
          partition,
          start.getIndex(),
          source.getFirstIndex());
      state = State.NEEDS_BASE;
      return;
    }
    long commitTimeMillis = source.findCommitTimeMillis();
    if (!hasEntries && commitTimeMillis == 0) {
      return;
    }
    lastUploadNanos = getNanoTime();
    long lastIndex = Math.min(commitIndex, start.getIndex() + Segment.MAX_ENTRY_COUNT);
    LogWindow window = source.openWindow(start.getIndex() + 1, lastIndex);
    ClockBounds bounds = source.findClockBounds();
    int formatVersion = source.getFormatVersion();
    runRequest(
        () -> {
          timelineStart.correctStart(bounds);
          List<Entry> entries = readEntries(window, start.getIndex() + 1, lastIndex);
          boolean isComplete = start.getIndex() + entries.size() >= commitIndex;
          return writeSegment(start, entries, isComplete ? commitTimeMillis : 0, formatVersion);
        },
        end -> {
          isBehind = end.getIndex() < commitIndex;
          setTail(end);
          requireNonNull(checkpoints).onLogArchived(end.getIndex(), end.offset());
          if (isBehind) {
            tick(/* isUrgent= */ true);
          }
        },
        window::close);
  }

  private List<Entry> readEntries(LogWindow window, long firstIndex, long lastIndex)
      throws IOException {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex;
        index <= lastIndex && byteCount < node.settings.objectBytes();
        index++) {
      Entry entry = window.readEntry(index);
      if (entry == null) {
        throw new IOException("cannot read entry %d from the node's log".formatted(index));
      }
      entries.add(entry);
      byteCount += entry.payload().length;
    }
    return entries;
  }

  private Tail writeSegment(
      Tail start, List<Entry> entries, long commitTimeMillis, int formatVersion)
      throws IOException {
    LogPoint end = start.point().advancePast(entries);
    long costBytes =
        entries.isEmpty()
            ? 0
            : Math.max(Entry.sumSizes(entries), node.settings.getMinSegmentCostBytes());
    SegmentHeader header =
        new SegmentHeader(
            start.point(),
            Math.max(
                start.completeTimeMillis(), Math.max(commitTimeMillis, end.entry().timeMillis())),
            start.offset() + costBytes);
    Segment segment = new Segment(header, entries);
    if (node.settings.erasureDeadline() != null) {
      for (Entry entry : entries) {
        stream.getErasures().writeErasures(entry);
      }
    }
    stream.appendSegment(segment, start.range(), formatVersion);
    return Tail.create(segment, end);
  }

  private void setTail(Tail newTail) {
    if (!problem.isEmpty()) {
      LOGGER.info("The uploads of partition {} succeed again", partition);
    }
    tail = newTail;
    problem = "";
    retryDelayNanos = 0;
    source.onArchived(newTail.getIndex(), newTail.completeTimeMillis());
  }

  /** Runs {@code cleanup} on the event loop afterwards, even if the uploader has been closed. */
  private <T> void runRequest(Callable<T> request, Consumer<T> resultHandler, Runnable cleanup) {
    isBusy = true;
    requestNanos = getNanoTime();
    node.environment.runRequest(
        node.environment.segmentExecutor(),
        request,
        result -> {
          cleanup.run();
          isBusy = false;
          requestNanos = null;
          if (!isClosed) {
            resultHandler.accept(result);
          }
        },
        failure -> {
          cleanup.run();
          onFailure(failure);
        });
  }

  private void onFailure(Exception failure) {
    boolean isFirst = problem.isEmpty();
    isBusy = false;
    requestNanos = null;
    problem = UploadEnvironment.describeFailure(failure);
    if (failure instanceof ArchiveException) {
      // The store differs from what this uploader has read or written.
      state = State.UNVERIFIED;
      cancelCheckpoints();
    }
    retryDelayNanos = Math.clamp(2 * retryDelayNanos, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    nextAttemptNanos = getNanoTime() + retryDelayNanos;
    if (isFirst && !isClosed) {
      LOGGER.warn("Partition {} is not being archived: {}", partition, problem);
    }
  }

  private void cancelCheckpoints() {
    if (baseUpload != null) {
      baseUpload.cancel();
    }
    if (checkpoints != null) {
      checkpoints.close();
    }
  }

  private long getNanoTime() {
    return node.environment.eventLoop().getNanoTime();
  }
}
