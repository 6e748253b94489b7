package dev.dockslip.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.CallNotProcessedException;
import dev.dockslip.api.OAuthClientCredentials;
import dev.dockslip.api.ResponseClassifier.Verdict;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.api.rest.RequestSyntax;
import dev.dockslip.api.rest.RestEnvelope;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Requests access tokens with OAuth client credentials. No failure quotes a response. */
final class TokenEndpoint {
  /** The codes of RFC 6749, section 5.2. */
  private static final Set<String> ERROR_CODES =
      Set.of(
          "invalid_request",
          "invalid_client",
          "invalid_grant",
          "unauthorized_client",
          "unsupported_grant_type",
          "invalid_scope");

  private final OAuthClientCredentials credentials;
  private final Duration timeout;
  private final HttpServiceClient client;

  /** A request has half of the service's timeout, which leaves the rest to the attempt. */
  TokenEndpoint(String serviceName, OAuthClientCredentials credentials, ServicePolicy policy) {
    this.credentials = credentials;
    timeout = Duration.ofMillis(Math.max(1, policy.timeout().toMillis() / 2));
    client =
        new HttpServiceClient(
            serviceName + "-tokens",
            new ServiceEndpoint.Http(credentials.tokenUri(), this::createHeaders)
                .withClassifier(TokenEndpoint::classifyResponse),
            ServicePolicy.DEFAULT.withTimeout(timeout));
  }

  /** Runs the secret's supplier on this endpoint's thread, since it may block. */
  CompletableFuture<AccessTokens.Token> requestToken() {
    return CompletableFuture.supplyAsync(this::createGrant, client.getExecutor())
        .thenCompose(this::sendGrant)
        .orTimeout(timeout.toNanos() * 3 / 2, TimeUnit.NANOSECONDS)
        .thenApply(TokenEndpoint::parseResult);
  }

  void close() {
    client.close();
  }

  private RestRequest createGrant() {
    RestRequest grant = RestRequest.post("").withFormField("grant_type", "client_credentials");
    for (Map.Entry<String, String> parameter : credentials.parameters()) {
      grant = grant.withFormField(parameter.getKey(), parameter.getValue());
    }
    return credentials.sendsCredentialsInBody()
        ? grant
            .withFormField("client_id", credentials.clientId())
            .withFormField("client_secret", credentials.clientSecret().get())
        : grant;
  }

  /** RFC 6749, section 2.3.1, has the id and the secret form-encoded first. */
  private Map<String, String> createHeaders() {
    if (credentials.sendsCredentialsInBody()) {
      return Map.of();
    }
    String pair =
        RequestSyntax.encodeComponent(credentials.clientId())
            + ":"
            + RequestSyntax.encodeComponent(credentials.clientSecret().get());
    return Map.of(
        "Authorization", "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
  }

  private CompletableFuture<AttemptResult> sendGrant(RestRequest grant) {
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    client.send(
        UUID.randomUUID().toString(), RestEnvelope.CODEC.encode(grant), null, result::complete);
    return result;
  }

  private static Verdict classifyResponse(ServiceResponse response) {
    return switch (response.status()) {
      case 200, 201 -> Verdict.SUCCEEDED;
      case 400, 401 -> Verdict.ATTEMPT_REFUSED;
      default -> Verdict.NOT_PROCESSED;
    };
  }

  private static AccessTokens.Token parseResult(AttemptResult result) {
    return switch (result) {
      case AttemptResult.Definite success -> parseToken(parseJson(success.body()));
      case AttemptResult.Refused(int status, byte[] body) -> {
        String code = parseJson(body).path("error").asString("");
        throw new CallNotProcessedException(
            "HTTP status " + status + (ERROR_CODES.contains(code) ? ", " + code : ""));
      }
      case AttemptResult.NotProcessed(String reason, long delayMillis) ->
          throw new CallNotProcessedException(reason, Duration.ofMillis(delayMillis));
      case AttemptResult.Ambiguous(String reason, long delayMillis) ->
          throw new CallNotProcessedException(reason, Duration.ofMillis(delayMillis));
      default -> throw new CallNotProcessedException("the response is unusable");
    };
  }

  /** Without {@code expires_in}, which some servers send as a string, a token lasts until a 401. */
  private static AccessTokens.Token parseToken(JsonNode response) {
    String value = response.path("access_token").stringValue("");
    if (!value.matches("[!-~]+")) {
      throw new CallNotProcessedException("the response has no valid access_token");
    }
    if (!response.path("token_type").stringValue("Bearer").equalsIgnoreCase("Bearer")) {
      throw new CallNotProcessedException("the response's token_type is not Bearer");
    }
    long lifetimeSeconds = (long) response.path("expires_in").asDouble(0);
    return new AccessTokens.Token(
        value, lifetimeSeconds > 0 ? TimeUnit.SECONDS.toNanos(lifetimeSeconds) : Long.MAX_VALUE);
  }

  private static JsonNode parseJson(byte[] body) {
    try {
      return JsonMapper.shared().readTree(body);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
