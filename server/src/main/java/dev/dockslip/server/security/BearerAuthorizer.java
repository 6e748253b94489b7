package dev.dockslip.server.security;

import dev.dockslip.server.http.Authorizer;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.function.Supplier;

/** Authorizes an HTTP request by its {@code Authorization: Bearer} header (RFC 6750). */
final class BearerAuthorizer implements Authorizer {
  private static final String SCHEME = "Bearer ";

  private final Supplier<TokenTable> tokens;

  BearerAuthorizer(Supplier<TokenTable> tokens) {
    this.tokens = tokens;
  }

  @Override
  public Runnable authorizeRequest(HttpHeaders headers, Role role) {
    String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    checkToken(header, role);
    return () -> checkToken(header, role);
  }

  private void checkToken(String header, Role role) {
    if (role == Role.PUBLIC) {
      return;
    }
    if (!header.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())) {
      throw createChallenge("expected the header 'Authorization: Bearer TOKEN'");
    }
    TokenTable.Entry token = tokens.get().findEntry(header.substring(SCHEME.length()).strip());
    if (token == null) {
      throw createChallenge("the token is unknown");
    }
    if (!token.hasRole(role)) {
      throw new Problem(ProblemType.FORBIDDEN, token.describeMissingRole("the route", role));
    }
  }

  private static Problem createChallenge(String detail) {
    return new Problem(ProblemType.UNAUTHENTICATED, detail).addHeader("www-authenticate", "Bearer");
  }
}
