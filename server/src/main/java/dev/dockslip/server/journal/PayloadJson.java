package dev.dockslip.server.journal;

import dev.dockslip.protocol.message.Response;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Embeds what an application's codecs have encoded into JSON documents. */
public final class PayloadJson {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private PayloadJson() {}

  /** Returns a JSON value as it is, and that of any other codec as {@code {"base64": ...}}. */
  public static JsonNode convertToJson(byte[] payload) {
    try {
      return JSON.readValue(payload, JsonNode.class);
    } catch (JacksonException _) {
      return JSON.createObjectNode().put("base64", Base64.getEncoder().encodeToString(payload));
    }
  }

  /** Converts each of {@code values} with {@link #convertToJson}, and keeps their order. */
  public static Map<String, JsonNode> convertValues(List<Response.NamedValue> values) {
    Map<String, JsonNode> valuesByName = new LinkedHashMap<>();
    values.forEach(value -> valuesByName.put(value.name(), convertToJson(value.value())));
    return valuesByName;
  }
}
