package dev.dockslip.storage.state;

/**
 * Uncheckpointed puts and deletions of one partition. They are immutable, and so readable by any
 * thread, from {@link RowCache#freezeChanges} until {@link RowCache#releaseFrozenChanges}.
 */
public final class RowChanges {
  final FrozenPointRows pointRows;
  final OrderedRowChanges orderedRows;

  private volatile boolean released;
  private volatile CheckpointPacer pacer = new CheckpointPacer(/* budgetNanos= */ 0, () -> true);

  RowChanges(FrozenPointRows pointRows, OrderedRowChanges orderedRows) {
    this.pointRows = pointRows;
    this.orderedRows = orderedRows;
  }

  static RowChanges createEmpty(KeyHasher hasher) {
    return new RowChanges(new FrozenPointRows(RowSlab.NO_EPOCH, hasher), new OrderedRowChanges());
  }

  /** Lets the store pause while it writes these changes. */
  public void setPacer(CheckpointPacer pacer) {
    this.pacer = pacer;
  }

  CheckpointPacer getPacer() {
    return pacer;
  }

  /** Marks that the memory of {@link #pointRows} may be changed again. */
  void release() {
    released = true;
  }

  void checkNotReleased() {
    if (released) {
      throw new IllegalStateException("changes were released before their checkpoint was written");
    }
  }
}
