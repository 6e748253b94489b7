package dev.dockslip.api.codec;

import dev.dockslip.api.codec.Layout.MismatchException;
import java.lang.invoke.MethodType;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/**
 * Reads strings, booleans and numbers in their usual form, and gives any other scalar to Jackson's
 * own deserializer.
 */
final class DirectScalarReader implements DirectReader {
  private static final Map<Class<?>, Kind> KINDS =
      Map.of(
          String.class, Kind.STRING,
          Boolean.class, Kind.BOOLEAN,
          Integer.class, Kind.INT,
          Long.class, Kind.LONG,
          Double.class, Kind.DOUBLE);

  private final Kind kind;
  private final ValueDeserializer<Object> deserializer;

  DirectScalarReader(Class<?> type, ValueDeserializer<Object> deserializer) {
    kind = KINDS.getOrDefault(MethodType.methodType(type).wrap().returnType(), Kind.JSON);
    this.deserializer = deserializer;
  }

  /** Returns the kind that this class converts by itself, or else {@link Kind#JSON}. */
  Kind getKind() {
    return kind;
  }

  @Override
  public @Nullable Object readValue(ReusableParser parser) {
    JsonToken token = parser.currentToken();
    if (kind == Kind.STRING && token == JsonToken.VALUE_STRING) {
      return parser.getString();
    } else if (kind == Kind.LONG && token == JsonToken.VALUE_NUMBER_INT) {
      return parser.getLongValue();
    } else if (kind == Kind.INT && token == JsonToken.VALUE_NUMBER_INT) {
      return parser.getIntValue();
    } else if (kind == Kind.DOUBLE
        && token.isNumeric()
        && Double.isFinite(parser.getDoubleValue())) {
      return parser.getDoubleValue();
    } else if (kind == Kind.BOOLEAN && token.isBoolean()) {
      return token == JsonToken.VALUE_TRUE;
    } else if (!token.isScalarValue()) {
      throw new MismatchException();
    }
    DeserializationContext context =
        Mappers.getMapper(Usage.MESSAGE)._deserializationContext().assignParser(parser);
    return token == JsonToken.VALUE_NULL
        ? deserializer.getNullValue(context)
        : deserializer.deserialize(parser, context);
  }
}
