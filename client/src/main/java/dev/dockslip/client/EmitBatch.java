package dev.dockslip.client;

import java.util.List;

/**
 * Consecutive emits of one partition; never empty.
 *
 * @param epoch that of the consumer's claim on the partition
 * @param previousSequence the sequence before that of the first emit
 */
public record EmitBatch<T>(
    int partition, long epoch, long previousSequence, List<Emitted<T>> emits) {
  /** Returns what the cursor store must hold before this batch takes effect. */
  public Cursor getPreviousCursor() {
    return new Cursor(epoch, previousSequence);
  }

  /** Returns the cursor to store with this batch's effects. */
  public Cursor getNextCursor() {
    return new Cursor(epoch, previousSequence + emits.size());
  }
}
