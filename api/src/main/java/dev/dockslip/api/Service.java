package dev.dockslip.api;

/**
 * An outside service. It must deduplicate requests by call id, unless {@link Application} binds it
 * with {@link ServicePolicy#withAtMostOnceDelivery}.
 */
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
   * empty for {@code 204 No Content}. A response that is not text fails to decode.
   */
  public static <Q> Service<Q, String> of(String name, Class<Q> requestType) {
    return new Service<>(name, Codec.json(requestType), Codec.utf8());
  }
}
