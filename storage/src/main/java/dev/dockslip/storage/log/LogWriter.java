package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.DiskFile;
import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. The event loop queues records and assigns their addresses; the sync thread copies,
 * checksums, writes and syncs them.
 *
 * <p>One batch or manifest is in flight at a time. Recovery depends on this: a valid batch proves
 * that every batch before it was durable.
 *
 * <p>A batch is reported as durable only after a manifest has sealed it. Without that proof outside
 * the segment, damage to the newest batches would look like a write that never completed.
 *
 * <p>The seal goes to one manifest file if its batch overwrites the parity of a batch of this
 * process, and to both otherwise. If one file is invalid, {@link LogReplayer} therefore tells from
 * that parity whether the file can have held a newer seal. See journal/commit-fsyncs.md.
 */
final class LogWriter {
  /** A batch is longer only if it holds a single record. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** {@code seal} is the manifest that is written after the batch's fsync. */
  private record Batch(
      List<LogRecord> records, Segment segment, long address, int paddedBytes, Manifest seal) {
    boolean isFirstOfSegment() {
      return address == segment.startAddress;
    }
  }

  private final DirectoryIdentity identity;
  private final IoScheduler scheduler;
  private final SegmentChain segments;
  private final ManifestStore manifestStore;
  private final EntryCache cache;
  private final int blockBytes;
  private final int maxBatchBytes;
  private final long nonce;
  private final long openedGeneration;
  private final long openedAddress;
  private final Deque<LogRecord> queuedRecords = new ArrayDeque<>();
  private final AtomicLong batchSyncCount = new AtomicLong();
  private Runnable batchHandler = () -> {};
  private Manifest manifest;
  private boolean isWriting;
  private long writtenPosition;
  private long durablePosition;
  private long unsyncedBytes;

  // Counts of records since the log was opened, including those that do not advance the position.
  private long addedCount;
  private long flushedCount;
  private long durableCount;
  private long barrierCount;

  private @Nullable Runnable barrierCallback;
  private @Nullable Runnable manifestCallback;

  /** Used by the sync thread only. */
  private ByteBuffer writeBuffer = ByteBuffer.allocate(0);

  LogWriter(
      RecoveredLog log,
      DirectoryIdentity identity,
      IoScheduler scheduler,
      SegmentChain segments,
      EntryCache cache,
      int blockBytes,
      int segmentBytes) {
    this.identity = identity;
    this.scheduler = scheduler;
    this.segments = segments;
    this.cache = cache;
    this.blockBytes = blockBytes;
    maxBatchBytes = Math.min(MAX_BATCH_BYTES, segmentBytes / 4);
    manifestStore = log.manifestStore();
    manifest = log.manifest();
    nonce = manifest.nonce();
    openedGeneration = manifest.generation();
    openedAddress = manifest.sealedAddress();
    writtenPosition = manifest.position();
    durablePosition = manifest.position();
  }

  /** Sets what runs on the event loop after each batch has become durable. */
  void setBatchHandler(Runnable handler) {
    batchHandler = handler;
  }

  long getWrittenPosition() {
    return writtenPosition;
  }

  long getDurablePosition() {
    return durablePosition;
  }

  long getSyncCount() {
    return batchSyncCount.get() + manifestStore.getSyncCount();
  }

  long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  /** Queues a caller's write, which advances the position. */
  void addWrite(LogRecord record) {
    writtenPosition++;
    addRecord(record);
  }

  /** Queues {@code record} without advancing the position. */
  void addRecord(LogRecord record) {
    record.position = writtenPosition;
    queuedRecords.add(record);
    unsyncedBytes += record.getEncodedBytes();
    addedCount++;
  }

  void flush() {
    flushedCount = addedCount;
    startNextWrite();
  }

  /** Flushes, and runs {@code callback} once all records are durable. One may wait at a time. */
  void flushAndRun(Runnable callback) {
    if (durableCount == addedCount) {
      scheduler.runOnEventLoop(callback);
      return;
    }
    barrierCount = addedCount;
    barrierCallback = callback;
    flush();
  }

  /** Writes the current list of segments, then runs {@code callback}. One may wait at a time. */
  void writeManifestAndRun(Runnable callback) {
    manifestCallback = callback;
    startNextWrite();
  }

  /** Records on the calling thread, if no write is in flight, that the manifest is the last one. */
  void recordCloseIfIdle() throws IOException {
    if (!isWriting && manifest.generation() != openedGeneration) {
      identity.recordGeneration(manifest.generation());
    }
  }

  private void startNextWrite() {
    if (isWriting) {
      return;
    }
    if (manifestCallback != null) {
      startManifest(manifestCallback);
    } else if (durableCount < flushedCount) {
      startBatch();
    }
  }

  private void startManifest(Runnable callback) {
    isWriting = true;
    manifestCallback = null;
    Manifest newManifest = createManifest(segments.getHead().endAddress);
    scheduler.runOnSyncThread(
        () -> {
          manifestStore.write(newManifest);
          scheduler.runOnEventLoop(
              () -> {
                isWriting = false;
                startNextWrite();
                callback.run();
              });
        });
  }

  private void startBatch() {
    isWriting = true;
    long address = segments.getHead().endAddress;
    List<LogRecord> records = new ArrayList<>();
    int batchBytes = BatchHeader.BYTES;
    do {
      LogRecord record = queuedRecords.remove();
      record.address = address + batchBytes;
      batchBytes += record.getEncodedBytes();
      records.add(record);
    } while (!queuedRecords.isEmpty()
        && batchBytes + queuedRecords.element().getEncodedBytes() <= maxBatchBytes);
    int paddedBytes = Blocks.roundUp(batchBytes, blockBytes);
    // A segment is listed before it is written, so that recovery notices if its file is missing.
    Manifest newManifest = segments.rollIfFull(paddedBytes) ? createManifest(address) : null;
    Manifest seal = createSeal(records, address + paddedBytes);
    Batch batch = new Batch(records, segments.getHead(), address, paddedBytes, seal);
    batch.segment().endAddress += paddedBytes;
    segments.prepareSpareIfNeeded();
    scheduler.runOnSyncThread(
        () -> {
          if (newManifest != null) {
            manifestStore.write(newManifest);
          }
          writeBatch(batch);
        });
  }

  private Manifest createManifest(long sealedAddress) {
    manifest =
        manifest.createSuccessor(
            sealedAddress,
            durablePosition,
            manifest.condition(),
            Segment.toReferences(segments.getSegments()));
    return manifest;
  }

  /** Returns the manifest that holds once {@code records} are durable up to {@code endAddress}. */
  private Manifest createSeal(List<LogRecord> records, long endAddress) {
    boolean isMarkedIntact =
        records.stream().anyMatch(record -> record.kind == LogRecord.Kind.INTACT);
    manifest =
        manifest.createSuccessor(
            endAddress,
            records.getLast().position,
            isMarkedIntact ? Condition.INTACT : manifest.condition(),
            manifest.segments());
    return manifest;
  }

  private void writeBatch(Batch batch) throws IOException {
    int writeBytes = batch.paddedBytes() + blockBytes;
    if (writeBuffer.capacity() < writeBytes) {
      int capacity = Math.max(writeBytes, Math.min(2 * writeBytes, maxBatchBytes + blockBytes));
      writeBuffer = Blocks.allocateBuffer(Arena.ofAuto(), capacity, blockBytes);
    }
    writeBuffer.clear().limit(batch.paddedBytes());
    BatchHeader.encodeBatch(writeBuffer, batch.records(), nonce, batch.address());
    batch.segment().summary.addBatch(writeBuffer, requireNonNull(BatchHeader.decode(writeBuffer)));
    BatchParity.writeParity(writeBuffer.limit(writeBytes), blockBytes);
    cache.onWritten(batch.address(), writeBuffer, batch.paddedBytes());
    DiskFile file = batch.segment().file.handle();
    file.write(batch.address() - batch.segment().startAddress, writeBuffer);
    // The fsync is its own task, so that a simulator can crash between the two.
    scheduler.runOnSyncThread(
        () -> {
          file.sync();
          batchSyncCount.incrementAndGet();
          if (batch.isFirstOfSegment() || batch.address() == openedAddress) {
            manifestStore.write(batch.seal());
          } else {
            manifestStore.overwriteOlderFile(batch.seal());
          }
          identity.recordProgress(openedGeneration, batch.seal().generation());
          scheduler.runOnEventLoop(() -> completeBatch(batch));
        });
  }

  private void completeBatch(Batch batch) {
    for (LogRecord record : batch.records()) {
      unsyncedBytes -= record.getEncodedBytes();
      if (record.kind == LogRecord.Kind.APPEND) {
        cache.onDurable(record, batch.segment());
      }
    }
    durableCount += batch.records().size();
    durablePosition = batch.records().getLast().position;
    isWriting = false;
    Runnable callback = barrierCallback;
    if (callback != null && durableCount >= barrierCount) {
      barrierCallback = null;
      callback.run();
    }
    batchHandler.run();
    startNextWrite();
  }
}
