package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.IdRanges;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import org.jspecify.annotations.Nullable;

/** The counters of a partition. Every log entry stores them. */
public final class PartitionHeader {
  /** The version of all row formats. */
  private static final int FORMAT_VERSION = 1;

  /** More than a partition runs in a month at full speed. */
  private static final long MAX_LOST_INVOCATION_COUNT = 1L << 40;

  /** No {@link KeyId} has an empty key type, so this collides with no main row. */
  private static final byte[] ROW_KEY = {RowCache.POINT_ROW_TAG, 0};

  /** What a restore from the archive has verified. The ordinal is stored. */
  private enum Restore {
    NONE,
    /** No message is lost or repeated. */
    CONSISTENT,
    /** Also, the rows have every call that waited for the archive before it was sent. */
    COMPLETE
  }

  /** Epoch milliseconds; never decreases. */
  public long time;

  /** The time of the partition's first invocation, or 0 before it. All ids derive from it. */
  public long firstInvocationTime;

  public long lastInvocationId;
  public long lastCallSequence;

  /** The bytes that count toward the backlog quota. */
  public long backlogBytes;

  /** Their distribution over the tables. */
  public final BacklogParts backlogParts = new BacklogParts();

  public long pausedKeyCount;

  /** No timer hint is earlier than this, so a scan skips the tombstones of fired hints. */
  public long firstHintTime;

  /** From format 5 on, the time up to which hints are still the backlog of an outage, or 0. */
  public long overdueHintTime;

  /** No input that was submitted before this time is still to be admitted. */
  public long inputWatermark;

  /** After an outage, {@link #inputWatermark} does not advance until this time. */
  public long watermarkHoldEndTime;

  /** Whether the cluster has had a message between keys, so that outboxes bound the watermark. */
  public boolean expectsMessages;

  /** The first day since the epoch that may have {@link Table#IDEMPOTENCY_KEY} rows, or 0. */
  public long firstIdempotencyDay;

  /** The id of the last forced recovery or restore that these rows reflect, or 0. */
  public int recoveryId;

  /** Whether calls wait for an operator, after a forced recovery or a restore. */
  public boolean areCallsSuspended;

  /** Whether messages wait with the calls, as they do after any recovery since format 3. */
  private boolean suspendsMessages;

  /** Whether {@link Table#BLOCKED_TIMER} is known to be complete. Format 1 had no such table. */
  public boolean hasBlockedTimerIndex = true;

  /** Whether {@link Table#KEY_INDEX} is known to be complete. Formats 1 to 3 had no such table. */
  public boolean hasKeyIndex = true;

  /**
   * What the child of a split adds to a log index to get a record index. Lower record indexes are
   * those of its ancestors.
   */
  public long recordIndexOffset;

  /** The dead letters that the ancestors of such a child had emitted at its cutover. */
  public long inheritedLetterCount;

  private long skippedInvocationIdCount;

  /** Describes the recovery with {@link #recoveryId}. */
  private Restore restore = Restore.NONE;

  /**
   * Applies a recovery, unless it is known. It may have lost invocations, whose ids must not
   * return.
   */
  public void recordRecovery(int id) {
    if (id > recoveryId) {
      recoveryId = id;
      restore = Restore.NONE;
      areCallsSuspended = true;
      suspendsMessages = true;
      long distance = getIdRangeStart() - lastInvocationId;
      long skippedCount = distance > 0 ? distance : MAX_LOST_INVOCATION_COUNT;
      lastInvocationId += skippedCount;
      skippedInvocationIdCount += skippedCount;
    }
  }

  /** Returns whether {@link #recoveryId} is that of a restore from a consistent cut. */
  public boolean isRestored() {
    return restore != Restore.NONE;
  }

  public boolean areMessagesSuspended() {
    return areCallsSuspended && suspendsMessages && restore == Restore.NONE;
  }

  /** Returns whether the calls of services with archived intents wait for an operator too. */
  public boolean areArchivedCallsSuspended() {
    return areCallsSuspended && restore != Restore.COMPLETE;
  }

  /**
   * Applies a restore from a consistent cut to {@code cache}. Messages that an earlier recovery has
   * suspended stay so.
   *
   * @param completeTime the rows have everything that was committed before this time
   * @param isComplete whether they have every call that waited for the archive
   */
  public static void recordRestore(RowCache cache, int id, long completeTime, boolean isComplete) {
    PartitionRows rows = new PartitionRows(cache);
    PartitionHeader header = load(rows);
    Restore restore =
        header.areMessagesSuspended()
            ? Restore.NONE
            : isComplete ? Restore.COMPLETE : Restore.CONSISTENT;
    // The lost interval starts at this time, unless an earlier one is still to be accepted.
    if (!header.areCallsSuspended) {
      header.time = Math.max(header.time, completeTime);
    }
    header.recordRecovery(id);
    header.restore = restore;
    header.save(rows);
  }

  /** Returns a number above all invocation ids and epochs from before the last recovery. */
  public long getIdRangeStart() {
    return IdRanges.getRangeStart(recoveryId);
  }

  /** Returns {@link #time}, or 0 for the child of a split that does not have its keys yet. */
  public long getStateTime(boolean isChild) {
    return isChild && recordIndexOffset == 0 ? 0 : time;
  }

  public long getInvocationCount() {
    return lastInvocationId - skippedInvocationIdCount;
  }

  public static PartitionHeader load(RowReader rows) {
    return decode(rows.get(ROW_KEY));
  }

  /** Decodes the header's row, which is null before the partition's first command. */
  public static PartitionHeader decode(byte @Nullable [] value) {
    PartitionHeader header = new PartitionHeader();
    if (value != null) {
      ByteReader reader = new ByteReader(value);
      int version = reader.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException(
            "rows have format version " + version + "; this release reads " + FORMAT_VERSION);
      }
      header.time = reader.readVarint();
      header.firstInvocationTime = reader.readVarint();
      header.lastInvocationId = reader.readVarint();
      header.lastCallSequence = reader.readVarint();
      header.backlogBytes = reader.readVarint();
      header.pausedKeyCount = reader.readVarint();
      header.firstHintTime = reader.readVarint();
      header.inputWatermark = reader.readVarint();
      header.watermarkHoldEndTime = reader.readVarint();
      // Formats 1 to 3 have two more fields here, which are now 0.
      var _ = reader.readVarint();
      var _ = reader.readVarint();
      header.firstIdempotencyDay = reader.readVarint();
      header.recoveryId = reader.readVarintAsInt();
      header.areCallsSuspended = reader.readBoolean();
      header.skippedInvocationIdCount = reader.hasRemaining() ? reader.readVarint() : 0;
      header.backlogParts.readFrom(reader);
      header.suspendsMessages = reader.hasRemaining() && reader.readBoolean();
      header.hasBlockedTimerIndex = reader.hasRemaining() && reader.readBoolean();
      header.restore = reader.hasRemaining() ? reader.readEnum(Restore.values()) : Restore.NONE;
      header.hasKeyIndex = reader.hasRemaining() && reader.readBoolean();
      if (reader.hasRemaining()) {
        header.recordIndexOffset = reader.readVarint();
        header.inheritedLetterCount = reader.readVarint();
      }
      header.expectsMessages = reader.hasRemaining() && reader.readBoolean();
      header.overdueHintTime = reader.hasRemaining() ? reader.readVarint() : 0;
    }
    return header;
  }

  /**
   * Continues from the {@code parent} of a split. The backlog and the paused keys are not
   * inherited, because the child has counted its own.
   */
  public void inheritFrom(PartitionHeader parent) {
    int restoreId = recoveryId;
    Restore ownRestore = restore;
    time = Math.max(time, parent.time);
    firstInvocationTime = parent.firstInvocationTime;
    lastInvocationId = parent.lastInvocationId;
    skippedInvocationIdCount = parent.lastInvocationId;
    lastCallSequence = parent.lastCallSequence;
    firstHintTime = parent.firstHintTime;
    overdueHintTime = parent.overdueHintTime;
    inputWatermark = parent.inputWatermark;
    watermarkHoldEndTime = parent.watermarkHoldEndTime;
    expectsMessages = parent.expectsMessages;
    firstIdempotencyDay = parent.firstIdempotencyDay;
    recoveryId = parent.recoveryId;
    areCallsSuspended = parent.areCallsSuspended;
    suspendsMessages = parent.suspendsMessages;
    hasBlockedTimerIndex = parent.hasBlockedTimerIndex;
    hasKeyIndex = parent.hasKeyIndex;
    restore = parent.restore;
    // A restore between the cutover and the activation has been recorded in the child alone.
    if (restoreId > recoveryId) {
      boolean wereMessagesSuspended = areMessagesSuspended();
      recordRecovery(restoreId);
      restore = wereMessagesSuspended ? Restore.NONE : ownRestore;
    }
  }

  void save(RowWriter rows) {
    rows.put(ROW_KEY, encode());
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(time)
            .writeVarint(firstInvocationTime)
            .writeVarint(lastInvocationId)
            .writeVarint(lastCallSequence)
            .writeVarint(backlogBytes)
            .writeVarint(pausedKeyCount)
            .writeVarint(firstHintTime)
            .writeVarint(inputWatermark)
            .writeVarint(watermarkHoldEndTime)
            .writeVarint(0)
            .writeVarint(0)
            .writeVarint(firstIdempotencyDay)
            .writeVarint(recoveryId)
            .writeBoolean(areCallsSuspended)
            .writeVarint(skippedInvocationIdCount)
            .writeRaw(backlogParts.encode())
            .writeBoolean(suspendsMessages)
            .writeBoolean(hasBlockedTimerIndex)
            .writeEnum(restore)
            .writeBoolean(hasKeyIndex);
    boolean hasFormat5Fields = expectsMessages || overdueHintTime != 0;
    if (recordIndexOffset != 0 || hasFormat5Fields) {
      writer.writeVarint(recordIndexOffset).writeVarint(inheritedLetterCount);
    }
    if (hasFormat5Fields) {
      writer.writeBoolean(expectsMessages).writeVarint(overdueHintTime);
    }
    return writer.toByteArray();
  }

  public static byte[] getRowKey() {
    return ROW_KEY.clone();
  }
}
