package dev.dockslip.storage.state;

/** Receives the rows of a scan, in unsigned lexicographic key order. */
@FunctionalInterface
public interface RowVisitor {
  /** Returns whether the scan should continue. The arrays may be kept but not modified. */
  boolean visitRow(byte[] key, byte[] value);
}
