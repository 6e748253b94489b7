package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.engine.call.CallRecord;
import dev.dockslip.protocol.ByteWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the call records of all of a node's partitions in batches. A batch replaces the open
 * object with a longer one, so that the archive gets about one object per second and not per call.
 * An object whose write has failed or is still in progress is never written again, because the
 * earlier write could take effect last. Runs on the event loop.
 */
final class CallRecordUploader {
  /** Bounds a node's requests, and the syncs that a directory adds to those of the log. */
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An object of this size takes no further batch. */
  private static final int FULL_OBJECT_BYTES = 32 << 10;

  /** While writes fail, the oldest records are dropped beyond this count. */
  private static final int MAX_PENDING_COUNT = 1 << 16;

  private record PendingRecord(
      long timelineId, CallRecord record, long submitNanos, Runnable callback) {}

  private static final class OpenObject {
    final CallRecordStore.Item item;
    final long openNanos;
    final ByteWriter records = new ByteWriter();
    boolean isWriting;

    /** Whether the store is known to have the timeline's own object. */
    boolean hasTimeline;

    OpenObject(CallRecordStore.Item item, long openNanos) {
      this.item = item;
      this.openNanos = openNanos;
    }
  }

  private final Archive archive;
  private final CallRecordStore store;
  private final int nodeId;
  private final UploadEnvironment environment;

  /** How long a batch waits for the previous write, before it goes to a new object. */
  private final long maxWriteWaitNanos;

  private final Deque<PendingRecord> pendingRecords = new ArrayDeque<>();
  private @Nullable OpenObject openObject;
  private int writeCount;
  private boolean hasFailed;
  private long lastWriteNanos;

  /** The earliest scheduled {@link #startWriteIfDue}, or null. */
  private @Nullable Long scheduledNanos;

  CallRecordUploader(Archive archive, int nodeId, Duration timeout, UploadEnvironment environment) {
    this.archive = archive;
    store = archive.getCallRecords();
    this.nodeId = nodeId;
    this.environment = environment;
    maxWriteWaitNanos =
        Math.max(
            MIN_WRITE_INTERVAL_NANOS, timeout.toNanos() / UploadEnvironment.MAX_CALL_WRITE_COUNT);
    lastWriteNanos = getNanoTime() - MIN_WRITE_INTERVAL_NANOS;
  }

  /** Runs {@code callback} once {@code record} is stored, and never if it is dropped. */
  void addRecord(long timelineId, CallRecord record, Runnable callback) {
    pendingRecords.add(new PendingRecord(timelineId, record, getNanoTime(), callback));
    scheduleWrite();
  }

  /** Even a write that is due is scheduled, so that the calls of one commit share it. */
  private void scheduleWrite() {
    dropOldRecords();
    long dueNanos = getDueNanos();
    if (canWrite() && (scheduledNanos == null || dueNanos - scheduledNanos < 0)) {
      scheduledNanos = dueNanos;
      environment
          .eventLoop()
          .schedule(Math.max(0, dueNanos - getNanoTime()), () -> startWriteIfDue(dueNanos));
    }
  }

  private void startWriteIfDue(long dueNanos) {
    if (scheduledNanos != null && scheduledNanos == dueNanos) {
      scheduledNanos = null;
      dropOldRecords();
      if (canWrite() && getNanoTime() - getDueNanos() >= 0) {
        startWrite();
      }
      scheduleWrite();
    }
  }

  private boolean canWrite() {
    return !pendingRecords.isEmpty() && writeCount < UploadEnvironment.MAX_CALL_WRITE_COUNT;
  }

  private long getDueNanos() {
    if (openObject != null && openObject.isWriting) {
      return lastWriteNanos + maxWriteWaitNanos;
    }
    return lastWriteNanos + (hasFailed ? RETRY_DELAY_NANOS : MIN_WRITE_INTERVAL_NANOS);
  }

  private void dropOldRecords() {
    long minNanos = getNanoTime() - CallRecordStore.OBJECT_WINDOW.toNanos();
    while (!pendingRecords.isEmpty()
        && (pendingRecords.size() > MAX_PENDING_COUNT
            || pendingRecords.element().submitNanos() - minNanos < 0)) {
      pendingRecords.remove();
    }
  }

  private void startWrite() {
    long timelineId = pendingRecords.element().timelineId();
    List<PendingRecord> batch = new ArrayList<>();
    long maxTime = 0;
    while (!pendingRecords.isEmpty() && pendingRecords.element().timelineId() == timelineId) {
      batch.add(pendingRecords.remove());
      maxTime = Math.max(maxTime, batch.getLast().record().recordTime());
    }
    OpenObject object = selectObject(timelineId, maxTime);
    batch.forEach(pending -> pending.record().writeTo(object.records));
    boolean checksTimeline =
        openObject == null || openObject.item.timelineId() != timelineId || !openObject.hasTimeline;
    openObject = object;
    object.hasTimeline = !checksTimeline;
    object.isWriting = true;
    writeCount++;
    lastWriteNanos = getNanoTime();
    environment.runRequest(
        environment.callExecutor(),
        () -> {
          if (checksTimeline) {
            // A restore takes a timeline that has only other objects for damaged.
            var _ = archive.readTimeline(timelineId);
          }
          store.writeRecords(object.item.name(), object.records);
          return true;
        },
        _ -> {
          object.isWriting = false;
          object.hasTimeline = true;
          finishWrite(/* isFailure= */ false);
          batch.forEach(pending -> pending.callback().run());
        },
        // The partitions' uploaders report a failing store.
        _ -> {
          if (object.equals(openObject)) {
            openObject = null;
          }
          batch.reversed().forEach(pendingRecords::addFirst);
          finishWrite(/* isFailure= */ true);
        });
  }

  private OpenObject selectObject(long timelineId, long maxTime) {
    OpenObject object = openObject;
    if (object != null
        && !object.isWriting
        && object.item.timelineId() == timelineId
        && object.item.endTime() > maxTime
        && object.records.getSize() < FULL_OBJECT_BYTES
        && getNanoTime() - object.openNanos < CallRecordStore.OBJECT_WINDOW.toNanos()) {
      return object;
    }
    long endTime = maxTime + CallRecordStore.OBJECT_WINDOW.toMillis();
    return new OpenObject(
        store.createItem(timelineId, nodeId, endTime, environment.random().nextLong()),
        getNanoTime());
  }

  private void finishWrite(boolean isFailure) {
    writeCount--;
    hasFailed = isFailure;
    scheduleWrite();
  }

  private long getNanoTime() {
    return environment.eventLoop().getNanoTime();
  }
}
