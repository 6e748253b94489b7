package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.io.NumberOutput;

/**
 * The schema that a packed value carries, which converts that value to JSON.
 *
 * @param names of an object's properties, or of a subtype's type property if it has one
 * @param children the schemas of the properties, or of the content
 */
record PackedSchema(Kind kind, List<String> names, List<PackedSchema> children, int depth) {
  /**
   * One level of JSON takes up to three: {@code OMITTABLE}, {@code NULLABLE} and {@code OBJECT}.
   */
  private static final int MAX_DEPTH = 3 * StreamWriteConstraints.DEFAULT_MAX_DEPTH;

  static PackedSchema readSchema(PackedReader reader, int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the schema is nested deeper than " + MAX_DEPTH);
    }
    Kind kind = reader.readKind();
    List<String> names = new ArrayList<>();
    List<PackedSchema> children = new ArrayList<>();
    switch (kind) {
      case OBJECT -> {
        for (int count = reader.readCount(); count > 0; count--) {
          names.add(PackedNames.readName(reader));
          children.add(readSchema(reader, depth + 1));
        }
      }
      case NULLABLE, OMITTABLE, LIST, MAP -> children.add(readSchema(reader, depth + 1));
      case SUBTYPE -> Optional.ofNullable(reader.readString()).ifPresent(names::add);
      default -> {}
    }
    return new PackedSchema(kind, names, children, depth);
  }

  void copyValue(PackedReader reader, JsonGenerator json) {
    if (kind.compareTo(Kind.STRING) >= 0 && reader.skipNull()) {
      json.writeNull();
      return;
    }
    if (json.canWriteObjectId()) {
      boolean isSorted = (kind == Kind.LIST || kind == Kind.MAP) && reader.peekLength().flag();
      json.writeObjectId(isSorted ? StoredContainers.SORTED_MARKER : null);
    }
    switch (kind) {
      case BOOLEAN -> json.writeBoolean(reader.readBoolean());
      case INT -> json.writeNumber(reader.readInt());
      case LONG -> json.writeNumber(reader.readLong());
      case FLOAT -> writeFraction(NumberOutput.toString(reader.readFloat(), true), json);
      case DOUBLE -> writeFraction(NumberOutput.toString(reader.readDouble(), true), json);
      case INSTANT -> json.writeString(ScalarLayouts.readInstant(reader).toString());
      case STRING -> json.writeString(reader.readString());
      case BYTES -> json.writeBinary(readBytes(reader));
      case DECIMAL -> json.writeNumber(new BigDecimal(reader.readString()));
      case JSON -> copyJson(readBytes(reader), json);
      case OMITTABLE -> children.get(0).copyValue(reader, json);
      case NULLABLE, ANY -> {
        reader.readBoolean();
        (kind == Kind.ANY ? readSchema(reader, depth + 1) : children.get(0))
            .copyValue(reader, json);
      }
      case LIST -> {
        json.writeStartArray();
        copyElements(reader, json);
        json.writeEndArray();
      }
      case MAP, OBJECT, SUBTYPE -> {
        json.writeStartObject();
        copyProperties(reader, json);
        json.writeEndObject();
      }
    }
  }

  private void copyProperties(PackedReader reader, JsonGenerator json) {
    if (kind == Kind.MAP) {
      copyElements(reader, json);
    } else if (kind == Kind.SUBTYPE) {
      String id = reader.readString();
      names.forEach(name -> json.writeStringProperty(name, id));
      readSchema(reader, depth + 1).copyProperties(reader, json);
    } else {
      for (int index = 0; index < names.size(); index++) {
        PackedSchema property = children.get(index);
        if (property.kind != Kind.OMITTABLE || reader.includesOmittedNulls || !reader.skipNull()) {
          if (json.canWriteObjectId()) {
            json.writeObjectId(MarkedJson.Origin.FIELD);
          }
          property.copyValue(reader, json.writeName(names.get(index)));
        }
      }
    }
  }

  private void copyElements(PackedReader reader, JsonGenerator json) {
    for (int count = reader.readLength().value(); count > 0; count--) {
      if (kind == Kind.MAP) {
        json.writeName(requireNonNull(reader.readString()));
      }
      children.get(0).copyValue(reader, json);
    }
  }

  /**
   * Fractions stay text, so that a field that changes its type reads them as it would read JSON.
   */
  private static void writeFraction(String text, JsonGenerator json) {
    if (Character.isDigit(text.charAt(text.length() - 1))) {
      json.writeNumber(text);
    } else {
      json.writeString(text);
    }
  }

  private void copyJson(byte[] document, JsonGenerator json) {
    String text = new String(document, ISO_8859_1);
    MarkedJson markers = depth == 0 ? new MarkedJson(text) : MarkedJson.ofFields(text);
    try (JsonParser parser = Mappers.getMapper(Usage.STATE).createParser(document)) {
      while (parser.nextToken() != null) {
        if (json.canWriteObjectId() && parser.hasToken(JsonToken.PROPERTY_NAME)) {
          json.writeObjectId(markers.findOrigin(parser.currentName()));
          json.writeName(parser.currentName());
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
          writeFraction(parser.getString(), json);
        } else {
          json.copyCurrentEvent(parser);
        }
      }
    }
  }

  private static byte[] readBytes(PackedReader reader) {
    return requireNonNull(reader.readString()).getBytes(ISO_8859_1);
  }
}
