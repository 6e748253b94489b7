package dev.dockslip.server.http;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a route answers. */
public sealed interface ApiResponse {
  /** A response whose whole body is known. */
  record Content(int status, String contentType, Map<String, String> headers, byte[] body)
      implements ApiResponse {}

  /**
   * Server-sent events, until the client disconnects.
   *
   * @param source is given a sink for values, each of which becomes the JSON data of one event, and
   *     returns the action that stops it. The sink drops events while the client reads too slowly
   */
  record EventStream(Function<Consumer<Object>, Runnable> source) implements ApiResponse {}

  static ApiResponse ofJson(Object value) {
    return ofJson(200, value);
  }

  static ApiResponse ofJson(int status, Object value) {
    return new Content(status, Json.MEDIA_TYPE, Map.of(), Json.encode(value));
  }

  static ApiResponse ofBytes(String contentType, byte[] body) {
    return new Content(200, contentType, Map.of(), body);
  }
}
