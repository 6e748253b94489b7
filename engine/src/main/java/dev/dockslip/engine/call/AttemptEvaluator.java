package dev.dockslip.engine.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.CallResult;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.Limits;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Decides whether the result of an attempt ends its call and, if not, when the next may start. */
final class AttemptEvaluator {
  private static final long INITIAL_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;
  private static final long MAX_RETRY_AFTER_MILLIS = 600_000;
  private static final int MAX_REASON_LENGTH = 1024;

  sealed interface Decision {}

  record Complete(AttemptResult.CallOutcome result) implements Decision {}

  record Retry(String reason, long delayMillis) implements Decision {}

  private final ServicePolicy policy;
  private final RandomGenerator random;

  AttemptEvaluator(ServicePolicy policy, RandomGenerator random) {
    this.policy = policy;
    this.random = random;
  }

  /** Returns the result of an at-most-once call that may have taken effect. */
  static AttemptResult.Definite createUnknownOutcome(String reason) {
    return new AttemptResult.Definite(
        CallResult.UNKNOWN_OUTCOME,
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)).getBytes(UTF_8));
  }

  Decision evaluateResult(Attempt attempt, AttemptResult result, long nowNanos) {
    PendingCall call = attempt.call;
    return switch (result) {
      case AttemptResult.Definite(_, byte[] body) when body.length > Limits.MAX_PAYLOAD_BYTES -> {
        String reason =
            "the response has " + body.length + " bytes; the limit is " + Limits.MAX_PAYLOAD_BYTES;
        yield evaluateResult(
            attempt, new AttemptResult.Ambiguous(reason, MAX_BACKOFF_MILLIS), nowNanos);
      }
      case AttemptResult.Definite definite -> new Complete(definite);
      case AttemptResult.Refused(int status, _) when mayOverlapEarlierAttempt(attempt) ->
          createRetry(
              call,
              "refused with status %s, but an earlier attempt may still run (maxProcessingTime is %s)"
                  .formatted(status, policy.maxProcessingTime()),
              0);
      case AttemptResult.Refused(int status, byte[] body) ->
          evaluateResult(attempt, new AttemptResult.Definite(status, body), nowNanos);
      case AttemptResult.Violated violated
          when !call.isAtMostOnce() && (call.isSuspect || violated.violation().isConclusive()) ->
          new Complete(violated);
      case AttemptResult.Violated(Violation violation) -> {
        call.isSuspect = true;
        // A random delay separates the calls that were suspected together.
        long delayMillis = random.nextLong(MAX_BACKOFF_MILLIS);
        yield evaluateResult(
            attempt,
            new AttemptResult.Ambiguous(violation.error().toString(), delayMillis),
            nowNanos);
      }
      case AttemptResult.NotProcessed(String reason, long retryAfterMillis) ->
          createRetry(call, reason, retryAfterMillis);
      case AttemptResult.Ambiguous(String reason, _) when call.isAtMostOnce() ->
          new Complete(createUnknownOutcome(reason));
      case AttemptResult.Ambiguous(String reason, long retryAfterMillis) -> {
        call.lastAmbiguityNanos = nowNanos;
        yield createRetry(call, reason, retryAfterMillis);
      }
    };
  }

  private boolean mayOverlapEarlierAttempt(Attempt attempt) {
    Long ambiguityNanos = attempt.call.lastAmbiguityNanos;
    return ambiguityNanos != null
        && attempt.startNanos - ambiguityNanos
            < TimeUnit.NANOSECONDS.convert(policy.maxProcessingTime());
  }

  /**
   * A delay that the service asks for replaces the backoff. A throttled call would otherwise wait
   * longer after each attempt, while newer calls use the service's capacity.
   */
  private Retry createRetry(PendingCall call, String reason, long retryAfterMillis) {
    if (retryAfterMillis > 0) {
      return new Retry(
          reason,
          Math.clamp(retryAfterMillis, INITIAL_BACKOFF_MILLIS, MAX_RETRY_AFTER_MILLIS)
              + random.nextLong(INITIAL_BACKOFF_MILLIS));
    }
    long backoffMillis =
        Math.min(
            MAX_BACKOFF_MILLIS, INITIAL_BACKOFF_MILLIS << Math.min(call.getAttemptCount() - 1, 16));
    return new Retry(reason, backoffMillis / 2 + random.nextLong(backoffMillis / 2));
  }
}
