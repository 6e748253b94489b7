package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.Objects;

/** Keys of point rows that lie in one array. None is copied, and each is hashed once. */
public final class PointKeyBatch {
  private static final int MIN_CAPACITY = 8;

  final byte[] source;

  /** The start and the end offset of each key. */
  private int[] offsets = new int[2 * MIN_CAPACITY];

  private int[] hashes = {};
  private int size;

  /** Creates an empty batch for one {@link RowCache}. {@code source} must not change. */
  public PointKeyBatch(byte[] source) {
    this.source = source;
  }

  /** Adds the key in a range of the source. */
  public void addKey(int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    if (length < 2 || source[offset] != RowCache.POINT_ROW_TAG) {
      throw new IllegalArgumentException(
          "the %d bytes at offset %d are not the key of a point row".formatted(length, offset));
    }
    if (2 * size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[2 * size] = offset;
    offsets[2 * size + 1] = offset + length;
    size++;
  }

  public int getSize() {
    return size;
  }

  public byte[] copyKey(int index) {
    return Arrays.copyOfRange(source, getStartOffset(index), getEndOffset(index));
  }

  int getStartOffset(int index) {
    return offsets[2 * index];
  }

  /** Returns the offset in the source that follows the key. */
  public int getEndOffset(int index) {
    return offsets[2 * index + 1];
  }

  /** Returns the hash of each key. */
  int[] getHashes(KeyHasher hasher) {
    if (hashes.length != size) {
      hashes = new int[size];
      for (int index = 0; index < size; index++) {
        int offset = getStartOffset(index);
        hashes[index] = hasher.hashKey(source, offset, getEndOffset(index) - offset);
      }
    }
    return hashes;
  }
}
