package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.ReadTracker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogStore} in one checksummed, group-committed log of recycled segment files.
 *
 * <p>The log is a sequence of batches ({@link BatchHeader}) of records ({@link LogRecord}). A
 * {@link Manifest} lists its segments. {@link LogWriter} appends to it, {@link SpaceReclaimer}
 * bounds it, and {@link LogRecovery} rebuilds the in-memory index from it.
 */
public final class WriteAheadLog implements LogStore {
  /** The longest entry payload or metadata value. */
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  /** Keeps block padding well below half of the log, so that copying entries forward ends. */
  private static final int MIN_SEGMENT_BLOCKS = 32;

  private static final String PURGE_METADATA_NAME = "log/purge";

  /**
   * The sizes of a log. They may change between restarts.
   *
   * @param segmentBytes the length of a segment file: at least 32 whole blocks of the disk
   * @param retentionBytes the length at which the log levels off: at least two segments
   * @param cacheBytes the memory for recent entries, which entries that are not durable may exceed
   * @param indexBytes the memory for the index of entries. The retention is shortened to fit it,
   *     down to two segments
   * @param replayBytes how far the log grows past an entry, at most half the retention, before its
   *     partition is asked for a checkpoint. It bounds what a restart replays
   */
  public record Settings(
      int segmentBytes, long retentionBytes, long cacheBytes, long indexBytes, long replayBytes) {
    /** Segments of 32 MiB, a retention of 4 GiB and a cache of 32 MiB. */
    public static final Settings DEFAULT = new Settings(32 << 20, 4L << 30, 32L << 20);

    /** Half of the default retention. Less showed no gain under load; see journal/startup.md. */
    private static final long DEFAULT_REPLAY_BYTES = 2L << 30;

    private static final int MAX_SEGMENT_BYTES = 1 << 30;

    /** Validates the sizes. */
    public Settings {
      if (segmentBytes <= 0 || segmentBytes > MAX_SEGMENT_BYTES) {
        throw new IllegalArgumentException(
            "segmentBytes must be from 1 to %d, but is %d"
                .formatted(MAX_SEGMENT_BYTES, segmentBytes));
      }
      if (retentionBytes < 2L * segmentBytes) {
        throw new IllegalArgumentException(
            "retentionBytes must be at least two segments of %d bytes, but is %d"
                .formatted(segmentBytes, retentionBytes));
      }
      if (cacheBytes < 0) {
        throw new IllegalArgumentException("cacheBytes must not be negative, but is " + cacheBytes);
      }
      if (indexBytes < 0) {
        throw new IllegalArgumentException("indexBytes must not be negative, but is " + indexBytes);
      }
      if (replayBytes <= 0) {
        throw new IllegalArgumentException("replayBytes must be positive, but is " + replayBytes);
      }
    }

    /** Creates settings without a bound on the index. */
    public Settings(int segmentBytes, long retentionBytes, long cacheBytes) {
      this(segmentBytes, retentionBytes, cacheBytes, Long.MAX_VALUE, DEFAULT_REPLAY_BYTES);
    }

    public Settings withIndexBytes(long byteCount) {
      return new Settings(segmentBytes, retentionBytes, cacheBytes, byteCount, replayBytes);
    }
  }

  private final Disk disk;
  private final IoScheduler scheduler;
  private final Condition condition;
  private final LogContents contents;
  private final SegmentChain segments;
  private final EntryCache cache;
  private final LogWriter writer;
  private final EntryReader reader;
  private final SpaceReclaimer reclaimer;
  private final Map<Integer, PartitionLog> logs = new HashMap<>();
  private long reportedPosition;

  private WriteAheadLog(Disk disk, Settings settings, IoScheduler scheduler, RecoveredLog log) {
    this.disk = disk;
    this.scheduler = scheduler;
    int blockBytes = disk.getBlockBytes();
    condition = log.manifest().condition();
    reportedPosition = log.manifest().position();
    contents = log.contents();
    segments = new SegmentChain(disk, scheduler, settings.segmentBytes(), log.segments());
    // A cache larger than the log would only retain entries that the log has discarded.
    cache = new EntryCache(contents, Math.min(settings.cacheBytes(), settings.retentionBytes()));
    writer =
        new LogWriter(
            log,
            new DirectoryIdentity(disk),
            scheduler,
            segments,
            cache,
            blockBytes,
            settings.segmentBytes());
    reader = new EntryReader(segments, scheduler, blockBytes);
    reclaimer = new SpaceReclaimer(contents, segments, writer, reader, scheduler, settings);
    log.unlistedFiles().forEach(segments::recycleFile);
  }

  /**
   * Recovers the log on {@code disk}, blocking the calling thread. The log owns {@code disk}, and
   * closes it even if this call fails. No task waits for another, so one thread may run them all.
   *
   * @param eventLoop the thread that calls the log and receives its events
   * @param syncExecutor writes and syncs batches, one task at a time; best a dedicated thread
   * @param backgroundExecutor reads entries and prepares segment files, on any number of threads
   * @throws IOException if an operation fails, or the log has an unknown format version
   */
  public static WriteAheadLog open(
      Disk disk,
      Settings settings,
      Executor eventLoop,
      Executor syncExecutor,
      Executor backgroundExecutor)
      throws IOException {
    try {
      int blockBytes = disk.getBlockBytes();
      if (settings.segmentBytes() % blockBytes != 0
          || settings.segmentBytes() < MIN_SEGMENT_BLOCKS * blockBytes) {
        throw new IllegalArgumentException(
            "segmentBytes must be at least %d whole blocks of %d bytes, but is %d"
                .formatted(MIN_SEGMENT_BLOCKS, blockBytes, settings.segmentBytes()));
      }
      DiskReserve.deleteFileIfLogCanShrink(disk, settings);
      IoScheduler scheduler = new IoScheduler(eventLoop, syncExecutor, backgroundExecutor);
      return new WriteAheadLog(disk, settings, scheduler, LogRecovery.recoverLog(disk));
    } catch (IOException | RuntimeException e) {
      try (disk) {
        throw e;
      }
    }
  }

  /**
   * Sets aside up to {@code targetBytes} of the disk, which {@link #open} frees after the retention
   * was lowered. Adds at most {@code maxAddedBytes}. Blocks, and may be called on any one thread.
   */
  public void extendReserve(long targetBytes, long maxAddedBytes) throws IOException {
    DiskReserve.extendFile(disk, targetBytes, maxAddedBytes);
  }

  static void checkPayloadLength(byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a payload of %d bytes exceeds the limit of %d"
              .formatted(payload.length, MAX_PAYLOAD_BYTES));
    }
  }

  @Override
  public ReadTracker getReadTracker() {
    return reader.readTracker;
  }

  @Override
  public Condition getCondition() {
    return condition;
  }

  @Override
  public void markIntact() {
    writer.addWrite(LogRecord.createMarker(LogRecord.Kind.INTACT, 0, 0, 0));
  }

  @Override
  public void setListener(Listener listener) {
    scheduler.setFailureHandler(listener::onFailure);
    reclaimer.setListener(listener);
    writer.setBatchHandler(
        () -> {
          if (writer.getDurablePosition() > reportedPosition) {
            reportedPosition = writer.getDurablePosition();
            listener.onDurable(reportedPosition);
          }
          reclaimer.onBatchDurable();
        });
    segments.prepareSpareIfNeeded();
  }

  @Override
  public PartitionLog getLog(int partition) {
    PartitionLog log = logs.get(partition);
    if (log == null) {
      log =
          new StoredPartitionLog(
              contents.getPartition(partition), writer, cache, reader, reclaimer);
      logs.put(partition, log);
    }
    return log;
  }

  @Override
  public byte @Nullable [] getMetadata(String name) {
    LogRecord record = contents.metadataRecords.get(name);
    return record == null ? null : record.getMetadataValue();
  }

  @Override
  public void putMetadata(String name, byte[] value) {
    checkPayloadLength(value);
    LogRecord record = LogRecord.createMetadata(name, value);
    contents.metadataRecords.put(name, record);
    writer.addWrite(record);
  }

  @Override
  public long getWrittenPosition() {
    return writer.getWrittenPosition();
  }

  @Override
  public long getDurablePosition() {
    return writer.getDurablePosition();
  }

  @Override
  public long getSyncCount() {
    return writer.getSyncCount();
  }

  @Override
  public long getUnsyncedBytes() {
    return writer.getUnsyncedBytes();
  }

  /** Prepares for {@link #purgeUpTo}. Each segment's file is then written twice. */
  public void enablePurges() {
    segments.stopReusingFiles();
  }

  @Override
  public boolean isPurged() {
    return !segments.reusesFiles();
  }

  public LogMark createMark() {
    return LogMark.create(segments, contents);
  }

  /**
   * Works toward the deletion of all files with anything of {@code mark}, and returns whether none
   * is left. Every partition has then released the entries of the mark. Call it until then.
   */
  public boolean purgeUpTo(LogMark mark) {
    long address = mark.findEndAddress(segments);
    if (segments.getHead().startAddress < address) {
      // Only a batch starts a new head.
      segments.requestHeadFrom(address);
      putMetadata(PURGE_METADATA_NAME, new byte[0]);
      flush();
    }
    reclaimer.purgeBefore(address);
    return segments.getOldest().startAddress >= address && !segments.hasRemovedFiles();
  }

  /** Returns the length of the log on disk, without spare files and unwritten blocks. */
  public long getUsedBytes() {
    return segments.getUsedBytes();
  }

  @Override
  public void flush() {
    writer.flush();
  }

  /**
   * Closes the disk, blocking briefly. Writes that are not yet durable may be lost, as in a crash.
   * No listener or read callback runs afterwards.
   */
  @Override
  public void close() {
    boolean isHealthy = !scheduler.isStopped();
    scheduler.stop();
    try (disk) {
      if (isHealthy) {
        writer.recordCloseIfIdle();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the write-ahead log in " + disk, e);
    }
  }
}
