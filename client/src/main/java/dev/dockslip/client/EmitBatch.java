package dev.dockslip.client;

import java.util.List;

/**
 * Consecutive emits of one partition. A {@link BatchHandler} never receives an empty batch.
 *
 * @param previousCursor what the cursor store must hold before this batch takes effect
 * @param historyId that of a cursor at any of {@code emits}
 */
public record EmitBatch<T>(
    int partition, Cursor previousCursor, long historyId, List<Emitted<T>> emits) {
  /** Returns the cursor to store with this batch's effects. */
  public Cursor getNextCursor() {
    return new Cursor(previousCursor.epoch(), previousCursor.sequence() + emits.size(), historyId);
  }
}
