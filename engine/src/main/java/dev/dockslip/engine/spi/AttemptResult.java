package dev.dockslip.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.ServiceEndpoint;

/** What one attempt of a call found out. */
public sealed interface AttemptResult {
  /**
   * The call's definite result.
   *
   * @param refusalStatus the status of a refusal, or 0 if {@code body} is a response
   */
  record Definite(int refusalStatus, byte[] body) implements AttemptResult {}

  /**
   * The call may or may not have taken effect.
   *
   * @param retryAfterMillis the delay that the service asked for, or 0
   */
  record Ambiguous(String reason, long retryAfterMillis) implements AttemptResult {}

  /** Classifies an HTTP response as {@link ServiceEndpoint.Http} documents. */
  static AttemptResult classifyHttpResponse(int status, byte[] body, long retryAfterMillis) {
    boolean isRetriedClientError =
        switch (status) {
          case 401, 403, 404, 405, 407, 408, 409, 425, 429 -> true;
          default -> false;
        };
    if (status / 100 == 2) {
      return new Definite(0, body);
    }
    return status / 100 == 4 && !isRetriedClientError
        ? new Definite(status, body)
        : new Ambiguous("HTTP status " + status, retryAfterMillis);
  }

  /** Runs one attempt of {@code endpoint} on the calling thread. */
  static AttemptResult runFunction(ServiceEndpoint.Local endpoint, String callId, byte[] request) {
    try {
      return new Definite(
          0,
          requireNonNull(endpoint.function().call(callId, request), "the function returned null"));
    } catch (CallRefusedException refusal) {
      return new Definite(refusal.getStatus(), refusal.getBody().getBytes(UTF_8));
    } catch (Exception exception) {
      return new Ambiguous(exception.toString(), 0);
    }
  }
}
