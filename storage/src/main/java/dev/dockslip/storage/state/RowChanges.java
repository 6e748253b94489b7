package dev.dockslip.storage.state;

/**
 * Uncheckpointed puts and deletions of one partition. They are immutable, and so readable by any
 * thread, from {@link RowCache#freezeChanges} until {@link RowCache#releaseFrozenChanges}.
 */
public final class RowChanges {
  final PointRowTable pointRows;
  final OrderedRowChanges orderedRows = new OrderedRowChanges();

  private volatile boolean released;

  RowChanges(PointRowTable emptyTable) {
    pointRows = emptyTable;
  }

  /** Marks that {@link #pointRows} may be reused for other changes. */
  void release() {
    released = true;
  }

  void checkNotReleased() {
    if (released) {
      throw new IllegalStateException("changes were released before their checkpoint was written");
    }
  }
}
