package dev.dockslip.engine.invocation;

import static dev.dockslip.engine.key.RowDictionary.NO_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The value states in a key's main row. They stay encoded, like {@link InlineTimers}, and are
 * addressed by their offsets until the next edit.
 *
 * <pre>
 * values  = length:varint  value*
 * value   = nameId:varint  [name, without a nameId]  location:byte  [content, if it is INLINE]
 * content = schemaId:varint  length:varint  the bytes that follow that schema
 * </pre>
 */
final class InlineValues {
  /** Where a value state is. The ordinal is stored. */
  enum Location {
    /** A row of {@link KeyData.Kind#LARGE_VALUE}, until the value is set again. */
    ORDERED_ROW,
    INLINE,
    POINT_ROW
  }

  static final Location[] LOCATIONS = Location.values();

  /** Suffices for a value with a name id. */
  private static final int HEADER_CAPACITY = 16;

  private final InlineSection section;

  InlineValues() {
    section = new InlineSection();
  }

  InlineValues(ByteReader reader) {
    section = new InlineSection(reader);
  }

  void writeTo(ByteWriter writer) {
    section.writeTo(writer);
  }

  boolean isEmpty() {
    return section.getLength() == 0;
  }

  int getCount() {
    int count = 0;
    for (ByteReader reader = section.openReader(0); reader.hasRemaining(); skipValue(reader)) {
      count++;
    }
    return count;
  }

  List<String> listNames(RowDictionary dictionary) {
    List<String> names = new ArrayList<>();
    for (ByteReader reader = section.openReader(0); reader.hasRemaining(); skipContent(reader)) {
      int nameId = reader.readVarintAsInt();
      names.add(nameId == NO_ID ? reader.readString() : dictionary.getName(nameId));
    }
    return names;
  }

  /** Returns the offset of value {@code name}, or -1. That value may predate {@code nameId}. */
  int findOffset(String name, int nameId) {
    for (ByteReader reader = section.openReader(0); reader.hasRemaining(); skipContent(reader)) {
      int offset = section.getOffset(reader);
      int storedId = reader.readVarintAsInt();
      if (storedId == NO_ID ? reader.skipBytesIfEqual(name.getBytes(UTF_8)) : storedId == nameId) {
        return offset;
      } else if (storedId == NO_ID) {
        reader.skip(reader.readVarintAsInt());
      }
    }
    return -1;
  }

  Location getLocation(int offset) {
    return skipName(section.openReader(offset)).readEnum(LOCATIONS);
  }

  /** Returns the schema of the value at {@code offset}, or {@link RowDictionary#NO_ID}. */
  int getSchemaId(int offset) {
    ByteReader reader = skipName(section.openReader(offset));
    return reader.readEnum(LOCATIONS) == Location.INLINE ? reader.readVarintAsInt() : NO_ID;
  }

  /** Returns the value at {@code offset}, which must be inline. */
  byte[] copyValue(int offset, RowDictionary dictionary) {
    ByteReader reader = skipName(section.openReader(offset));
    reader.skip(1);
    byte[] schema = dictionary.getSchema(reader.readVarintAsInt());
    int length = reader.readVarintAsInt();
    byte[] value = Arrays.copyOf(schema, schema.length + length);
    System.arraycopy(reader.getBuffer(), reader.skip(length), value, schema.length, length);
    return value;
  }

  /**
   * Replaces the value at {@code replacedOffset}, or appends one if that is -1.
   *
   * @param value ignored unless {@code location} is inline. It starts with {@code schemaId}
   */
  void put(
      int replacedOffset,
      String name,
      int nameId,
      Location location,
      byte[] value,
      int schemaId,
      RowDictionary dictionary) {
    ByteWriter header = new ByteWriter(HEADER_CAPACITY).writeVarint(nameId);
    if (nameId == NO_ID) {
      header.writeString(name);
    }
    header.writeEnum(location);
    int contentLength = 0;
    if (location == Location.INLINE) {
      contentLength = value.length - dictionary.getSchema(schemaId).length;
      header.writeVarint(schemaId).writeVarint(contentLength);
    }
    int offset = replacedOffset < 0 ? section.getLength() : replacedOffset;
    section.resizeRange(
        offset, replacedOffset < 0 ? 0 : measureValue(offset), header.getSize() + contentLength);
    section.setBytes(offset, header.getBuffer(), 0, header.getSize());
    section.setBytes(offset + header.getSize(), value, value.length - contentLength, contentLength);
  }

  void remove(int offset) {
    section.resizeRange(offset, measureValue(offset), 0);
  }

  private int measureValue(int offset) {
    ByteReader reader = section.openReader(offset);
    skipValue(reader);
    return section.getOffset(reader) - offset;
  }

  private static void skipValue(ByteReader reader) {
    skipContent(skipName(reader));
  }

  private static ByteReader skipName(ByteReader reader) {
    if (reader.readVarintAsInt() == NO_ID) {
      reader.skip(reader.readVarintAsInt());
    }
    return reader;
  }

  /** Skips the location and the content. */
  private static void skipContent(ByteReader reader) {
    if (reader.readEnum(LOCATIONS) == Location.INLINE) {
      reader.readVarint();
      reader.skip(reader.readVarintAsInt());
    }
  }
}
