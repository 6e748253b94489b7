package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;

/** An outside service that deduplicates requests by call id. {@link Application} binds it. */
public record Service<Q, R>(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
  public Service {
    Names.checkName("service", name);
  }

  /** Returns a service whose requests and responses are JSON. */
  public static <Q, R> Service<Q, R> of(String name, Class<Q> requestType, Class<R> responseType) {
    return new Service<>(name, Codec.json(requestType), Codec.json(responseType));
  }

  /**
   * Returns a service whose requests are JSON, and whose responses are returned as text, which is
   * empty for {@code 204 No Content}.
   */
  public static <Q> Service<Q, String> of(String name, Class<Q> requestType) {
    // Lenient, so that a response which the handler ignores cannot pause its key.
    Codec<String> text = Codec.of(Codec.utf8()::encode, bytes -> new String(bytes, UTF_8));
    return new Service<>(name, Codec.json(requestType), text);
  }
}
