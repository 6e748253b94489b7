package dev.dockslip.server.http;

import io.netty.handler.codec.http.HttpHeaders;

/** Decides whether a request may use a route. Called before the request's body is read. */
@FunctionalInterface
public interface Authorizer {
  /** Throws {@link Problem} unless the sender of {@code headers} has {@code role}. */
  void authorizeRequest(HttpHeaders headers, Role role);
}
