package dev.dockslip.engine.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The names and schemas that a partition's main rows replace with ids. An instance is immutable.
 * The stored dictionary only grows, so any later state of it decodes a row or a record. See
 * journal/row-dictionary.md.
 */
public final class RowDictionary {
  /** The id of a name or schema that has no entry, and that its row therefore holds. */
  public static final int NO_ID = 0;

  public static final RowDictionary EMPTY = new RowDictionary(List.of(), List.of());

  /** What an entry holds. Each kind has its own ids, from 1. The ordinal is stored. */
  enum Kind {
    /** The name of a timer or a value state, in UTF-8. */
    NAME,
    /** The start that all packed values of one class share. */
    SCHEMA
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  private final String[] names;
  private final byte[][] schemas;

  /** An open hash table of name ids. A {@code HashMap} took a twentieth of the leader's time. */
  private final int[] nameIds;

  private RowDictionary(List<String> names, List<byte[]> schemas) {
    this.names = names.toArray(String[]::new);
    this.schemas = schemas.toArray(byte[][]::new);
    nameIds = new int[4 * Integer.highestOneBit(names.size() + 1)];
    for (int index = 0; index < names.size(); index++) {
      nameIds[findNameSlot(names.get(index))] = index + 1;
    }
  }

  public static RowDictionary load(RowReader rows) {
    List<String> names = new ArrayList<>();
    List<byte[]> schemas = new ArrayList<>();
    byte[] prefix = Table.ROW_DICTIONARY.getPrefix();
    rows.scan(prefix, prefix, (key, value) -> appendRow(key, value, names, schemas));
    return new RowDictionary(names, schemas);
  }

  /** Returns this dictionary with the next row of {@link Table#ROW_DICTIONARY}. */
  public RowDictionary withRow(byte[] key, byte[] value) {
    List<String> newNames = new ArrayList<>(Arrays.asList(names));
    List<byte[]> newSchemas = new ArrayList<>(Arrays.asList(schemas));
    appendRow(key, value, newNames, newSchemas);
    return new RowDictionary(newNames, newSchemas);
  }

  /** Returns the id of {@code name}, or {@link #NO_ID}. */
  public int findNameId(String name) {
    return nameIds[findNameSlot(name)];
  }

  public String getName(int id) {
    return names[id - 1];
  }

  /** Returns the id of a schema with which {@code value} starts, or {@link #NO_ID}. */
  public int findSchemaId(byte[] value) {
    int id = schemas.length;
    while (id != NO_ID && !hasSchema(value, id)) {
      id--;
    }
    return id;
  }

  /**
   * Returns whether {@code value} starts with the schema {@code id}, which is not {@link #NO_ID}.
   */
  public boolean hasSchema(byte[] value, int id) {
    byte[] schema = getSchema(id);
    return value.length >= schema.length
        && Arrays.equals(value, 0, schema.length, schema, 0, schema.length);
  }

  /** Returns the schema {@code id}, which must not be modified, or no bytes for {@link #NO_ID}. */
  public byte[] getSchema(int id) {
    return id == NO_ID ? RowWriter.EMPTY_VALUE : schemas[id - 1];
  }

  int getEntryCount(Kind kind) {
    return kind == Kind.NAME ? names.length : schemas.length;
  }

  byte[] createNextRowKey(Kind kind) {
    return Table.ROW_DICTIONARY
        .startKey()
        .writeEnum(kind)
        .writeInt(getEntryCount(kind) + 1)
        .toByteArray();
  }

  /** Returns the slot that holds the id of {@code name}, or else the free one that would. */
  private int findNameSlot(String name) {
    int mask = nameIds.length - 1;
    int slot = ((name.hashCode() * HASH_MULTIPLIER) >>> Short.SIZE) & mask;
    while (nameIds[slot] != NO_ID && !getName(nameIds[slot]).equals(name)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static boolean appendRow(
      byte[] key, byte[] value, List<String> names, List<byte[]> schemas) {
    ByteReader fields = Table.readFields(key);
    Kind kind = fields.readEnum(KINDS);
    int id = fields.readInt();
    int expectedId = (kind == Kind.NAME ? names.size() : schemas.size()) + 1;
    if (id != expectedId) {
      throw new MalformedDataException(
          "the row dictionary has %s %d; expected id %d".formatted(kind, id, expectedId));
    }
    return kind == Kind.NAME ? names.add(new String(value, UTF_8)) : schemas.add(value);
  }
}
