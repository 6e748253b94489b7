package dev.dockslip.engine.spi;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServiceResponse;
import java.util.List;

/** What one attempt of a call found out. */
public sealed interface AttemptResult {
  /** A result that can also be that of the whole call. */
  sealed interface CallOutcome extends AttemptResult {}

  /**
   * The call's final result, which is journaled.
   *
   * @param refusalStatus as in {@link CallResult}
   */
  record Definite(int refusalStatus, byte[] body) implements CallOutcome {}

  /**
   * The call may or may not take effect.
   *
   * @param retryAfterMillis the delay that the service asked for, or 0
   */
  record Ambiguous(String reason, long retryAfterMillis) implements CallOutcome {}

  /** The service function endangered its JVM. The call may or may not take effect. */
  record Violated(Violation violation) implements CallOutcome {}

  /** The service refused this attempt, which is definite unless an earlier one may still run. */
  record Refused(int status, byte[] body) implements AttemptResult {}

  /**
   * This attempt had no effect, and another may succeed.
   *
   * @param retryAfterMillis the delay that the service asked for, or 0
   */
  record NotProcessed(String reason, long retryAfterMillis) implements AttemptResult {}

  /** Classifies an HTTP response with the default classifier. */
  static AttemptResult classifyHttpResponse(int status, byte[] body, long retryAfterMillis) {
    return classifyHttpResponse(
        ResponseClassifier::classifyByStatus,
        new ServiceResponse(status, List.of(), body),
        retryAfterMillis);
  }

  static AttemptResult classifyHttpResponse(
      ResponseClassifier classifier, ServiceResponse response, long retryAfterMillis) {
    int status = response.status();
    return switch (classifier.classify(response)) {
      case SUCCEEDED -> new Definite(0, response.body());
      case CALL_REFUSED -> new Definite(status, response.body());
      case ATTEMPT_REFUSED -> new Refused(status, response.body());
      case NOT_PROCESSED -> new NotProcessed("HTTP status " + status, retryAfterMillis);
      case UNKNOWN -> new Ambiguous("HTTP status " + status, retryAfterMillis);
    };
  }

  /** Runs one attempt of {@code endpoint} on the calling thread. */
  static AttemptResult runFunction(ServiceEndpoint.Local endpoint, String callId, byte[] request) {
    try {
      return new Definite(
          0,
          requireNonNull(endpoint.function().call(callId, request), "the function returned null"));
    } catch (CallRefusedException refusal) {
      return new Refused(refusal.getStatus(), refusal.getBodyBytes());
    } catch (OutOfMemoryError error) {
      return new Violated(new Violation(error, /* isConclusive= */ false));
    } catch (Exception exception) {
      return new Ambiguous(exception.toString(), 0);
    }
  }
}
