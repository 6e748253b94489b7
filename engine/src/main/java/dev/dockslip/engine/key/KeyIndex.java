package dev.dockslip.engine.key;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Attribute;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rows of {@link Table#KEY_INDEX}. A key has one from its creation to its deletion, without an
 * attribute and value, and one per attribute that it has set. An event that changes none of that
 * writes none. The order is the same in all partitions and on all nodes.
 *
 * <pre>
 * | tag | key type | attribute | value | hash (8) | key | 0xFF |
 *                              |&lt;------ position -----&gt;|
 * </pre>
 *
 * <p>The last byte makes a scan from any extension of a position start with that position's key.
 */
public final class KeyIndex {
  /** The attribute of the index that has every key. */
  public static final String ALL_KEYS = "";

  private static final int TERMINATOR = 0xFF;

  /** A decoded row. */
  public record Row(byte[] position, long hash, String key) {}

  private KeyIndex() {}

  public static byte[] createPrefix(String keyType, String attribute) {
    return startKey(keyType, attribute).toByteArray();
  }

  /** Returns the key's row in the index that has every key. */
  public static byte[] createRowKey(KeyId keyId) {
    return finishKey(startKey(keyId.getKeyType(), ALL_KEYS), keyId);
  }

  /** Returns the {@link Placement#hashKey} of the key that a row lists. */
  public static long readHash(byte[] rowKey) {
    ByteReader reader = Table.readFields(rowKey);
    seekHash(reader);
    return reader.readLong();
  }

  public static Row decodeRow(byte[] rowKey) {
    ByteReader reader = Table.readFields(rowKey);
    int positionOffset = seekHash(reader);
    long hash = reader.readLong();
    String key = reader.readString();
    return new Row(reader.copySince(positionOffset), hash, key);
  }

  /** Makes the index agree with {@code row}, none of whose changes has been written yet. */
  static void updateRows(Journal journal, KeyRow row) {
    boolean wasStored = row.stored.getLength() > 0;
    if (wasStored && row.isEmpty()) {
      journal.delete(createRowKey(row.id));
    } else if (!wasStored && !row.isEmpty()) {
      journal.insert(createRowKey(row.id), RowWriter.EMPTY_VALUE);
    }
    if (row.data.mayHaveChangedAttributes) {
      row.data.mayHaveChangedAttributes = false;
      KeyRow stored =
          new KeyRow(
              row.id, wasStored ? row.stored.bytes() : null, journal, row.data.getDictionary());
      updateAttributeRows(journal, row.id, readAttributes(stored.data), readAttributes(row.data));
    }
  }

  private static void updateAttributeRows(
      Journal journal, KeyId keyId, Map<String, byte[]> before, Map<String, byte[]> after) {
    before.forEach(
        (name, value) -> {
          if (!Arrays.equals(value, after.get(name))) {
            journal.delete(createRowKey(keyId, name, value));
          }
        });
    after.forEach(
        (name, value) -> {
          if (!Arrays.equals(value, before.get(name))) {
            journal.insert(createRowKey(keyId, name, value), RowWriter.EMPTY_VALUE);
          }
        });
  }

  private static Map<String, byte[]> readAttributes(KeyData data) {
    Map<String, byte[]> attributes = new TreeMap<>();
    for (String name : data.getValueNames()) {
      if (name.startsWith(Attribute.VALUE_NAME_PREFIX)) {
        attributes.put(
            name.substring(Attribute.VALUE_NAME_PREFIX.length()),
            requireNonNull(data.getValue(name)));
      }
    }
    return attributes;
  }

  private static byte[] createRowKey(KeyId keyId, String attribute, byte[] storedValue) {
    return finishKey(
        startKey(keyId.getKeyType(), attribute).writeRaw(SortableValues.encodeValue(storedValue)),
        keyId);
  }

  private static ByteWriter startKey(String keyType, String attribute) {
    return Table.KEY_INDEX.startKey().writeString(keyType).writeString(attribute);
  }

  private static byte[] finishKey(ByteWriter writer, KeyId keyId) {
    return writer
        .writeLong(Placement.hashKey(keyId.getKey()))
        .writeString(keyId.getKey())
        .writeByte(TERMINATOR)
        .toByteArray();
  }

  /** Advances to the hash, and returns the offset of the position. */
  private static int seekHash(ByteReader reader) {
    reader.skip(reader.readVarintAsInt());
    int attributeLength = reader.readVarintAsInt();
    reader.skip(attributeLength);
    int positionOffset = reader.getOffset();
    if (attributeLength > 0) {
      SortableValues.skipValue(reader);
    }
    return positionOffset;
  }
}
