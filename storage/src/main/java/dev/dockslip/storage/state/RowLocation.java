package dev.dockslip.storage.state;

/** Where a stored point row is. {@code offset} and {@code rowBytes} refer to the segment's file. */
record RowLocation(int hash, SegmentUsage usage, int ordinal, int offset, int rowBytes) {
  /** Returns the row's position in a listing. */
  long getPosition() {
    return HashSlots.getPosition(hash);
  }

  PointRow readRow() {
    return usage.segment.readRow(offset, rowBytes, hash);
  }
}
