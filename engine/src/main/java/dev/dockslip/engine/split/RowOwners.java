package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.state.RowReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the key to which a stored row belongs, from {@link Table#getOwner}. */
final class RowOwners {
  /** In place of a hash, for a row that both parent and child need. */
  static final long BOTH = -1;

  /** In place of a hash, for a row that stays in the parent. */
  static final long PARENT = -2;

  private static final byte[] HEADER_KEY = PartitionHeader.getRowKey();

  private RowOwners() {}

  /**
   * Returns the {@link Placement#hashKey} of the owner of a row, {@link #BOTH} or {@link #PARENT}.
   *
   * @param value null if it is unknown, or the row is deleted. A derived owner is then {@link
   *     #BOTH}
   */
  static long findOwnerHash(byte[] rowKey, byte @Nullable [] value, RowReader rows) {
    Table table = Table.findTable(rowKey);
    if (table == null) {
      return findPointRowHash(rowKey);
    }
    ByteReader fields = Table.readFields(rowKey);
    return switch (table.getOwner()) {
      case KEY -> readKeyHash(fields);
      case TIMED_KEY -> {
        fields.skip(Long.BYTES);
        yield readKeyHash(fields);
      }
      case TIMED_HASH -> {
        fields.skip(Long.BYTES);
        yield fields.readLong();
      }
      case HASH -> fields.readLong();
      case DERIVED ->
          table == Table.KEY_INDEX
              ? KeyIndex.readHash(rowKey)
              : value == null ? BOTH : deriveHash(table, rowKey, value, rows);
      case PRODUCER, ALL_KEYS -> BOTH;
      case PARTITION -> PARENT;
    };
  }

  /** Like {@link #findOwnerHash}, for all rows that start with {@code prefix}. */
  static long findPrefixOwnerHash(byte[] prefix) {
    return switch (requireNonNull(Table.findTable(prefix)).getOwner()) {
      case KEY -> readKeyHash(Table.readFields(prefix));
      case TIMED_KEY, TIMED_HASH, HASH, DERIVED, PRODUCER, ALL_KEYS -> BOTH;
      case PARTITION -> PARENT;
    };
  }

  /**
   * Returns how much an ordered row counts toward the backlog quota, as if no inbox had an excess.
   */
  static long measureBacklog(byte[] rowKey, byte @Nullable [] value) {
    return value != null && isBacklogRow(rowKey) ? rowKey.length + value.length : 0;
  }

  static boolean isBacklogRow(byte[] rowKey) {
    Table table = Table.findTable(rowKey);
    return table != null && table.isBacklog();
  }

  /** Decodes a key's main row without its data, or returns null for any other row. */
  static @Nullable KeyRow decodeMainRow(byte[] rowKey, byte @Nullable [] value) {
    KeyId keyId = KeyId.isPointRowKey(rowKey) ? KeyId.fromMainRowKey(rowKey) : null;
    return keyId == null ? null : new KeyRow(keyId, value, RowReader.EMPTY, RowDictionary.EMPTY);
  }

  private static long findPointRowHash(byte[] rowKey) {
    if (Arrays.equals(rowKey, HEADER_KEY)) {
      return PARENT;
    }
    ByteReader fields = Table.readFields(rowKey);
    if (rowKey[1] == 0) {
      // A bundle's key has an empty key type, and then the prefix of its rows.
      fields.skip(2);
    }
    return readKeyHash(fields);
  }

  private static long deriveHash(Table table, byte[] rowKey, byte[] value, RowReader rows) {
    return switch (table) {
      case INPUT_RESULT -> InputResultRows.findKeyHash(value).orElse(BOTH);
      case CALL -> readKeyHash(new ByteReader(value));
      case CALL_TIMEOUT ->
          readKeyHash(new ByteReader(requireNonNull(rows.get(TimeIndex.getSuffix(rowKey)))));
      case BACKLOG_SAMPLE ->
          Table.STREAM_BLOCK.hasRow(Table.readFields(rowKey).readBytes())
              ? PARENT
              : readKeyHash(new ByteReader(value));
      default -> throw new IllegalStateException("no rule derives the owner of a row of " + table);
    };
  }

  /** Reads an encoded {@link KeyId}. */
  private static long readKeyHash(ByteReader reader) {
    reader.skip(reader.readVarintAsInt());
    int length = reader.readVarintAsInt();
    return Placement.hashKey(reader.getBuffer(), reader.skip(length), length);
  }
}
