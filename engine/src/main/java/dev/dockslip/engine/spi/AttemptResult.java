package dev.dockslip.engine.spi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.CallNotProcessedException;
import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.api.rest.RestEnvelope;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What one attempt of a call found out. */
public sealed interface AttemptResult {
  int MAX_REASON_LENGTH = 1024;

  /** A result that can also be that of the whole call. */
  sealed interface CallOutcome extends AttemptResult {}

  /**
   * The call's final result, which is journaled.
   *
   * @param refusalStatus as in {@link CallResult}
   */
  record Definite(int refusalStatus, byte[] body) implements CallOutcome {
    /** Returns whether this is a refusal with a status that a missing route causes too. */
    public boolean hasFoundNoRoute() {
      return refusalStatus > 0
          && ResponseClassifier.classifyByStatus(
                  new ServiceResponse(refusalStatus, List.of(), body))
              == ResponseClassifier.Verdict.REFUSED_IF_REPEATED;
    }
  }

  /**
   * The call may or may not take effect.
   *
   * @param retryAfterMillis the delay that the service asked for, or 0
   */
  record Ambiguous(String reason, long retryAfterMillis) implements CallOutcome {}

  /** The service function endangered its JVM. The call may or may not take effect. */
  record Violated(Violation violation) implements CallOutcome {}

  /** The service refused this attempt, which says nothing about earlier ones. */
  record Refused(int status, byte[] body) implements AttemptResult {}

  /**
   * A refusal that may be temporary.
   *
   * @param isConflict whether an at-most-once call must treat it as {@link Ambiguous}
   */
  record ProvisionalRefusal(
      Refused refusal, String reason, boolean isConflict, long retryAfterMillis)
      implements AttemptResult {}

  /** Like {@link Ambiguous}, for an answer that every retry is likely to get too. */
  record Unusable(String reason, long retryAfterMillis) implements AttemptResult {}

  /**
   * This attempt had no effect, and another may succeed.
   *
   * @param retryAfterMillis the delay that the service asked for, or 0
   */
  record NotProcessed(String reason, long retryAfterMillis) implements AttemptResult {}

  /** Returns the result of a call that may have taken effect, and that is not sent again. */
  static Definite createUnknownOutcome(String reason) {
    return new Definite(
        CallResult.UNKNOWN_OUTCOME,
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)).getBytes(UTF_8));
  }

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
    ResponseClassifier.Verdict verdict = classifier.classify(response);
    return switch (verdict) {
      case SUCCEEDED -> new Definite(0, response.body());
      case CALL_REFUSED -> new Definite(status, response.body());
      case ATTEMPT_REFUSED -> new Refused(status, response.body());
      case NOT_PROCESSED -> new NotProcessed(describeStatus(response), retryAfterMillis);
      case UNKNOWN -> new Ambiguous(describeStatus(response), retryAfterMillis);
      case CALL_UNKNOWN -> createUnknownOutcome(describeStatus(response) + " is final");
      case REFUSED_IF_REPEATED, CONFLICT ->
          new ProvisionalRefusal(
              new Refused(status, response.body()),
              describeStatus(response),
              verdict == ResponseClassifier.Verdict.CONFLICT,
              retryAfterMillis);
      case UNKNOWN_IF_REPEATED -> new Unusable(describeStatus(response), retryAfterMillis);
    };
  }

  /** Names a redirect's target, without the parts that can hold a credential. */
  private static String describeStatus(ServiceResponse response) {
    return "HTTP status "
        + response.status()
        + response
            .findHeader("Location")
            .filter(
                location -> response.status() / 100 == 3 && location.length() <= MAX_REASON_LENGTH)
            .map(location -> " with Location " + location.replaceAll("(?<=//)[^/]*@|[?#].*", ""))
            .orElse("");
  }

  /** Runs one attempt of {@code endpoint} on the calling thread. */
  static AttemptResult runFunction(ServiceEndpoint.Local endpoint, String callId, byte[] request) {
    try {
      return new Definite(
          0,
          requireNonNull(
              endpoint.function().call(callId, RestEnvelope.unescapeBody(request)),
              "the function returned null"));
    } catch (CallRefusedException refusal) {
      return refusal.isForWholeCall()
          ? new Definite(refusal.getStatus(), refusal.getBodyBytes())
          : new Refused(refusal.getStatus(), refusal.getBodyBytes());
    } catch (CallNotProcessedException exception) {
      return new NotProcessed(
          exception.toString(), TimeUnit.MILLISECONDS.convert(exception.getRetryAfter()));
    } catch (CallOutcomeUnknownException exception) {
      return createUnknownOutcome(String.valueOf(exception.getMessage()));
    } catch (OutOfMemoryError error) {
      return new Violated(new Violation(error, /* isConclusive= */ false));
    } catch (Exception exception) {
      return new Ambiguous(exception.toString(), 0);
    }
  }
}
