package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A state value without its classes. Unlike a JSON tree, it keeps what only a packed value holds:
 * the types of numbers, and which containers are sorted.
 */
sealed interface StateTree {
  /** {@code text} is the JSON, without the quotes of a string or of bytes. */
  record Scalar(Kind kind, String text) implements StateTree {
    static final Scalar NULL = new Scalar(Kind.JSON, "null");

    @Override
    public void writeSchemaAndValue(PackedWriter writer) {
      writer.writeKind(kind);
      switch (kind) {
        case INT -> writer.writeInt(Integer.parseInt(text));
        case LONG -> writer.writeLong(Long.parseLong(text));
        case BYTES -> writer.writeString(new String(Base64.getDecoder().decode(text), ISO_8859_1));
        default -> writer.writeString(text);
      }
    }
  }

  /** An array or a collection. */
  record Sequence(List<StateTree> elements, boolean isSorted) implements StateTree {
    @Override
    public void writeSchemaAndValue(PackedWriter writer) {
      writer.writeKind(Kind.LIST);
      writer.writeKind(Kind.ANY);
      writer.writeLength(elements.size(), isSorted);
      elements.forEach(element -> element.writeAny(writer));
    }
  }

  /** An object or a map, and the Java object that it was written from, if that is known. */
  record Struct(Map<String, StateTree> properties, boolean isSorted, @Nullable Object source)
      implements StateTree {
    @Override
    public void writeSchemaAndValue(PackedWriter writer) {
      if (isSorted) {
        writer.writeKind(Kind.MAP);
        writer.writeKind(Kind.ANY);
        writer.writeLength(properties.size(), /* flag= */ true);
        properties.forEach(
            (name, value) -> {
              writer.writeString(name);
              value.writeAny(writer);
            });
        return;
      }
      writer.writeKind(Kind.OBJECT);
      writer.writeCount(properties.size());
      for (String name : properties.keySet()) {
        PackedNames.writeName(writer, name);
        writer.writeKind(Kind.ANY);
      }
      properties.values().forEach(value -> value.writeAny(writer));
    }
  }

  void writeSchemaAndValue(PackedWriter writer);

  /** Includes the null fields that {@code @JsonInclude} omits, as far as the schema names them. */
  static StateTree fromPacked(byte[] bytes) {
    PackedReader reader = new PackedReader(bytes);
    reader.includesOmittedNulls = true;
    try (JsonParser parser = PackedValue.readMarkedTokens(reader).asParser()) {
      parser.nextToken();
      return readTree(parser, () -> null);
    }
  }

  /** Calls {@code sources} at the end of each object. */
  static StateTree fromJson(byte[] json, Supplier<@Nullable Object> sources) {
    try (JsonParser parser = Mappers.getMapper(Usage.STATE).createParser(json)) {
      parser.nextToken();
      return readTree(parser, sources);
    }
  }

  default byte[] toPacked(int version) {
    PackedWriter writer = PackedValue.startValue(version, 0);
    writer.writeKind(Kind.ANY);
    writeAny(writer);
    return writer.toByteArray();
  }

  private void writeAny(PackedWriter writer) {
    writer.writeBoolean(true);
    writeSchemaAndValue(writer);
  }

  private static StateTree readTree(JsonParser parser, Supplier<@Nullable Object> sources) {
    boolean isSorted = StoredContainers.SORTED_MARKER.equals(parser.getObjectId());
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      List<StateTree> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readTree(parser, sources));
      }
      return new Sequence(elements, isSorted);
    }
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      Map<String, StateTree> properties = new LinkedHashMap<>();
      while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
        String name = parser.currentName();
        parser.nextToken();
        properties.put(name, readTree(parser, sources));
      }
      return new Struct(properties, isSorted, sources.get());
    }
    return readScalar(parser);
  }

  private static Scalar readScalar(JsonParser parser) {
    if (parser.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
      return new Scalar(Kind.BYTES, Base64.getEncoder().encodeToString(parser.getBinaryValue()));
    }
    Object number = parser.currentToken().isNumeric() ? parser.getNumberValueDeferred() : null;
    Kind kind;
    if (number instanceof Integer) {
      kind = Kind.INT;
    } else if (number instanceof Long) {
      kind = Kind.LONG;
    } else if (number instanceof BigDecimal) {
      kind = Kind.DECIMAL;
    } else {
      kind = parser.hasToken(JsonToken.VALUE_STRING) ? Kind.STRING : Kind.JSON;
    }
    return new Scalar(kind, parser.getString());
  }
}
