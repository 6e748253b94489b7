package dev.dockslip.server.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.http.Json;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.util.RawValue;

/**
 * Embeds what an application's codecs have encoded into JSON documents. JSON is copied as text,
 * because a tree cannot hold every number or a repeated property.
 */
public final class PayloadJson {
  private PayloadJson() {}

  /**
   * Returns a JSON value without its white space, and that of any other codec as {@code {"base64":
   * ...}}. The result is only to be written or printed. Never throws.
   */
  public static JsonNode convertToJson(byte[] payload) {
    return isJson(payload)
        ? JsonNodeFactory.instance.rawValueNode(new RawValue(removeWhiteSpace(payload)))
        : JsonNodeFactory.instance
            .objectNode()
            .put("base64", Base64.getEncoder().encodeToString(payload));
  }

  /** Converts each of {@code values} with {@link #convertToJson}, and keeps their order. */
  public static Map<String, JsonNode> convertValues(List<Response.NamedValue> values) {
    Map<String, JsonNode> valuesByName = new LinkedHashMap<>();
    values.forEach(value -> valuesByName.put(value.name(), convertToJson(value.value())));
    return valuesByName;
  }

  /** Returns whether {@code payload} is exactly one JSON value in UTF-8. */
  public static boolean isJson(byte[] payload) {
    // Jackson skips some malformed UTF-8 sequences without an error.
    return ByteBufUtil.isText(Unpooled.wrappedBuffer(payload), UTF_8)
        && Json.findSyntaxError(payload) == null;
  }

  /** Returns the JSON text of each property, or null if {@code payload} is not a JSON object. */
  static @Nullable Map<String, String> splitProperties(byte[] payload) {
    if (!isJson(payload)) {
      return null;
    }
    byte[] json = removeWhiteSpace(payload).getBytes(UTF_8);
    try (JsonParser parser = Json.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      Map<String, String> properties = new LinkedHashMap<>();
      for (String name = parser.nextName(); name != null; ) {
        parser.nextToken();
        int startIndex = getTokenIndex(parser);
        parser.skipChildren();
        String nextName = parser.nextName();
        // A comma precedes the next name, and the object's brace follows the last value.
        int endIndex = (nextName == null ? json.length : getTokenIndex(parser)) - 1;
        properties.put(name, new String(json, startIndex, endIndex - startIndex, UTF_8));
        name = nextName;
      }
      return properties;
    }
  }

  private static int getTokenIndex(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  /** Removes the white space between the tokens of valid JSON. */
  private static String removeWhiteSpace(byte[] json) {
    byte[] kept = new byte[json.length];
    int keptCount = 0;
    boolean isInString = false;
    boolean isEscaped = false;
    for (byte next : json) {
      isInString ^= next == '"' && !isEscaped;
      isEscaped = next == '\\' && !isEscaped;
      if (isInString || next > ' ') {
        kept[keptCount++] = next;
      }
    }
    return new String(kept, 0, keptCount, UTF_8);
  }
}
