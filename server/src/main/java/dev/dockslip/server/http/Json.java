package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.api.codec.BoundedJsonFactory;
import dev.dockslip.api.codec.JsonDocuments;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** The API's JSON: UTF-8, names in snake case, enum constants in lower case, and no nulls. */
public final class Json {
  public static final String MEDIA_TYPE = "application/json";

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              new BoundedJsonFactory(
                  JsonFactory.builder()
                      .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                      .recyclerPool(JsonRecyclerPools.threadLocalPool())))
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Json() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Decodes a request's {@code body}, or throws {@link IllegalArgumentException}. */
  public static <T> T decode(byte[] body, Class<T> type) {
    T value;
    try {
      value = MAPPER.readValue(removeByteOrderMark(body), type);
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          "the body is invalid: " + exception.getOriginalMessage(), exception);
    }
    if (value == null) {
      throw new IllegalArgumentException("the body is null; expected an object");
    }
    return value;
  }

  public static JsonParser createParser(byte[] bytes) {
    return MAPPER.createParser(bytes);
  }

  public static byte[] removeByteOrderMark(byte[] bytes) {
    int start = skipByteOrderMark(bytes, 0);
    return start == 0 ? bytes : Arrays.copyOfRange(bytes, start, bytes.length);
  }

  /** Returns the index after a byte order mark at {@code start}, or else {@code start}. */
  public static int skipByteOrderMark(byte[] bytes, int start) {
    int end = Math.min(bytes.length, start + BYTE_ORDER_MARK.length);
    return Arrays.equals(bytes, start, end, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
        ? end
        : start;
  }

  private static JsonParser skipValue(JsonParser parser) {
    // Only this finds the end of a string.
    parser.skipChildren().finishToken();
    return parser;
  }

  /** Returns why {@code bytes} are not exactly one JSON value, or null if they are. */
  public static @Nullable String findSyntaxError(byte[] bytes) {
    if (JsonDocuments.tryRead(bytes, Json::skipValue) != null) {
      return null;
    }
    try (JsonParser parser = createParser(bytes)) {
      if (parser.nextToken() == null) {
        return "there is no value";
      }
      parser.skipChildren();
      return parser.nextToken() == null ? null : "there is more than one value";
    } catch (JacksonException exception) {
      TokenStreamLocation location = exception.getLocation();
      return (location == null ? "" : "line " + location.getLineNr() + ": ")
          + exception.getOriginalMessage();
    }
  }
}
