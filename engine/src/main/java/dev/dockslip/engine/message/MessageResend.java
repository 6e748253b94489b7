package dev.dockslip.engine.message;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the messages that a recovered receiver has lost, and that their outbox has deleted, from
 * the sender's log and archive. It searches backward for their entries, and then reads those in
 * order. It stores nothing, since the receiver's position tells a later leader where to continue.
 * See journal/messages-after-recovery.md.
 */
final class MessageResend extends LeaderLogScan {
  private final byte[] blockPrefix;
  private final long lastSequence;
  private final long recordIndexOffset;
  private final int maxBatchBytes;

  /** The entries that have blocks of the outbox, by the first sequence of those. */
  private final NavigableMap<Long, Long> indexesBySequence = new TreeMap<>();

  private boolean isSearching = true;
  private long searchIndex;

  /** The position of the receiver when the current batch began, or before the first. */
  private long receivedSequence;

  /** The latest position that the receiver has reported. Only the partition uses it. */
  private long reportedSequence;

  private List<Emit> messages = new ArrayList<>();
  private long nextSequence;
  private long byteCount;
  private boolean isBatchComplete;

  /** Reads the messages after {@code receivedSequence}, up to {@code lastSequence}. */
  MessageResend(
      LeaderContext context, EmitStream stream, long receivedSequence, long lastSequence) {
    super(context);
    blockPrefix = stream.getBlockPrefix();
    this.lastSequence = lastSequence;
    this.receivedSequence = receivedSequence;
    reportedSequence = receivedSequence;
    nextSequence = receivedSequence + 1;
    recordIndexOffset = context.journal().getHeader().recordIndexOffset;
    searchIndex = recordIndexOffset + context.journal().getCommittedIndex();
    maxBatchBytes = context.limits().maxBlockBytes();
  }

  long getReportedSequence() {
    return reportedSequence;
  }

  void advanceTo(long sequence) {
    reportedSequence = Math.max(reportedSequence, sequence);
  }

  /** Returns the next batch, or else null, and runs {@code completion} once it has read more. */
  @Nullable OutboxBatch pollBatch(Runnable completion) {
    if (isRunning()) {
      return null;
    }
    if (receivedSequence != reportedSequence) {
      receivedSequence = reportedSequence;
      nextSequence = receivedSequence + 1;
      messages = new ArrayList<>();
      byteCount = 0;
      isBatchComplete = false;
    }
    if (!isSearching && (isBatchComplete || findNextEntry() == null)) {
      long previousSequence =
          messages.isEmpty() ? lastSequence : nextSequence - 1 - messages.size();
      return new OutboxBatch(previousSequence, messages, previousSequence > receivedSequence);
    }
    startPage(completion);
    return null;
  }

  @Override
  public long getNextIndex() {
    Map.Entry<Long, Long> next = isSearching ? null : findNextEntry();
    return next == null ? searchIndex : next.getValue();
  }

  @Override
  boolean readEntry(@Nullable Entry entry) {
    NavigableMap<Long, byte[]> blocks = entry == null ? null : listBlocks(entry);
    if (isSearching) {
      if (blocks != null && !blocks.isEmpty()) {
        indexesBySequence.put(blocks.firstKey(), searchIndex);
      }
      isSearching =
          blocks != null
              && indexesBySequence.floorKey(nextSequence) == null
              && --searchIndex > recordIndexOffset;
      return isSearching;
    }
    if (blocks != null && !blocks.isEmpty()) {
      blocks.forEach(this::addMessages);
    } else if (messages.isEmpty()) {
      // The entry has been deleted since the search.
      indexesBySequence.pollFirstEntry();
    } else {
      isBatchComplete = true;
    }
    return !isBatchComplete && findNextEntry() != null;
  }

  /** Returns the entry that has {@link #nextSequence}, or else the first later message, if any. */
  private Map.@Nullable Entry<Long, Long> findNextEntry() {
    Long firstSequence = indexesBySequence.floorKey(nextSequence);
    if (firstSequence != null) {
      indexesBySequence.headMap(firstSequence).clear();
    }
    Map.Entry<Long, Long> first = indexesBySequence.firstEntry();
    return first == null || Math.max(first.getKey(), nextSequence) > lastSequence ? null : first;
  }

  private void addMessages(long firstSequence, byte[] block) {
    long sequence = firstSequence;
    for (ByteReader reader = EmitStream.readBlock(block);
        reader.hasRemaining() && !isBatchComplete;
        sequence++) {
      int offset = reader.getOffset();
      Emit message = Emit.readFrom(reader);
      if (sequence >= nextSequence) {
        messages.add(message);
        nextSequence = sequence + 1;
        byteCount += reader.getOffset() - offset;
        isBatchComplete = sequence >= lastSequence || byteCount >= maxBatchBytes;
      }
    }
  }

  private NavigableMap<Long, byte[]> listBlocks(Entry entry) {
    NavigableMap<Long, byte[]> blocks = new TreeMap<>();
    if (entry.type() == Entry.Type.COMMAND) {
      for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
        if (cursor.isWrite() && cursor.hasKeyPrefix(blockPrefix)) {
          blocks.put(
              new ByteReader(cursor.copyKey(), blockPrefix.length, Long.BYTES).readLong(),
              cursor.copyValue());
        }
      }
    }
    return blocks;
  }
}
