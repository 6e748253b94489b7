package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.Converter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * A property's own converter to a sealed type. If it rejects the JSON with the implicit type id, it
 * gets the JSON without that.
 */
final class OptionalTypeIdConverter implements Converter<TokenBuffer, Object> {
  private final Converter<Object, Object> delegate;
  private final String typeProperty;

  /** The number of containers around the sealed values in the converter's JSON. */
  private final int containerDepth;

  /** Its annotations, such as a format, apply to the converter's input. */
  private final @Nullable BeanProperty property;

  OptionalTypeIdConverter(
      Converter<Object, Object> delegate,
      String typeProperty,
      int containerDepth,
      @Nullable BeanProperty property) {
    this.delegate = delegate;
    this.typeProperty = typeProperty;
    this.containerDepth = containerDepth;
    this.property = property;
  }

  @Override
  public @Nullable Object convert(DeserializationContext context, TokenBuffer tokens) {
    try {
      return convertTokens(tokens, context);
    } catch (RuntimeException rejection) {
      TokenBuffer plain = context.bufferForInputBuffering();
      if (!copyWithoutTypeIds(tokens.asParserOnFirstToken(context), plain, containerDepth)) {
        throw rejection;
      }
      return convertTokens(plain, context);
    }
  }

  @Override
  public Object convert(SerializationContext context, TokenBuffer tokens) {
    throw new UnsupportedOperationException("this converter is only for deserialization");
  }

  @Override
  public JavaType getInputType(TypeFactory types) {
    return types.constructType(TokenBuffer.class);
  }

  @Override
  public JavaType getOutputType(TypeFactory types) {
    return delegate.getOutputType(types);
  }

  private @Nullable Object convertTokens(TokenBuffer tokens, DeserializationContext context) {
    ValueDeserializer<Object> deserializer =
        context.findContextualValueDeserializer(
            delegate.getInputType(context.getTypeFactory()), property);
    Object input = deserializer.deserialize(tokens.asParserOnFirstToken(context), context);
    return input == null ? null : delegate.convert(context, input);
  }

  /** Copies the value at {@code parser}, and returns whether it had a type id. */
  private boolean copyWithoutTypeIds(JsonParser parser, TokenBuffer copy, int depth) {
    if (depth == 0 && parser.isExpectedStartArrayToken()) {
      return copyWrappedValue(parser, copy);
    }
    copy.copyCurrentEventExact(parser);
    if (!parser.currentToken().isStructStart()) {
      return false;
    }
    boolean hasTypeId = false;
    while (!parser.nextToken().isStructEnd()) {
      if (depth > 0) {
        hasTypeId |= copyWithoutTypeIds(parser, copy, depth - 1);
      } else if (parser.currentName().equals(typeProperty)) {
        parser.nextToken();
        parser.skipChildren();
        hasTypeId = true;
      } else {
        copy.copyCurrentStructure(parser);
      }
    }
    copy.copyCurrentEvent(parser);
    return hasTypeId;
  }

  /** A value whose JSON is not an object is written as {@code [id, value]}. */
  private static boolean copyWrappedValue(JsonParser parser, TokenBuffer copy) {
    if (parser.nextToken() != JsonToken.VALUE_STRING || parser.nextToken().isStructEnd()) {
      return false;
    }
    copy.copyCurrentStructure(parser);
    return parser.nextToken() == JsonToken.END_ARRAY;
  }
}
