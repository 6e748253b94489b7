package dev.dockslip.storage.state;

/** The ordered half of {@link RowReader}, so that changes can be layered over other changes. */
@FunctionalInterface
interface RowScanner {
  /** See {@link RowReader#scan}. */
  void scan(byte[] prefix, byte[] startKey, RowVisitor visitor);
}
