package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key and its type. Its encoding is prefix-free, so it can start the keys of further rows. */
public final class KeyId {
  private final String keyType;
  private final String key;
  private final byte[] rowKey;

  public KeyId(String keyType, String key) {
    this.keyType = keyType;
    this.key = key;
    rowKey =
        new ByteWriter(keyType.length() + key.length() + 3)
            .writeByte(RowCache.POINT_ROW_TAG)
            .writeString(keyType)
            .writeString(key)
            .finishBytes();
  }

  public static KeyId readFrom(ByteReader reader) {
    return new KeyId(reader.readString(), reader.readString());
  }

  /** Returns the key whose main row has the point row key {@code rowKey}, or null if none does. */
  public static @Nullable KeyId fromMainRowKey(byte[] rowKey) {
    ByteReader fields = Table.readFields(rowKey);
    String keyType = fields.readString();
    if (keyType.isEmpty()) {
      return null;
    }
    String key = fields.readString();
    return fields.hasRemaining() ? null : new KeyId(keyType, key);
  }

  /** Returns whether the point row key {@code rowKey} is that of a main row. */
  public static boolean isMainRowKey(byte[] rowKey) {
    ByteReader fields = Table.readFields(rowKey);
    int keyTypeLength = fields.readVarintAsInt();
    if (keyTypeLength == 0) {
      return false;
    }
    fields.skip(keyTypeLength);
    fields.skip(fields.readVarintAsInt());
    return !fields.hasRemaining();
  }

  public static boolean isPointRowKey(byte[] rowKey) {
    return rowKey[0] == RowCache.POINT_ROW_TAG;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeRaw(rowKey, 1, rowKey.length - 1);
  }

  public String getKeyType() {
    return keyType;
  }

  public String getKey() {
    return key;
  }

  /** Returns the key of this key's main row, the only one that a typical event reads or writes. */
  public byte[] getRowKey() {
    return rowKey;
  }

  /** Returns the key of the point row that holds value state {@code name}, if that has one. */
  public byte[] createValueRowKey(String name) {
    return new ByteWriter().writeRaw(rowKey).writeString(name).toByteArray();
  }

  /** Returns the name from which {@link #createValueRowKey} made {@code valueRowKey}. */
  public String getValueName(byte[] valueRowKey) {
    return new ByteReader(valueRowKey, rowKey.length, valueRowKey.length - rowKey.length)
        .readString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyId that && Arrays.equals(rowKey, that.rowKey);
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  @Override
  public String toString() {
    return keyType + "/" + key;
  }
}
