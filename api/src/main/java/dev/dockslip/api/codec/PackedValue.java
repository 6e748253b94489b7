package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.TokenBuffer;

/**
 * The stored form of JSON state: a magic number, the state's version, a schema with every property
 * name, and then the values. {@link Kind} has the grammar. It converts to JSON without the
 * application's classes.
 */
record PackedValue(int version, TokenBuffer tokens) {
  /** Starts no UTF-8 text. The last byte is the version of this format. */
  private static final byte[] MAGIC = {(byte) 0xf8, 'P', 1};

  /** Returns a writer that expects the schema. */
  static PackedWriter startValue(int version, int capacity) {
    PackedWriter writer = new PackedWriter(capacity);
    writeHeader(writer, version);
    return writer;
  }

  static void writeHeader(PackedWriter writer, int version) {
    writer.writeRaw(MAGIC);
    writer.writeCount(version);
  }

  /** Consumes what {@link #startValue} wrote, or returns 0. */
  static int readVersion(PackedReader reader) {
    return reader.skipRaw(MAGIC) ? reader.readCount() : 0;
  }

  /** Returns null unless all of {@code bytes} are one packed value. */
  static @Nullable PackedValue parseBytes(byte[] bytes) {
    PackedReader reader = new PackedReader(bytes);
    try {
      int version = readVersion(reader);
      if (version < 1) {
        return null;
      }
      TokenBuffer tokens = TokenBuffer.forGeneration();
      PackedSchema.readSchema(reader, 0).copyValue(reader, tokens);
      reader.checkEnd();
      return new PackedValue(version, tokens);
    } catch (RuntimeException malformed) {
      // Data format 1 let a custom codec's bytes start with anything.
      return null;
    }
  }

  /**
   * Returns the tokens of a valid packed value, with {@link StoredContainers#SORTED_MARKER}s and
   * {@link MarkedJson.Origin}s.
   */
  static TokenBuffer readMarkedTokens(PackedReader reader) {
    readVersion(reader);
    TokenBuffer tokens = new TokenBuffer(/* hasNativeIds= */ true);
    PackedSchema.readSchema(reader, 0).copyValue(reader, tokens);
    return tokens;
  }

  /** Returns whether {@code bytes} hold packed fields, and not just embedded JSON. */
  static boolean hasLayout(byte[] bytes) {
    PackedReader reader = new PackedReader(bytes);
    return readVersion(reader) > 0 && reader.readKind() != Kind.JSON;
  }

  /** Returns the offset at which the schema ends, or 0 unless {@code bytes} start with one. */
  static int measureSchema(byte[] bytes) {
    PackedReader reader = new PackedReader(bytes);
    try {
      if (readVersion(reader) < 1) {
        return 0;
      }
      PackedSchema.readSchema(reader, 0);
      return reader.getOffset();
    } catch (RuntimeException malformed) {
      return 0;
    }
  }

  static boolean hasMagic(byte[] bytes) {
    return new PackedReader(bytes).skipRaw(MAGIC);
  }

  byte[] toJson() {
    return Mappers.getMapper(Usage.STATE).writeValueAsBytes(tokens);
  }
}
