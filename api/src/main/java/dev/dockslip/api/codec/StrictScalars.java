package dev.dockslip.api.codec;

import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.util.TokenBuffer;

/** Rejects the numbers that Jackson would wrap or overflow. */
final class StrictScalars extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> CHECKED_TYPES =
      Set.of(byte.class, Byte.class, float.class, Float.class, double.class, Double.class);
  private static final Set<Class<?>> CHECKED_ARRAY_TYPES =
      Set.of(byte[].class, float[].class, double[].class);

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return CHECKED_TYPES.contains(description.getBeanClass())
        ? new CheckingDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    return CHECKED_ARRAY_TYPES.contains(type.getRawClass())
        ? new ArrayDeserializer(deserializer)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return CHECKED_TYPES.contains(type.getRawClass())
        ? new ScalarKeyDeserializer(type.getRawClass(), deserializer)
        : deserializer;
  }

  /** Rounds a float once. The parser of a {@link TokenBuffer} rounds it to a double first. */
  private static final class FloatParser extends JsonParserDelegate {
    FloatParser(JsonParser delegate) {
      super(delegate);
    }

    @Override
    public float getFloatValue() {
      return hasToken(JsonToken.VALUE_NUMBER_FLOAT)
          ? Float.parseFloat(getString())
          : super.getFloatValue();
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    CheckingDeserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      Object value = super.deserialize(new FloatParser(parser), context);
      boolean hasOverflow =
          value instanceof Byte number
              ? number < 0 && !parser.getString().trim().startsWith("-")
              : value instanceof Number fraction
                  && Double.isInfinite(fraction.doubleValue())
                  && parser.getString().chars().anyMatch(Character::isDigit);
      return hasOverflow
          ? context.reportInputMismatch(
              this, "the number is out of the range of %s", handledType().getName())
          : value;
    }
  }

  /**
   * Jackson reads a primitive array without its elements' deserializer, so this runs that first.
   */
  private static final class ArrayDeserializer extends DelegatingDeserializer {
    ArrayDeserializer(ValueDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new ArrayDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.hasToken(JsonToken.START_ARRAY)) {
        return super.deserialize(parser, context);
      }
      TokenBuffer tokens = context.bufferAsCopyOfValue(parser);
      JsonParser elements = tokens.asParserOnFirstToken(context);
      while (elements.nextToken() != null) {
        if (elements.currentToken().isNumeric() || elements.hasToken(JsonToken.VALUE_STRING)) {
          context.readValue(elements, handledType().getComponentType());
        }
      }
      return super.deserialize(new FloatParser(tokens.asParserOnFirstToken(context)), context);
    }
  }
}
