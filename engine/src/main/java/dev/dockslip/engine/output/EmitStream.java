package dev.dockslip.engine.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The emits of one output, or the messages to one partition, numbered from 1 without gaps. They are
 * stored as rows, in blocks of one log entry each, until every subscriber has acknowledged them.
 * Most blocks are deleted before a checkpoint; the rest go to disk and into snapshots like any
 * other row, so a lagging subscriber never pins the log. Its sequences are what {@link
 * EmitSequences} calls positions.
 */
public final class EmitStream {
  /** Bounds the search for the block that holds a sequence. */
  private static final int MAX_BLOCK_EMIT_COUNT = 1024;

  /**
   * A block ends once its entry has grown by this much. Emits repeat parts of their records, and
   * LZ4 refers back by at most 64 KiB. See journal/replica-costs.md.
   */
  private static final int MAX_BLOCK_SPAN_BYTES = 32 << 10;

  /** A smaller block would not save what its row costs. */
  private static final int MIN_EARLY_BLOCK_BYTES = 4 << 10;

  /** An upper bound on the encoding of a row or a cursor, apart from names and emits. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** A subscriber's cursor, and the epoch of the consumer that may move it. */
  public record Cursor(long epoch, long sequence) {}

  /** The owner of a stream, which schedules its writes. */
  interface Listener {
    /** Must have {@link #flush} called before the open log entry is sealed. */
    void onChanged(EmitStream stream);

    /** Must have {@link #trimBlocks} called until it returns false. */
    void onCursorReleased(EmitStream stream);
  }

  private final String name;
  private final int blockOverheadBytes;
  private final Journal journal;
  private final EngineLimits limits;
  private final Listener listener;

  private final Map<String, Cursor> cursors = new TreeMap<>();

  private StreamHistory history = new StreamHistory();
  private final long ownHistoryId;

  private Runnable commitListener = () -> {};

  /** Null between blocks, because a node has an outbox for each pair of partitions. */
  private @Nullable ByteWriter openBlock;

  private int openEmitCount;
  private int lastBlockBytes;

  /** The size of the open entry when {@link #openBlock} began. */
  private long blockStartEntryBytes;

  private int streamRowBytes;
  private boolean isChanged;
  private long lastSequence;
  private long committedSequence;
  private long lastEpoch;

  /** The emits up to here are deleted. Always the end of a block. */
  private long trimmedSequence;

  /**
   * Loads a stream.
   *
   * @param randomId makes the {@link StreamHistory} id of the emits that this instance appends
   * @param rangeRecoveryId the recovery in whose range the sequences continue, if the stream is
   *     empty or has not been loaded since a recovery, or 0
   */
  EmitStream(
      String name,
      long randomId,
      int rangeRecoveryId,
      List<String> declaredSubscribers,
      Journal journal,
      EngineLimits limits,
      Listener listener) {
    this.name = name;
    blockOverheadBytes = createBlockKey(0).length + Integer.BYTES;
    this.journal = journal;
    this.limits = limits;
    this.listener = listener;
    byte[] value = journal.get(createStreamKey());
    if (value != null) {
      StreamRow row = StreamRow.decode(value);
      streamRowBytes = value.length;
      lastSequence = row.getLastSequence();
      trimmedSequence = row.trimmedSequence;
      lastEpoch = row.lastEpoch;
      history = row.history;
      cursors.putAll(row.getCursors());
    }
    committedSequence = lastSequence;
    declaredSubscribers.forEach(
        subscriber -> cursors.putIfAbsent(subscriber, new Cursor(0, trimmedSequence)));
    long firstEpoch = journal.getHeader().getIdRangeStart();
    boolean isFirstSinceRecovery = lastEpoch < firstEpoch;
    // A new stream may have the name and the partition id of one that the recovery has lost.
    ownHistoryId =
        randomId == StreamHistory.NO_ID
            ? randomId
            : EmitSequences.createHistoryId(
                randomId,
                history.getId(lastSequence + 1),
                lastSequence,
                isFirstSinceRecovery || lastSequence == 0 ? rangeRecoveryId : 0);
    if (isFirstSinceRecovery) {
      // The row keeps the new range for later leaders, even if this one appends nothing.
      history.assignId(lastSequence + 1, ownHistoryId);
      lastEpoch = firstEpoch;
      cursors.replaceAll((_, cursor) -> new Cursor(0, cursor.sequence()));
    }
  }

  /**
   * Refuses a cursor that is not at a committed emit of this stream, because its reader would skip
   * emits. A {@code sequence} before the kept emits is not checked.
   */
  void checkCursor(long sequence, long historyId) {
    if (sequence < trimmedSequence
        || (sequence <= committedSequence && history.getId(sequence) == historyId)) {
      return;
    }
    OptionalLong rangeEnd = history.findRangeEnd(historyId);
    long lastSharedSequence = Math.min(rangeEnd.orElse(0), committedSequence);
    throw new RequestException(
        ErrorCode.CONFLICT,
        rangeEnd.isPresent() && sequence > lastSharedSequence
            ? "the cursor at sequence %d is too new: its history %d of output '%s' ends at sequence %d; if a forced recovery or a restore lost the later emits, set the stored cursor to that sequence or delete it"
                .formatted(
                    EmitSequences.toSequence(sequence, historyId),
                    historyId,
                    name,
                    EmitSequences.toSequence(lastSharedSequence, historyId))
            : "the cursor at sequence %d of history %d does not belong to output '%s': it is from another cluster, output or partition, or a forced recovery or a restore lost its emits; delete the stored cursor to resume from the acknowledged one"
                .formatted(EmitSequences.toSequence(sequence, historyId), historyId, name));
  }

  /**
   * Returns the history id of a cursor at {@code sequence}, which is not before the trimmed one.
   */
  long getHistoryId(long sequence) {
    return history.getId(sequence);
  }

  /**
   * Returns the last position whose sequence is at most {@code sequence}; see {@link
   * EmitSequences}.
   */
  long findPosition(long sequence) {
    return history.findPosition(sequence);
  }

  /** Returns the history id of a cursor that has passed the result of {@link #readEmits}. */
  long getHistoryIdAfterRead(long afterSequence) {
    return history.getId(Math.min(afterSequence + 1, committedSequence));
  }

  /** Sets what runs when more emits have committed. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public long getCommittedSequence() {
    return committedSequence;
  }

  public long getTrimmedSequence() {
    return trimmedSequence;
  }

  public Map<String, Cursor> getCursors() {
    return Collections.unmodifiableMap(cursors);
  }

  /** Appends {@code emit} of {@code sender}, and returns its stored size. */
  public int append(KeyId sender, Emit emit) {
    if (openBlock == null) {
      openBlock = new ByteWriter(lastBlockBytes + lastBlockBytes / 4);
      history.assignId(lastSequence + 1, ownHistoryId);
      markChanged();
      blockStartEntryBytes = journal.getOpenEntryBytes();
    }
    int previousBytes = openBlock.getSize();
    emit.writeTo(openBlock);
    int byteCount = openBlock.getSize() - previousBytes;
    journal.reserveBytes(byteCount);
    long blockStart = lastSequence - openEmitCount + 1;
    journal
        .getBacklogSamples()
        .attributeBytes(
            sender,
            byteCount + (openEmitCount == 0 ? blockOverheadBytes : 0),
            () -> createBlockKey(blockStart));
    lastSequence++;
    openEmitCount++;
    if (isBlockComplete(openBlock.getSize())) {
      closeBlock(openBlock);
    }
    return byteCount;
  }

  /** See {@link ClaimConditions}. */
  long getClaimCondition(String subscriber) {
    Cursor cursor = cursors.get(subscriber);
    if (cursor != null) {
      return cursor.epoch();
    }
    return ClaimConditions.forAbsentSubscription(lastEpoch);
  }

  /** Gives {@code subscriber} a new epoch. A new subscriber starts with the oldest kept emit. */
  Cursor claimCursor(String subscriber) {
    return assignEpoch(subscriber, ++lastEpoch);
  }

  /** Like {@link #claimCursor}, with an epoch that shows that no consumer holds the cursor. */
  Cursor createCursor(String subscriber) {
    return assignEpoch(subscriber, ClaimConditions.forCreatedSubscription(++lastEpoch));
  }

  private Cursor assignEpoch(String subscriber, long epoch) {
    Cursor previous = cursors.get(subscriber);
    Cursor cursor = new Cursor(epoch, previous == null ? trimmedSequence : previous.sequence());
    cursors.put(subscriber, cursor);
    journal.reserveBytes(subscriber.getBytes(UTF_8).length + ROW_OVERHEAD_BYTES);
    markChanged();
    return cursor;
  }

  /** Adds a subscriber without a claim, after a {@code sequence} that is kept. */
  public void addCursor(String subscriber, Cursor cursor) {
    cursors.put(subscriber, cursor);
    journal.reserveBytes(ROW_OVERHEAD_BYTES);
    markChanged();
  }

  public void advanceCursor(String subscriber, long sequence) {
    advanceCursor(
        subscriber, new Cursor(requireNonNull(cursors.get(subscriber)).epoch(), sequence));
  }

  public void advanceCursor(String subscriber, Cursor next) {
    if (next.sequence() > requireNonNull(cursors.get(subscriber)).sequence()) {
      cursors.put(subscriber, next);
      markChanged();
      listener.onCursorReleased(this);
    }
  }

  /** Deletes a page of the emits up to {@code sequence}, and returns whether some remain. */
  public boolean discardEmits(long sequence) {
    return trimBlocksUpTo(Math.min(sequence, committedSequence));
  }

  void removeCursor(String subscriber) {
    cursors.remove(subscriber);
    markChanged();
    listener.onCursorReleased(this);
  }

  /**
   * Returns about {@code maxBytes} of committed emits after {@code afterSequence}, which is kept.
   * They all have one history id.
   */
  public byte[] readEmits(long afterSequence, int maxBytes) {
    List<ByteBuffer> parts = new ArrayList<>();
    int byteCount = 0;
    long sequence = afterSequence;
    long endSequence = Math.min(committedSequence, history.getRangeEnd(afterSequence + 1));
    while (sequence < endSequence && byteCount < maxBytes) {
      long blockStart = sequence + 1;
      byte[] block = journal.get(createBlockKey(blockStart));
      if (block == null) {
        blockStart = findBlockStart(blockStart);
        block = journal.getExisting(createBlockKey(blockStart));
      }
      ByteReader reader = readBlock(block);
      for (long skipped = blockStart; skipped <= sequence; skipped++) {
        Emit.readFrom(reader);
      }
      int length = block.length - Integer.BYTES - reader.getOffset();
      parts.add(ByteBuffer.wrap(block, reader.getOffset(), length));
      byteCount += length;
      sequence = blockStart + getEmitCount(block) - 1;
    }
    ByteBuffer emits = ByteBuffer.allocate(byteCount);
    parts.forEach(emits::put);
    return emits.array();
  }

  /** Writes the open block and the cursors. */
  void flush() {
    isChanged = false;
    if (openBlock != null) {
      closeBlock(openBlock);
    }
    history.trimBefore(trimmedSequence);
    byte[] value = StreamRow.encode(lastSequence, trimmedSequence, lastEpoch, history, cursors);
    journal.put(createStreamKey(), value);
    streamRowBytes = value.length;
    long flushedSequence = lastSequence;
    journal.afterCommit(
        () -> {
          committedSequence = flushedSequence;
          commitListener.run();
        });
  }

  /** Reserves the stream's row and the key of a block in the open entry. */
  private void markChanged() {
    if (!isChanged) {
      isChanged = true;
      journal.reserveBytes(streamRowBytes + 2L * (name.length() + ROW_OVERHEAD_BYTES));
      listener.onChanged(this);
    }
  }

  private boolean isBlockComplete(int blockBytes) {
    return openEmitCount == MAX_BLOCK_EMIT_COUNT
        || blockBytes >= limits.maxBlockBytes()
        || (blockBytes >= MIN_EARLY_BLOCK_BYTES
            && journal.getOpenEntryBytes() - blockStartEntryBytes >= MAX_BLOCK_SPAN_BYTES);
  }

  /** A block's row is its emits followed by their count, keyed by its first sequence. */
  private void closeBlock(ByteWriter block) {
    journal.reserveBytes(-block.getSize());
    journal.putBacklog(
        createBlockKey(lastSequence - openEmitCount + 1), block.writeInt(openEmitCount));
    lastBlockBytes = Math.min(block.getSize(), limits.maxBlockBytes());
    openBlock = null;
    openEmitCount = 0;
  }

  /**
   * Deletes a page of acknowledged blocks, and returns whether more may remain. Without
   * subscribers, everything is kept.
   */
  boolean trimBlocks() {
    return trimBlocksUpTo(cursors.values().stream().mapToLong(Cursor::sequence).min().orElse(0));
  }

  /**
   * Deletes the oldest block of a stream without subscribers, if all its emits are obsolete, and
   * returns whether it did.
   */
  boolean trimObsoleteBlock(Predicate<Emit> isObsolete) {
    if (!cursors.isEmpty() || trimmedSequence == committedSequence) {
      return false;
    }
    byte[] block = journal.getExisting(createBlockKey(trimmedSequence + 1));
    for (ByteReader reader = readBlock(block); reader.hasRemaining(); ) {
      if (!isObsolete.test(Emit.readFrom(reader))) {
        return false;
      }
    }
    trimBlocksUpTo(trimmedSequence + getEmitCount(block));
    return true;
  }

  private boolean trimBlocksUpTo(long acknowledgedSequence) {
    for (int count = 0; trimmedSequence < acknowledgedSequence; count++) {
      if (count == limits.pageRowCount()) {
        return true;
      }
      byte[] key = createBlockKey(trimmedSequence + 1);
      long blockEnd = trimmedSequence + getEmitCount(journal.getExisting(key));
      if (blockEnd > acknowledgedSequence) {
        break;
      }
      journal.removeBacklog(key);
      trimmedSequence = blockEnd;
      markChanged();
    }
    return false;
  }

  /** Returns the start of each block's row key. The block's first sequence follows. */
  public byte[] getBlockPrefix() {
    return Table.STREAM_BLOCK.startKey().writeString(name).toByteArray();
  }

  private long findBlockStart(long sequence) {
    byte[] prefix = getBlockPrefix();
    long[] blockStart = {0};
    journal.scan(
        prefix,
        createBlockKey(Math.max(trimmedSequence, sequence - MAX_BLOCK_EMIT_COUNT) + 1),
        (key, block) -> {
          blockStart[0] = new ByteReader(key, prefix.length, Long.BYTES).readLong();
          return blockStart[0] + getEmitCount(block) <= sequence;
        });
    return blockStart[0];
  }

  /** Returns the row {@code block} with placeholders for some emits, or null if none matches. */
  public static byte @Nullable [] eraseEmits(byte[] block, Predicate<Emit> condition) {
    ByteWriter writer = new ByteWriter(block.length);
    boolean hasChange = false;
    for (ByteReader reader = readBlock(block); reader.hasRemaining(); ) {
      Emit emit = Emit.readFrom(reader);
      boolean isErased = !emit.isErased() && condition.test(emit);
      (isErased ? Emit.ERASED : emit).writeTo(writer);
      hasChange |= isErased;
    }
    return hasChange ? writer.writeInt(getEmitCount(block)).toByteArray() : null;
  }

  /** Returns a reader of the emits in the row {@code block}. */
  public static ByteReader readBlock(byte[] block) {
    return new ByteReader(block, 0, block.length - Integer.BYTES);
  }

  private static int getEmitCount(byte[] block) {
    return new ByteReader(block, block.length - Integer.BYTES, Integer.BYTES).readInt();
  }

  private byte[] createStreamKey() {
    return Table.STREAM.startKey().writeString(name).toByteArray();
  }

  private byte[] createBlockKey(long firstSequence) {
    return Table.STREAM_BLOCK.startKey().writeString(name).writeLong(firstSequence).toByteArray();
  }
}
