package dev.dockslip.api.codec;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;

/**
 * Stores the values of a state's {@link JsonCodec} as {@link PackedValue}s. A value whose schema is
 * that of today's classes is copied field by field. Any other is read as the JSON it stands for, so
 * the rules for changed classes are Jackson's.
 */
final class PackedCodec<T> {
  private final JsonCodec<T> json;
  private final Proof proof;
  private final Layout layout;
  private final byte[] schema;

  /** False if the type as a whole is embedded JSON, which needs its markers. */
  private final boolean hasLayout;

  PackedCodec(Class<T> type, JsonCodec<T> json) {
    this.json = json;
    ObjectMapper mapper = Mappers.getMapper(Usage.STATE);
    JavaType javaType = mapper.constructType(type);
    TypeAnalysis types = new TypeAnalysis(mapper, Usage.STATE);
    proof = types.getProof(javaType);
    layout = new Layouts(mapper, types).createLayout(javaType, Set.of());
    schema = layout.encodeSchema();
    hasLayout = new PackedReader(schema).readKind() != Kind.JSON;
  }

  /** Embeds JSON if {@code value} has no layout, or if its fixed widths exceed {@code maxBytes}. */
  byte[] encodeValue(T value, int version, int maxBytes) {
    byte[] bytes = packFields(requireNonNull(value, "value"), version);
    if (bytes != null && bytes.length <= maxBytes) {
      return bytes;
    }
    PackedWriter writer = PackedValue.startValue(version, 0);
    writer.writeKind(Kind.JSON);
    writer.writeString(json.encodeMarked(value));
    return writer.toByteArray();
  }

  /** Returns null if {@code bytes} have another form, version or schema, or cannot be decoded. */
  @SuppressWarnings("unchecked") // The layout is that of T.
  @Nullable T unpackFields(byte[] bytes, int version) {
    PackedReader reader = new PackedReader(bytes);
    try {
      if (PackedValue.readVersion(reader) != version) {
        return null;
      }
      T value;
      if (hasLayout && reader.skipRaw(schema)) {
        value = (T) layout.readValue(reader);
      } else if (reader.readKind() == Kind.JSON) {
        value = json.decodeMarked(requireNonNull(reader.readString()));
      } else {
        return null;
      }
      reader.checkEnd();
      return value;
    } catch (RuntimeException failure) {
      // Reading the JSON either succeeds, or reports the failure with the path of its field.
      return null;
    }
  }

  private byte @Nullable [] packFields(T value, int version) {
    Traversal traversal = Traversal.forPacking();
    if (!hasLayout || !proof.covers(value, traversal)) {
      return null;
    }
    CodecScope scope = CodecScope.getCurrent();
    PackedWriter writer = new PackedWriter(scope.acquireBuffer());
    byte[] bytes;
    try {
      PackedValue.writeHeader(writer, version);
      writer.writeRaw(schema);
      layout.writeValue(writer, value);
      bytes = writer.toByteArray();
    } catch (Layout.MismatchException mismatch) {
      return null;
    } finally {
      scope.releaseBuffer();
    }
    if (traversal.needsRoundTrip()) {
      T copy = unpackFields(bytes, version);
      if (copy == null) {
        return null;
      }
      json.compareValues(value, copy);
    }
    return bytes;
  }
}
