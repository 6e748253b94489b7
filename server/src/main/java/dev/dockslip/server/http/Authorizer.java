package dev.dockslip.server.http;

import io.netty.handler.codec.http.HttpHeaders;

/** Decides whether a request may use a route. Called before the request's body is read. */
@FunctionalInterface
public interface Authorizer {
  /**
   * Throws {@link Problem} unless the sender of {@code headers} has {@code role}.
   *
   * @return repeats the check. It must not retain {@code headers}, whose memory is no longer
   *     charged once the request has a response
   */
  Runnable authorizeRequest(HttpHeaders headers, Role role);
}
