package dev.dockslip.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP response to one attempt of a call.
 *
 * @param headers the header lines as they were received
 * @param body decompressed and, if it is text with a declared charset, converted to UTF-8
 * @param request null unless the service is a {@linkplain Service#rest REST service}
 */
public record ServiceResponse(
    int status,
    List<Map.Entry<String, String>> headers,
    byte[] body,
    @Nullable RestRequest request) {
  /** Creates the response to a plain request. */
  public ServiceResponse(int status, List<Map.Entry<String, String>> headers, byte[] body) {
    this(status, headers, body, null);
  }

  /** Returns the first value of header {@code name}, whose case is ignored. */
  public Optional<String> findHeader(String name) {
    return headers.stream()
        .filter(header -> header.getKey().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /**
   * Returns the body as text.
   *
   * @throws IllegalArgumentException if it is not UTF-8
   */
  public String decodeText() {
    return Codec.utf8().decode(body);
  }
}
