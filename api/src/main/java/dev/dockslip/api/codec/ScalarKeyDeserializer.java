package dev.dockslip.api.codec;

import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/** Applies the checks of a type's values to its map keys, which Jackson reads separately. */
final class ScalarKeyDeserializer extends KeyDeserializer {
  private final Class<?> type;
  private final KeyDeserializer delegate;

  ScalarKeyDeserializer(Class<?> type, KeyDeserializer delegate) {
    this.type = type;
    this.delegate = delegate;
  }

  @Override
  public Object deserializeKey(String key, DeserializationContext context) {
    TokenBuffer tokens = TokenBuffer.forGeneration();
    tokens.writeString(key);
    context.readValue(tokens.asParserOnFirstToken(context), type);
    return delegate.deserializeKey(key, context);
  }
}
