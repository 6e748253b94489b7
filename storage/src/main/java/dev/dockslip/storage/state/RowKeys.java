package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The order of row keys, and arithmetic on key prefixes. */
public final class RowKeys {
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  /** The key under which a store may keep its checkpoint. It precedes every valid row key. */
  static final byte[] CHECKPOINT_KEY = {RowCache.POINT_ROW_TAG};

  /** No ordered row has a lower key. */
  static final byte[] FIRST_ORDERED_KEY = {RowCache.POINT_ROW_TAG + 1};

  private RowKeys() {}

  /**
   * Returns whether {@code key} belongs to a point row.
   *
   * @throws IllegalArgumentException if the key is empty or is {@link #CHECKPOINT_KEY}
   */
  static boolean isPointKey(byte[] key) {
    if (key.length == 0 || (key.length == 1 && key[0] == RowCache.POINT_ROW_TAG)) {
      throw new IllegalArgumentException("key must not be empty or consist of POINT_ROW_TAG alone");
    }
    return key[0] == RowCache.POINT_ROW_TAG;
  }

  public static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  public static byte[] getGreaterKey(byte[] first, byte[] second) {
    return ORDER.compare(first, second) >= 0 ? first : second;
  }

  /** Returns the least key above all keys that start with {@code prefix}, or null if none is. */
  static byte @Nullable [] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != (byte) 0xFF) {
        byte[] end = Arrays.copyOf(prefix, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  /** Returns the smallest key after {@code key}. */
  static byte[] getSuccessorKey(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
