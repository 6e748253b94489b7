package dev.dockslip.engine.spi;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Replaces the values of secret properties with null, and keeps every other byte. */
public final class JsonRedaction {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonRedaction() {}

  /** Redacts the ASCII {@code propertyNames} at any depth, up to the first syntax error. */
  public static byte[] redactProperties(byte[] body, Set<String> propertyNames) {
    if (propertyNames.isEmpty()) {
      return body;
    }
    // With one char per byte, offsets are exact. A byte order mark reads as white space.
    String text = new String(body, ISO_8859_1);
    String json = text.replaceFirst("^\u00ef\u00bb\u00bf", "   ");
    StringBuilder output = new StringBuilder(text.length());
    int copiedOffset = 0;
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json.toCharArray())) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.PROPERTY_NAME)
            && propertyNames.contains(parser.currentName())) {
          parser.nextToken();
          int startOffset = (int) parser.currentTokenLocation().getCharOffset();
          parser.skipChildren().finishToken();
          output.append(text, copiedOffset, startOffset).append("null");
          copiedOffset = (int) parser.currentLocation().getCharOffset();
        }
      }
    } catch (JacksonException _) {
      // The rest has no properties.
    }
    return output.append(text, copiedOffset, text.length()).toString().getBytes(ISO_8859_1);
  }
}
