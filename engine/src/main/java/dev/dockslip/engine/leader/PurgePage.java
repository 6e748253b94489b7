package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/** Counts and bounds the work of one {@link Request.Purge}. */
final class PurgePage {

  private final Journal journal;
  private final int maxRowCount;
  private int rowCount;
  private long byteCount;
  private long deletedCount;

  PurgePage(LeaderContext context) {
    journal = context.journal();
    maxRowCount = context.limits().pageRowCount();
  }

  boolean isFull() {
    return rowCount >= maxRowCount || byteCount >= Limits.MAX_EFFECT_BYTES || journal.isEntryFull();
  }

  /** Counts a row that was read, whether or not it is deleted. */
  void countRow(int valueBytes) {
    rowCount++;
    byteCount += valueBytes;
  }

  void countDeleted(long count) {
    deletedCount += count;
  }

  /** {@code nextCursor} is null on the last page. */
  Response.Purged toResponse(@Nullable PurgeCursor nextCursor) {
    return new Response.Purged(
        deletedCount, nextCursor == null ? RowWriter.EMPTY_VALUE : nextCursor.encode());
  }
}
