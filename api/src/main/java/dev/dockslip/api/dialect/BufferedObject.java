package dev.dockslip.api.dialect;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.util.TokenBuffer;

/** A JSON object whose property names are known before it is decoded. */
final class BufferedObject {
  private final TokenBuffer tokens;

  /** The first token of each property's value. */
  private final Map<String, JsonToken> valuesByName = new HashMap<>();

  private @Nullable JsonNode tree;

  private BufferedObject(TokenBuffer tokens, DeserializationContext context) {
    this.tokens = tokens;
    JsonParser parser = createParser(context);
    while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
      valuesByName.put(parser.currentName(), parser.nextToken());
      parser.skipChildren();
    }
  }

  /**
   * Consumes the rest of the object that {@code parser} is in, which may be past a type id. Returns
   * null at any other value.
   */
  static @Nullable BufferedObject readObject(JsonParser parser, DeserializationContext context) {
    if (parser.hasToken(JsonToken.END_OBJECT)) {
      TokenBuffer empty = context.bufferForInputBuffering(parser);
      empty.writeStartObject().writeEndObject();
      return new BufferedObject(empty, context);
    }
    return parser.hasToken(JsonToken.START_OBJECT) || parser.hasToken(JsonToken.PROPERTY_NAME)
        ? new BufferedObject(
            context.bufferForInputBuffering(parser).deserialize(parser, context), context)
        : null;
  }

  JsonParser createParser(DeserializationContext context) {
    return tokens.asParserOnFirstToken(context);
  }

  /** Returns a parser of the object with the properties of {@code newNames} renamed. */
  JsonParser createParser(DeserializationContext context, Map<String, String> newNames) {
    JsonParser parser = createParser(context);
    if (newNames.isEmpty()) {
      return parser;
    }
    TokenBuffer renamed = context.bufferForInputBuffering(parser);
    renamed.writeStartObject();
    while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
      renamed.writeName(newNames.getOrDefault(parser.currentName(), parser.currentName()));
      parser.nextToken();
      renamed.copyCurrentStructure(parser);
    }
    renamed.writeEndObject();
    return renamed.asParserOnFirstToken(context);
  }

  Set<String> getNames() {
    return valuesByName.keySet();
  }

  boolean hasEqualValues(String firstName, String secondName, DeserializationContext context) {
    return getValue(firstName, context).equals(getValue(secondName, context));
  }

  JsonNode getValue(String name, DeserializationContext context) {
    if (tree == null) {
      tree = context.readTree(createParser(context));
    }
    return tree.path(name);
  }

  boolean hasValue(JsonToken token) {
    return valuesByName.containsValue(token);
  }

  boolean hasProperty(SettableBeanProperty property, DeserializationConfig config) {
    return valuesByName.containsKey(property.getName())
        || property.findAliases(config).stream()
            .anyMatch(alias -> valuesByName.containsKey(alias.getSimpleName()));
  }
}
