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
final class PartitionRows implements RowReader, RowWriter {
  /**
   * Bounds what a change of one row copies. Replicas must agree on it, so it is part of the format.
   */
  private static final int MAX_BUNDLE_BYTES = 2048;

  /** The point row tag and an empty key type, which no {@link KeyId} has. */
  private static final byte[] BUNDLE_PREFIX = {RowCache.POINT_ROW_TAG, 0};

  private final RowCache cache;

  PartitionRows(RowCache cache) {
    this.cache = cache;
  }

  /** Returns the key of the bundle that could hold {@code rowKey}, or null for other tables. */
  static byte @Nullable [] findBundleKey(byte[] rowKey) {
    if (!Table.KEY_DATA.hasRow(rowKey)) {
      return null;
    }
    ByteReader fields = Table.readFields(rowKey);
    fields.skip(fields.readVarintAsInt());
    fields.skip(fields.readVarintAsInt());
    return new ByteWriter().writeRaw(BUNDLE_PREFIX).writeRaw(fields.copySince(0)).toByteArray();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Bundle bundle = findBundle(key);
    return bundle == null ? cache.get(key) : bundle.rows.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    Bundle bundle = findBundle(prefix);
    if (bundle == null) {
      cache.scan(prefix, startKey, visitor);
      return;
    }
    for (Map.Entry<byte[], byte[]> row : bundle.rows.tailMap(startKey).entrySet()) {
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
      bundle.rows.put(key, value);
      bundle.store();
    }
  }

  @Override
  public void delete(byte[] key) {
    Bundle bundle = findBundle(key);
    if (bundle == null) {
      cache.delete(key);
    } else if (bundle.rows.remove(key) != null) {
      bundle.store();
    }
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    Bundle bundle = findBundle(prefix);
    if (bundle == null) {
      cache.deletePrefix(prefix);
    } else if (prefix.length == bundle.getPrefixLength()) {
      cache.delete(bundle.key);
    } else if (bundle.rows.keySet().removeIf(key -> RowKeys.startsWith(key, prefix))) {
      bundle.store();
    }
  }

  private @Nullable Bundle findBundle(byte[] rowKey) {
    byte[] key = findBundleKey(rowKey);
    byte[] value = key == null ? null : cache.get(key);
    return key == null || value == null ? null : new Bundle(key, value);
  }

  /** A decoded bundle. Its value lists rows, without the prefix that its own key ends with. */
  private final class Bundle {
    final byte[] key;
    final SortedMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    Bundle(byte[] key, byte[] value) {
      this.key = key;
      ByteWriter rowKey = new ByteWriter();
      for (ByteReader reader = new ByteReader(value); reader.hasRemaining(); ) {
        rowKey.clear().writeRaw(key, BUNDLE_PREFIX.length, getPrefixLength());
        reader.transferTo(rowKey, reader.readVarintAsInt());
        rows.put(rowKey.toByteArray(), reader.readBytes());
      }
    }

    int getPrefixLength() {
      return key.length - BUNDLE_PREFIX.length;
    }

    void store() {
      ByteWriter encoded = new ByteWriter();
      rows.forEach(
          (rowKey, value) ->
              encoded
                  .writeBytes(Arrays.copyOfRange(rowKey, getPrefixLength(), rowKey.length))
                  .writeBytes(value));
      if (encoded.getSize() <= MAX_BUNDLE_BYTES) {
        cache.put(key, encoded.getBuffer(), 0, encoded.getSize());
      } else {
        cache.delete(key);
        rows.forEach(cache::insert);
      }
    }
  }
}
