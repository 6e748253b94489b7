package dev.dockslip.storage.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one point row, whose value follows its key in {@code buffer}. It is valid until the
 * method that received it returns, or its reader advances.
 *
 * @param valueLength {@link #TOMBSTONE_LENGTH} for a deletion
 * @param isStored whether the store is known to have a row with this key
 */
record PointRow(
    int hash, byte[] buffer, int keyOffset, int keyLength, int valueLength, boolean isStored) {
  static final int TOMBSTONE_LENGTH = -1;

  static PointRow copyOf(Row row, KeyHasher hasher) {
    byte[] key = row.key();
    byte[] buffer = Arrays.copyOf(key, key.length + row.value().length);
    System.arraycopy(row.value(), 0, buffer, key.length, row.value().length);
    return new PointRow(
        hasher.hashKey(key), buffer, 0, key.length, row.value().length, /* isStored= */ false);
  }

  boolean isTombstone() {
    return valueLength == TOMBSTONE_LENGTH;
  }

  int getValueOffset() {
    return keyOffset + keyLength;
  }

  boolean hasKey(byte[] source, int offset, int length) {
    return Arrays.equals(buffer, keyOffset, getValueOffset(), source, offset, offset + length);
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(buffer, keyOffset, getValueOffset());
  }

  /** Returns null for a tombstone. */
  byte @Nullable [] copyValue() {
    return isTombstone()
        ? null
        : Arrays.copyOfRange(buffer, getValueOffset(), getValueOffset() + valueLength);
  }
}
