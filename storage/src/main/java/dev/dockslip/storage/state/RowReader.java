package dev.dockslip.storage.state;

import org.jspecify.annotations.Nullable;

/** Reads rows. Returned arrays may be kept but not modified. */
public interface RowReader {
  /** Has no rows. */
  RowReader EMPTY =
      new RowReader() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return null;
        }

        @Override
        public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {}
      };

  /** Returns the value of the row with {@code key}, or null if there is none. */
  byte @Nullable [] get(byte[] key);

  /**
   * Visits the rows whose key starts with {@code prefix} and is at least {@code startKey}. The
   * visitor must not write rows.
   */
  void scan(byte[] prefix, byte[] startKey, RowVisitor visitor);
}
