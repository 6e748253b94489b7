package dev.dockslip.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.api.RestRequest;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * The journaled form of a {@link RestRequest}: a JSON object whose first property is {@code $rest}.
 * A node recognizes it without the application, so no change of code turns it into a plain body.
 *
 * <pre>{"$rest":"POST","path":"/holds","query":{...},"headers":{...},"form":{...}}</pre>
 *
 * <p>Parameters are properties in their order, whose names may repeat. Instead of {@code form}, the
 * last property can be {@code json}, with the body's own bytes, or {@code text}.
 */
public final class RestEnvelope implements Codec<RestRequest> {
  public static final RestEnvelope CODEC = new RestEnvelope();

  private static final byte[] PREFIX = "{\"$rest\":".getBytes(UTF_8);
  private static final byte[] ESCAPE_PREFIX = "{\"$rest\":null,\"body\":".getBytes(UTF_8);
  private static final String JSON_PROPERTY = ",\"json\":";
  private static final JsonFactory JSON = new JsonFactory();

  private RestEnvelope() {}

  /** Returns the journaled form of a plain request, which no node can take for an envelope. */
  public static byte[] escapeBody(byte[] body) {
    return startsWith(body, PREFIX)
        ? ByteBuffer.allocate(ESCAPE_PREFIX.length + body.length + 1)
            .put(ESCAPE_PREFIX)
            .put(body)
            .put((byte) '}')
            .array()
        : body;
  }

  /** Reverses {@link #escapeBody}, and returns an envelope unchanged. */
  public static byte[] unescapeBody(byte[] journaled) {
    return startsWith(journaled, ESCAPE_PREFIX) && journaled.length > ESCAPE_PREFIX.length
        ? Arrays.copyOfRange(journaled, ESCAPE_PREFIX.length, journaled.length - 1)
        : journaled;
  }

  /** Returns null for a plain request. */
  public static @Nullable RestRequest tryDecode(byte[] journaled) {
    if (!startsWith(journaled, PREFIX) || startsWith(journaled, ESCAPE_PREFIX)) {
      return null;
    }
    try {
      return CODEC.decode(journaled);
    } catch (IllegalArgumentException unescapedInFormat3) {
      return null;
    }
  }

  @Override
  public byte[] encode(RestRequest request) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON.createGenerator(ObjectWriteContext.empty(), output)) {
      generator.writeStartObject();
      generator.writeStringProperty("$rest", request.method());
      generator.writeStringProperty("path", request.path());
      if (!request.query().isEmpty()) {
        writeParameters(generator, "query", request.query());
      }
      if (!request.headers().isEmpty()) {
        writeParameters(generator, "headers", request.headers());
      }
      if (request.body() instanceof RestRequest.Form form) {
        writeParameters(generator, "form", form.fields());
      } else if (request.body() instanceof RestRequest.Text text) {
        writeParameters(generator, "text", List.of(Map.entry(text.mediaType(), text.text())));
      } else if (request.body() instanceof RestRequest.Json json) {
        generator.writeRaw(JSON_PROPERTY + json.text());
      }
      generator.writeEndObject();
    }
    return output.toByteArray();
  }

  @Override
  public RestRequest decode(byte[] bytes) {
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), bytes)) {
      checkSyntax(startsWith(bytes, PREFIX) && bytes[bytes.length - 1] == '}');
      parser.nextToken();
      parser.nextName();
      String method = readString(parser);
      checkSyntax("path".equals(parser.nextName()));
      String path = readString(parser);
      List<Map.Entry<String, String>> query = List.of();
      List<Map.Entry<String, String>> headers = List.of();
      RestRequest.Body body = null;
      while (body == null && parser.nextName() != null) {
        switch (parser.currentName()) {
          case "query" -> query = readParameters(parser);
          case "headers" -> headers = readParameters(parser);
          default -> body = readBody(parser, bytes);
        }
      }
      return new RestRequest(method, path, query, headers, body);
    } catch (JacksonException exception) {
      throw new IllegalArgumentException("the bytes are not a REST request", exception);
    }
  }

  private static RestRequest.Body readBody(JsonParser parser, byte[] bytes) {
    String name = parser.currentName();
    if (name.equals("json")) {
      // The token starts at the opening quote, which follows the comma.
      int offset = (int) parser.currentTokenLocation().getByteOffset() + JSON_PROPERTY.length() - 1;
      return new RestRequest.Json(
          Codec.utf8().decode(Arrays.copyOfRange(bytes, offset, bytes.length - 1)));
    }
    List<Map.Entry<String, String>> fields = readParameters(parser);
    if (name.equals("form")) {
      return new RestRequest.Form(fields);
    }
    checkSyntax(name.equals("text") && fields.size() == 1);
    return new RestRequest.Text(fields.get(0).getKey(), fields.get(0).getValue());
  }

  private static void writeParameters(
      JsonGenerator generator, String name, List<Map.Entry<String, String>> parameters) {
    generator.writeObjectPropertyStart(name);
    parameters.forEach(entry -> generator.writeStringProperty(entry.getKey(), entry.getValue()));
    generator.writeEndObject();
  }

  private static List<Map.Entry<String, String>> readParameters(JsonParser parser) {
    checkSyntax(parser.nextToken() == JsonToken.START_OBJECT);
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    while (parser.nextName() != null) {
      parameters.add(Map.entry(parser.currentName(), readString(parser)));
    }
    return parameters;
  }

  private static String readString(JsonParser parser) {
    checkSyntax(parser.nextToken() == JsonToken.VALUE_STRING);
    return parser.getString();
  }

  private static void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException("the bytes are not a REST request");
    }
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}
