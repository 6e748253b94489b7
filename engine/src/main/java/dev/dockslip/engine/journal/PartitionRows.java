package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowKeys;
import dev.dockslip.storage.state.RowReader;
import dev.dockslip.storage.state.RowVisitor;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rows, as its log addresses them. While the {@link Table#KEY_DATA} rows of a key are
 * small, they are stored together in one point row, its <em>bundle</em>, which costs one read and
 * no compaction. The leader creates an empty bundle before a key's first such row. Every replica
 * then makes the same decisions, and moves the rows out for good once they outgrow it. See
 * journal/point-row-store.md.
 */
public final class PartitionRows implements RowReader, RowWriter {
  /**
   * Bounds what a change of one row copies. Replicas must agree on it, so it is part of the format.
   */
  private static final int MAX_BUNDLE_BYTES = 2048;

  /** The point row tag and an empty key type, which no {@link KeyId} has. */
  private static final byte[] BUNDLE_PREFIX = {RowCache.POINT_ROW_TAG, 0};

  private final RowCache cache;

  public PartitionRows(RowCache cache) {
    this.cache = cache;
  }

  /** Returns the key of the bundle that could hold {@code rowKey}, or null for other tables. */
  public static byte @Nullable [] findBundleKey(byte[] rowKey) {
    if (!Table.KEY_DATA.hasRow(rowKey)) {
      return null;
    }
    ByteReader fields = Table.readFields(rowKey);
    fields.skip(fields.readVarintAsInt());
    fields.skip(fields.readVarintAsInt());
    byte[] key = Arrays.copyOf(BUNDLE_PREFIX, BUNDLE_PREFIX.length + fields.getOffset());
    System.arraycopy(rowKey, 0, key, BUNDLE_PREFIX.length, fields.getOffset());
    return key;
  }

  /**
   * Returns the prefix of the rows that the bundle at {@code key} can hold, or null for other rows.
   */
  public static byte @Nullable [] findBundledPrefix(byte[] key) {
    return key.length > BUNDLE_PREFIX.length && RowKeys.startsWith(key, BUNDLE_PREFIX)
        ? Arrays.copyOfRange(key, BUNDLE_PREFIX.length, key.length)
        : null;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Bundle bundle = findBundle(key);
    return bundle == null ? cache.get(key) : bundle.getRow(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    Bundle bundle = findBundle(prefix);
    if (bundle == null) {
      cache.scan(prefix, startKey, visitor);
      return;
    }
    for (Map.Entry<byte[], byte[]> row : bundle.decodeRows().tailMap(startKey).entrySet()) {
      if (RowKeys.startsWith(row.getKey(), prefix)
          && !visitor.visitRow(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    Bundle bundle = findBundle(key);
    if (bundle == null) {
      cache.put(key, value);
    } else {
      bundle.replaceRow(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    Bundle bundle = findBundle(key);
    if (bundle == null) {
      cache.delete(key);
    } else {
      bundle.replaceRow(key, null);
    }
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    Bundle bundle = findBundle(prefix);
    if (bundle == null) {
      cache.deletePrefix(prefix);
    } else if (prefix.length == bundle.getPrefixLength()) {
      cache.delete(bundle.key);
    } else {
      bundle.deleteRows(prefix);
    }
  }

  private @Nullable Bundle findBundle(byte[] rowKey) {
    byte[] key = findBundleKey(rowKey);
    byte[] value = key == null ? null : cache.get(key);
    return key == null || value == null ? null : new Bundle(key, value);
  }

  /**
   * A bundle, which is searched and edited in its encoded form. Its value lists rows in the order
   * of their keys, without the prefix that its own key ends with.
   */
  private final class Bundle {
    final byte[] key;
    private final byte[] value;

    Bundle(byte[] key, byte[] value) {
      this.key = key;
      this.value = value;
    }

    int getPrefixLength() {
      return key.length - BUNDLE_PREFIX.length;
    }

    byte @Nullable [] getRow(byte[] rowKey) {
      ByteReader reader = seekRow(rowKey);
      return reader.hasRemaining() && reader.skipBytesIfEqual(removePrefix(rowKey))
          ? reader.readBytes()
          : null;
    }

    /** Sets a row, or deletes it if {@code rowValue} is null. */
    void replaceRow(byte[] rowKey, byte @Nullable [] rowValue) {
      byte[] suffix = removePrefix(rowKey);
      ByteReader reader = seekRow(rowKey);
      int startOffset = reader.getOffset();
      if (reader.hasRemaining() && reader.skipBytesIfEqual(suffix)) {
        reader.skip(reader.readVarintAsInt());
      }
      replaceRange(
          startOffset,
          reader.getOffset(),
          rowValue == null
              ? EMPTY_VALUE
              : new ByteWriter().writeBytes(suffix).writeBytes(rowValue).toByteArray());
    }

    void deleteRows(byte[] prefix) {
      byte[] suffix = removePrefix(prefix);
      ByteReader reader = seekRow(prefix);
      int startOffset = reader.getOffset();
      int endOffset = startOffset;
      while (reader.hasRemaining() && RowKeys.startsWith(reader.readBytes(), suffix)) {
        reader.skip(reader.readVarintAsInt());
        endOffset = reader.getOffset();
      }
      replaceRange(startOffset, endOffset, EMPTY_VALUE);
    }

    SortedMap<byte[], byte[]> decodeRows() {
      SortedMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
      ByteWriter rowKey = new ByteWriter();
      for (ByteReader reader = new ByteReader(value); reader.hasRemaining(); ) {
        rowKey.clear().writeRaw(key, BUNDLE_PREFIX.length, getPrefixLength());
        reader.transferTo(rowKey, reader.readVarintAsInt());
        rows.put(rowKey.toByteArray(), reader.readBytes());
      }
      return rows;
    }

    /** Returns a reader at the first row whose key is not below {@code rowKey}. */
    private ByteReader seekRow(byte[] rowKey) {
      int offset = 0;
      for (ByteReader reader = new ByteReader(value);
          reader.hasRemaining();
          offset = reader.getOffset()) {
        int keyOffset = reader.skip(reader.readVarintAsInt());
        if (Arrays.compareUnsigned(
                value, keyOffset, reader.getOffset(), rowKey, getPrefixLength(), rowKey.length)
            >= 0) {
          break;
        }
        reader.skip(reader.readVarintAsInt());
      }
      return new ByteReader(value, offset, value.length - offset);
    }

    private void replaceRange(int startOffset, int endOffset, byte[] replacement) {
      if (startOffset == endOffset && replacement.length == 0) {
        return;
      }
      ByteWriter edited =
          new ByteWriter(value.length - (endOffset - startOffset) + replacement.length)
              .writeRaw(value, 0, startOffset)
              .writeRaw(replacement)
              .writeRaw(value, endOffset, value.length - endOffset);
      if (edited.getSize() <= MAX_BUNDLE_BYTES) {
        cache.put(key, edited.getBuffer(), 0, edited.getSize());
      } else {
        cache.delete(key);
        new Bundle(key, edited.toByteArray()).decodeRows().forEach(cache::insert);
      }
    }

    private byte[] removePrefix(byte[] rowKey) {
      return Arrays.copyOfRange(rowKey, getPrefixLength(), rowKey.length);
    }
  }
}
