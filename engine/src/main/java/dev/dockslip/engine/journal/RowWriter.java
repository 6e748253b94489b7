package dev.dockslip.engine.journal;

/** Changes rows. The arrays must not be modified afterwards. */
public interface RowWriter {
  /** The value of rows that only serve as an index. */
  byte[] EMPTY_VALUE = {};

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  void deletePrefix(byte[] prefix);
}
