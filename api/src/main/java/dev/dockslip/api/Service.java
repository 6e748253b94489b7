package dev.dockslip.api;

import dev.dockslip.api.rest.RestEnvelope;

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

  /**
   * Returns a service whose handlers build each request, and whose responses are JSON. Services of
   * one name share a binding, so each operation can declare its own {@code responseType}.
   */
  public static <R> Service<RestRequest, R> rest(String name, Class<R> responseType) {
    return new Service<>(name, RestEnvelope.CODEC, Codec.json(responseType));
  }

  /** Like {@link #rest(String, Class)}, but responses are returned as text, which may be empty. */
  public static Service<RestRequest, String> rest(String name) {
    return new Service<>(name, RestEnvelope.CODEC, Codec.utf8());
  }
}
