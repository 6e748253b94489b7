package dev.dockslip.engine.key;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;

/**
 * The rows of {@link Table#KEY_INDEX}. A key has one from its creation to its deletion, so an event
 * of an existing key writes none. The order is the same in all partitions and on all nodes.
 *
 * <pre>
 * | tag | key type | attribute (empty) | hash (8) | key | 0xFF |
 *                                      |&lt;- position -&gt;|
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

  public static byte[] createRowKey(KeyId keyId) {
    return startKey(keyId.getKeyType(), ALL_KEYS)
        .writeLong(Placement.hashKey(keyId.getKey()))
        .writeString(keyId.getKey())
        .writeByte(TERMINATOR)
        .toByteArray();
  }

  /** Returns the {@link Placement#hashKey} of the key that a row lists. */
  public static long readHash(byte[] rowKey) {
    return seekPosition(rowKey).readLong();
  }

  public static Row decodeRow(byte[] rowKey) {
    ByteReader reader = seekPosition(rowKey);
    int startOffset = reader.getOffset();
    long hash = reader.readLong();
    String key = reader.readString();
    return new Row(reader.copySince(startOffset), hash, key);
  }

  /** Makes the index agree with {@code row}, which is about to replace the stored one. */
  static void updateRows(Journal journal, KeyRow row) {
    boolean wasStored = row.stored.getLength() > 0;
    if (wasStored && row.isEmpty()) {
      journal.delete(createRowKey(row.id));
    } else if (!wasStored && !row.isEmpty()) {
      journal.insert(createRowKey(row.id), RowWriter.EMPTY_VALUE);
    }
  }

  private static ByteWriter startKey(String keyType, String attribute) {
    return Table.KEY_INDEX.startKey().writeString(keyType).writeString(attribute);
  }

  private static ByteReader seekPosition(byte[] rowKey) {
    ByteReader reader = Table.readFields(rowKey);
    reader.skip(reader.readVarintAsInt());
    reader.skip(reader.readVarintAsInt());
    return reader;
  }
}
