package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/** A property's own deserializer for a sealed type. It reads the JSON that has no type id. */
final class OptionalTypeIdDeserializer extends ValueDeserializer<Object> {
  private final ValueDeserializer<?> delegate;

  OptionalTypeIdDeserializer(ValueDeserializer<?> delegate) {
    this.delegate = delegate;
  }

  @Override
  public void resolve(DeserializationContext context) {
    delegate.resolve(context);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    return new OptionalTypeIdDeserializer(delegate.createContextual(context, property));
  }

  @Override
  public @Nullable Object getNullValue(DeserializationContext context) {
    return delegate.getNullValue(context);
  }

  @Override
  public @Nullable Object getAbsentValue(DeserializationContext context) {
    return delegate.getAbsentValue(context);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    return delegate.deserialize(parser, context);
  }

  @Override
  public Object deserializeWithType(
      JsonParser parser, DeserializationContext context, TypeDeserializer types) {
    TokenBuffer tokens = context.bufferAsCopyOfValue(parser);
    JsonNode tree = context.readTree(tokens.asParserOnFirstToken(context));
    // A subtype whose JSON is not an object, such as an enum, is written as [id, value].
    boolean hasTypeId =
        tree.has(types.getPropertyName())
            || (tree.size() == 2
                && tree.path(0).isString()
                && types.getTypeIdResolver().typeFromId(context, tree.get(0).stringValue())
                    != null);
    JsonParser buffered = tokens.asParserOnFirstToken(context);
    return hasTypeId
        ? delegate.deserializeWithType(buffered, context, types)
        : delegate.deserialize(buffered, context);
  }
}
