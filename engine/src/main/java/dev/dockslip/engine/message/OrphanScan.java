package dev.dockslip.engine.message;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.raft.Entry;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one outbox's {@link OriginList}s back, and collects the origins of some positions. */
final class OrphanScan extends LeaderLogScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(OrphanScan.class);

  /** A page ends at this count, until the partition has stored them. */
  private static final int MAX_ORIGIN_COUNT = 4096;

  /** The collected origins that are not stored yet. */
  final Queue<Long> origins = new ArrayDeque<>();

  final long lastSentPosition;
  private final long lastPosition;
  private final long outboxId;
  private final byte[] rowKey;

  /** The {@link OriginList#estimatedIndex} of the next list, or 0 at the end. */
  private long expectedIndex;

  private long nextIndex;

  /** Collects the origins after {@code lastSentPosition}, up to {@code lastPosition}. */
  OrphanScan(LeaderContext context, long outboxId, long lastSentPosition, long lastPosition) {
    super(context);
    this.outboxId = outboxId;
    this.lastSentPosition = lastSentPosition;
    this.lastPosition = lastPosition;
    rowKey = OriginList.createRowKey(outboxId);
    if (lastSentPosition < lastPosition) {
      addList(OriginList.decode(context.journal().getExisting(rowKey)));
    }
  }

  boolean isDone() {
    return expectedIndex == 0;
  }

  @Override
  public long getNextIndex() {
    return nextIndex;
  }

  @Override
  boolean readEntry(@Nullable Entry entry) {
    if (entry == null) {
      LOGGER.warn(
          "Partition {} no longer has the log of some messages whose sending partition {} has lost, so it applies them again if they are repeated",
          context.partition(),
          Outbox.getPartition(outboxId));
      expectedIndex = 0;
      return false;
    }
    nextIndex++;
    if (entry.type() == Entry.Type.COMMAND) {
      for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
        if (cursor.isWrite() && cursor.hasKeyPrefix(rowKey)) {
          OriginList list = OriginList.decode(cursor.copyValue());
          if (list.estimatedIndex() == expectedIndex) {
            addList(list);
            break;
          }
        }
      }
    }
    return !isDone() && origins.size() < MAX_ORIGIN_COUNT;
  }

  private void addList(OriginList list) {
    for (OriginList.Item item : list.items()) {
      if (item.position() > lastSentPosition && item.position() <= lastPosition) {
        origins.add(item.origin());
      }
    }
    boolean hasEarlierOrphans = list.items().getFirst().position() > lastSentPosition + 1;
    expectedIndex = hasEarlierOrphans ? list.previousIndex() : 0;
    nextIndex = expectedIndex;
  }
}
