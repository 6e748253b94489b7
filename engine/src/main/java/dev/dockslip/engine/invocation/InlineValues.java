package dev.dockslip.engine.invocation;

import static dev.dockslip.engine.key.RowDictionary.NO_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value states in a key's main row. They stay encoded, like {@link InlineTimers}, and are
 * addressed by an {@link Entry} until the next edit.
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

  /** The decoded header of a value. Only an inline one has a schema and content. */
  record Entry(
      int offset,
      int nameId,
      Location location,
      int schemaId,
      int contentOffset,
      int contentLength) {
    private int getLength() {
      return contentOffset + contentLength - offset;
    }

    private boolean hasHeader(int newNameId, Location newLocation, int newSchemaId, int newLength) {
      return nameId == newNameId
          && location == newLocation
          && schemaId == newSchemaId
          && contentLength == newLength;
    }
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
    for (ByteReader reader = section.openReader(0); reader.hasRemaining(); skipContent(reader)) {
      if (reader.readVarintAsInt() == NO_ID) {
        reader.skip(reader.readVarintAsInt());
      }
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

  /** Returns the entry of value {@code name}, or null. That value may predate {@code nameId}. */
  @Nullable Entry findEntry(String name, int nameId) {
    for (ByteReader reader = section.openReader(0); reader.hasRemaining(); skipContent(reader)) {
      int offset = section.getOffset(reader);
      int storedId = reader.readVarintAsInt();
      if (storedId == NO_ID ? reader.skipBytesIfEqual(name.getBytes(UTF_8)) : storedId == nameId) {
        Location location = reader.readEnum(LOCATIONS);
        int schemaId = location == Location.INLINE ? reader.readVarintAsInt() : NO_ID;
        int length = location == Location.INLINE ? reader.readVarintAsInt() : 0;
        int contentOffset = section.getOffset(reader);
        reader.skip(length);
        return new Entry(offset, storedId, location, schemaId, contentOffset, length);
      } else if (storedId == NO_ID) {
        reader.skip(reader.readVarintAsInt());
      }
    }
    return null;
  }

  /** Returns the value of {@code entry}, which must be inline. */
  byte[] copyValue(Entry entry, RowDictionary dictionary) {
    byte[] schema = dictionary.getSchema(entry.schemaId);
    byte[] value = Arrays.copyOf(schema, schema.length + entry.contentLength);
    section.copyBytes(entry.contentOffset, value, schema.length, entry.contentLength);
    return value;
  }

  /**
   * Replaces the value of {@code replaced}, or appends one if that is null.
   *
   * @param value ignored unless {@code location} is inline. It starts with {@code schemaId}
   */
  void put(
      @Nullable Entry replaced,
      String name,
      int nameId,
      Location location,
      byte[] value,
      int schemaId,
      RowDictionary dictionary) {
    int contentLength =
        location == Location.INLINE ? value.length - dictionary.getSchema(schemaId).length : 0;
    int contentOffset;
    if (replaced != null && replaced.hasHeader(nameId, location, schemaId, contentLength)) {
      contentOffset = replaced.contentOffset;
      section.resizeRange(contentOffset, contentLength, contentLength);
    } else {
      ByteWriter header = new ByteWriter(HEADER_CAPACITY).writeVarint(nameId);
      if (nameId == NO_ID) {
        header.writeString(name);
      }
      header.writeEnum(location);
      if (location == Location.INLINE) {
        header.writeVarint(schemaId).writeVarint(contentLength);
      }
      int offset = replaced == null ? section.getLength() : replaced.offset;
      section.resizeRange(
          offset, replaced == null ? 0 : replaced.getLength(), header.getSize() + contentLength);
      section.setBytes(offset, header.getBuffer(), 0, header.getSize());
      contentOffset = offset + header.getSize();
    }
    section.setBytes(contentOffset, value, value.length - contentLength, contentLength);
  }

  void remove(Entry entry) {
    section.resizeRange(entry.offset, entry.getLength(), 0);
  }

  /** Skips the location and the content. */
  private static void skipContent(ByteReader reader) {
    if (reader.readEnum(LOCATIONS) == Location.INLINE) {
      reader.readVarint();
      reader.skip(reader.readVarintAsInt());
    }
  }
}
