package dev.dockslip.client;

import dev.dockslip.protocol.EmitSequences;

/**
 * A subscription's progress on one partition, for a {@link CursorStore} to keep.
 *
 * @param epoch that of the latest consumer instance to claim the partition
 * @param sequence the last emit whose effects are stored
 * @param historyId distinguishes that emit from those with the same sequence in another cluster,
 *     output or partition, or after a forced recovery. The cluster refuses a cursor whose id
 *     differs from its own
 */
public record Cursor(long epoch, long sequence, long historyId) {
  /** Returns the cursor at a {@code position} of the protocol; see {@link EmitSequences}. */
  static Cursor fromPosition(long epoch, long position, long historyId) {
    return new Cursor(epoch, EmitSequences.toSequence(position, historyId), historyId);
  }

  long toPosition() {
    return EmitSequences.toPosition(sequence, historyId);
  }

  /**
   * Returns the cursor that replaces this stored one when the partition is claimed in {@code
   * newEpoch}.
   *
   * @throws DockslipException with reason {@code FENCED} if a later instance has claimed it
   */
  public Cursor claim(long newEpoch) {
    if (newEpoch < epoch) {
      throw new DockslipException(
          DockslipException.Reason.FENCED,
          "epoch " + newEpoch + " is superseded by epoch " + epoch);
    }
    return new Cursor(newEpoch, sequence, historyId);
  }

  /**
   * Returns the cursor that replaces this stored one when {@code batch} takes effect.
   *
   * @throws DockslipException with reason {@code FENCED} if the batch does not follow this cursor,
   *     and so must not take effect
   */
  public Cursor advance(EmitBatch<?> batch) {
    if (!equals(batch.previousCursor())) {
      throw new DockslipException(
          DockslipException.Reason.FENCED,
          "batch of partition "
              + batch.partition()
              + " follows "
              + batch.previousCursor()
              + ", but the stored one is "
              + this);
    }
    return batch.getNextCursor();
  }
}
