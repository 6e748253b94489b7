package dev.dockslip.engine.key;

import dev.dockslip.engine.history.JournalLink;
import dev.dockslip.engine.input.InboxQuota;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.SectionedRow;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowReader;
import org.jspecify.annotations.Nullable;

/** A key's main row: its place in the journal, what it waits for, and its inline data. */
public final class KeyRow {
  /** Ends an {@link #error} that describes an unresolved call. */
  public static final String UNRESOLVED_CALL_SUFFIX = "must be resolved";

  /** Starts an {@link #error} that lists the calls that a restore or recovery has lost. */
  public static final String LOST_CALL_PREFIX = "the key has lost calls";

  private static final int HAS_OPEN_INVOCATION = 1;
  private static final int WAITING_FOR_CALL = 1 << 1;
  private static final int SUSPENDED = 1 << 2;
  private static final int PAUSED_BY_OPERATOR = 1 << 3;

  /** The bits of the flags from here on hold {@link #skipLength}. */
  private static final int SKIP_LENGTH_SHIFT = 4;

  /** The square root of a page of 100 records, which minimizes its serial reads. */
  private static final int MAX_SKIP_LENGTH = 10;

  private static final SectionedRow ABSENT = new SectionedRow(RowWriter.EMPTY_VALUE, 0, 0, 0);

  public final KeyId id;

  /** Which indexes list the stored row. */
  boolean wasRunnable;

  boolean wasPaused;
  public long storedBlockedDueTime;
  boolean hadOwnRows;

  /** The stored row: its journal link and status, its data, and further fields. */
  public SectionedRow stored = ABSENT;

  public KeyData data;

  /** A lower bound on the log index of the key's latest record, or 0. */
  public long lastRecordIndex;

  /**
   * No record of the key's journal has a lower {@link #lastRecordIndex}; those of a deleted key do.
   * Until the key has a record, it is the index of the entry that created the row.
   */
  public long firstRecordIndex;

  /** What {@link #lastRecordIndex} was {@link #skipLength} of the key's log entries ago. */
  long skipIndex;

  /** 0 if there is no {@link #skipIndex}. */
  int skipLength;

  /** The time of the key's {@link Table#TIMER_HINT} row, or 0. */
  public long hintTime;

  /** The inbox holds the sequences from the head, inclusive, to the tail, exclusive. */
  public long inboxHead;

  public long inboxTail;

  /** The size of the inbox's rows. It omits those of format 1. */
  public long inboxBytes;

  /** The part of {@link #inboxBytes} that arrived at a full inbox. See {@link InboxQuota}. */
  public long excessInboxBytes;

  public boolean hasOpenInvocation;
  public boolean isWaitingForCall;

  /** Whether an operator or a failure has paused the key. */
  public boolean isPausedUntilCommand;

  /** Implies {@link #isPausedUntilCommand}. */
  public boolean isPausedByOperator;

  public int expiredCallCount;
  public String error = "";

  /** Decodes {@code value}, or creates a new key if it is null. */
  public KeyRow(KeyId id, byte @Nullable [] value, RowReader rows, RowDictionary dictionary) {
    this.id = id;
    if (value == null) {
      data = new KeyData(id, rows, dictionary);
    } else {
      ByteReader reader = new ByteReader(value);
      readHead(reader);
      int dataOffset = reader.getOffset();
      data = new KeyData(id, rows, dictionary, reader);
      int dataEndOffset = reader.getOffset();
      firstRecordIndex = reader.hasRemaining() ? reader.readVarint() : 0;
      if (reader.hasRemaining()) {
        inboxBytes = reader.readVarint();
        excessInboxBytes = reader.readVarint();
      }
      stored = new SectionedRow(value, dataOffset, dataEndOffset, value.length);
    }
    markUnchanged();
  }

  /** Decodes the link from the first section of a row. */
  public static JournalLink readLink(KeyId id, byte[] head) {
    KeyRow row = new KeyRow(id, null, RowReader.EMPTY, RowDictionary.EMPTY);
    row.readHead(new ByteReader(head));
    return new JournalLink(row.lastRecordIndex, row.skipIndex, row.skipLength);
  }

  private void readHead(ByteReader reader) {
    lastRecordIndex = reader.readVarint();
    hintTime = reader.readVarint();
    int flags = reader.readByte();
    skipLength = (flags & 0xff) >>> SKIP_LENGTH_SHIFT;
    skipIndex = skipLength == 0 ? 0 : lastRecordIndex - reader.readVarint();
    hasOpenInvocation = (flags & HAS_OPEN_INVOCATION) != 0;
    isWaitingForCall = (flags & WAITING_FOR_CALL) != 0;
    isPausedUntilCommand = (flags & SUSPENDED) != 0;
    isPausedByOperator = (flags & PAUSED_BY_OPERATOR) != 0;
    inboxHead = reader.readVarint();
    inboxTail = reader.readVarint();
    expiredCallCount = reader.readVarintAsInt();
    error = reader.readString();
  }

  /** Declares that the row equals the stored one. */
  void markUnchanged() {
    data.getRows().clear();
    wasRunnable = isRunnable();
    wasPaused = isPaused();
    hadOwnRows = data.hasOwnRows();
    storedBlockedDueTime = getBlockedDueTime();
  }

  /** Encodes the row, with {@code writer} as its empty buffer. */
  SectionedRow encode(ByteWriter writer) {
    int flags =
        (hasOpenInvocation ? HAS_OPEN_INVOCATION : 0)
            | (isWaitingForCall ? WAITING_FOR_CALL : 0)
            | (isPausedUntilCommand ? SUSPENDED : 0)
            | (isPausedByOperator ? PAUSED_BY_OPERATOR : 0)
            | (skipLength << SKIP_LENGTH_SHIFT);
    writer.writeVarint(lastRecordIndex).writeVarint(hintTime).writeByte(flags);
    if (skipLength > 0) {
      writer.writeVarint(lastRecordIndex - skipIndex);
    }
    writer
        .writeVarint(inboxHead)
        .writeVarint(inboxTail)
        .writeVarint(expiredCallCount)
        .writeString(error);
    int dataOffset = writer.getSize();
    data.writeTo(writer);
    return finishEncoding(writer, dataOffset);
  }

  /** Encodes the row with its stored first two sections, for which it needs no dictionary. */
  public SectionedRow encodeWithStoredData() {
    int[] endOffsets = stored.endOffsets();
    return finishEncoding(
        new ByteWriter().writeRaw(stored.bytes(), 0, endOffsets[1]), endOffsets[0]);
  }

  private SectionedRow finishEncoding(ByteWriter writer, int dataOffset) {
    int dataEndOffset = writer.getSize();
    writer.writeVarint(firstRecordIndex);
    if (inboxBytes != 0) {
      writer.writeVarint(inboxBytes).writeVarint(excessInboxBytes);
    }
    return new SectionedRow(writer.toByteArray(), dataOffset, dataEndOffset, writer.getSize());
  }

  /** Returns why the key is paused or its last run failed, or an empty string. */
  public String describeError() {
    String description =
        isPausedByOperator && !hasLostCalls()
            ? "paused by an operator" + (error.isEmpty() ? "" : "; last error: " + error)
            : error;
    return expiredCallCount == 0 || error.endsWith(UNRESOLVED_CALL_SUFFIX)
        ? description
        : description
            + "; the key also has a call with an unknown outcome, which "
            + UNRESOLVED_CALL_SUFFIX;
  }

  /** Returns whether the key is paused for lost calls. Only a command replaces that error. */
  public boolean hasLostCalls() {
    return isPausedByOperator && error.startsWith(LOST_CALL_PREFIX);
  }

  /** Makes the entry with {@code estimatedIndex} the head of the key's journal. */
  public void extendJournal(long estimatedIndex) {
    if (lastRecordIndex == 0) {
      firstRecordIndex = estimatedIndex;
    } else if (lastRecordIndex != estimatedIndex) {
      skipLength = skipLength % MAX_SKIP_LENGTH + 1;
      if (skipLength == 1) {
        skipIndex = lastRecordIndex;
      }
    }
    lastRecordIndex = estimatedIndex;
  }

  public void clearJournal() {
    lastRecordIndex = 0;
    skipLength = 0;
  }

  /**
   * Returns the time of the key's {@link Table#BLOCKED_TIMER} row, or {@link TimeIndex#NO_TIME}.
   */
  public long getBlockedDueTime() {
    return hintTime == 0 ? data.getFirstDueTime() : TimeIndex.NO_TIME;
  }

  /**
   * Subtracts an item from the inbox's size, and returns the part that has counted toward the
   * quota.
   */
  public long removeInboxBytes(int byteCount) {
    long excessBytes = Math.min(excessInboxBytes, byteCount);
    excessInboxBytes -= excessBytes;
    inboxBytes = Math.max(0, inboxBytes - byteCount);
    return byteCount - excessBytes;
  }

  public long getInboxSize() {
    return inboxTail - inboxHead;
  }

  public boolean isPaused() {
    return isPausedUntilCommand || expiredCallCount > 0;
  }

  /** Returns whether a new input has to wait. */
  public boolean isBusy() {
    return hasOpenInvocation || getInboxSize() > 0 || isPaused();
  }

  /** Returns whether an input that has waited can run now. */
  public boolean isRunnable() {
    return isBusy() && !isPaused() && !isWaitingForCall;
  }

  /** Returns whether the key needs no row. */
  public boolean isEmpty() {
    return lastRecordIndex == 0 && !isBusy() && data.isEmpty();
  }
}
