package dev.dockslip.engine.call;

import static dev.dockslip.engine.spi.AttemptResult.createUnknownOutcome;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Decides whether the result of an attempt ends its call and, if not, when the next may start. */
final class AttemptEvaluator {
  private static final long INITIAL_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;
  static final long MAX_RETRY_AFTER_MILLIS = 600_000;

  /** A route that is missing during a deployment, or a lock, ends within about this time. */
  private static final Duration MIN_REPETITION_TIME = Duration.ofMinutes(1);

  sealed interface Decision {}

  record Complete(AttemptResult.CallOutcome result) implements Decision {}

  /** {@code isRequested} says whether the result has named the delay, which is no backoff then. */
  record Retry(String reason, long delayMillis, boolean isRequested) implements Decision {}

  private final RandomGenerator random;
  private final RouteOutages routeOutages = new RouteOutages();

  AttemptEvaluator(RandomGenerator random) {
    this.random = random;
  }

  Decision evaluateAttempt(Attempt attempt, AttemptResult result, long nowNanos) {
    if (result instanceof AttemptResult.NotProcessed || result instanceof AttemptResult.Ambiguous) {
      attempt.call.endRepetition();
    }
    routeOutages.recordResult(attempt.call, result, nowNanos);
    return evaluateResult(attempt, result, nowNanos);
  }

  private Decision evaluateResult(Attempt attempt, AttemptResult result, long nowNanos) {
    PendingCall call = attempt.call;
    return switch (result) {
      case AttemptResult.Definite(_, byte[] body) when body.length > Limits.MAX_PAYLOAD_BYTES -> {
        String reason =
            "the response has " + body.length + " bytes; the limit is " + Limits.MAX_PAYLOAD_BYTES;
        yield evaluateResult(attempt, new AttemptResult.Unusable(reason, 0), nowNanos);
      }
      case AttemptResult.Definite definite -> new Complete(definite);
      case AttemptResult.Refused(int status, _) when mayOverlapEarlierAttempt(attempt) ->
          deferRefusal(call, status, nowNanos);
      case AttemptResult.Refused refusal
          when call.lastAmbiguityNanos != null && !call.maxProcessingTime.isZero() ->
          completeAsUnknown(refusal);
      case AttemptResult.Refused(int status, byte[] body) ->
          evaluateResult(attempt, new AttemptResult.Definite(status, body), nowNanos);
      case AttemptResult.ProvisionalRefusal provisional ->
          evaluateProvisionalRefusal(attempt, provisional, nowNanos);
      case AttemptResult.Unusable(String reason, long retryAfterMillis) ->
          isFinalRepetition(attempt, retryAfterMillis, nowNanos)
              ? new Complete(createUnknownOutcome(reason))
              : evaluateResult(
                  attempt, new AttemptResult.Ambiguous(reason, retryAfterMillis), nowNanos);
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
        call.recordAmbiguity(nowNanos);
        yield createRetry(call, reason, retryAfterMillis);
      }
    };
  }

  private Decision evaluateProvisionalRefusal(
      Attempt attempt, AttemptResult.ProvisionalRefusal provisional, long nowNanos) {
    String reason = provisional.reason();
    if (provisional.isConflict() && attempt.call.isAtMostOnce()) {
      return new Complete(createUnknownOutcome(reason));
    }
    if (!isFinalRepetition(attempt, provisional.retryAfterMillis(), nowNanos)) {
      return createRetry(attempt.call, reason, provisional.retryAfterMillis());
    }
    // A rolling deployment still has successes for a while after the call's first attempt.
    Duration minOutage = getRepetitionTime(attempt.call).dividedBy(2);
    if (!provisional.isConflict()
        && routeOutages.hasOutage(attempt.call.request, minOutage, nowNanos)) {
      return createRetry(attempt.call, reason + ", as for all recent calls", 0);
    }
    // A missing route or a conflict says nothing about an earlier attempt, under any policy.
    return attempt.call.lastAmbiguityNanos == null || mayOverlapEarlierAttempt(attempt)
        ? evaluateResult(attempt, provisional.refusal(), nowNanos)
        : completeAsUnknown(provisional.refusal());
  }

  private static Complete completeAsUnknown(AttemptResult.Refused refusal) {
    return new Complete(
        createUnknownOutcome(
            "an attempt had an unknown outcome, and a later one was refused with status %d: %s"
                .formatted(refusal.status(), new String(refusal.body(), UTF_8))));
  }

  /** Notes an answer that may be temporary. One that asks for a retry is never final. */
  private static boolean isFinalRepetition(Attempt attempt, long retryAfterMillis, long nowNanos) {
    Duration age = Duration.ofNanos(attempt.startNanos - attempt.call.recordRepetition(nowNanos));
    return retryAfterMillis == 0 && age.compareTo(getRepetitionTime(attempt.call)) >= 0;
  }

  private static Duration getRepetitionTime(PendingCall call) {
    return call.maxProcessingTime.compareTo(MIN_REPETITION_TIME) > 0
        ? call.maxProcessingTime
        : MIN_REPETITION_TIME;
  }

  private boolean mayOverlapEarlierAttempt(Attempt attempt) {
    return getRemainingOverlap(attempt.call, attempt.startNanos).isPositive();
  }

  /** Returns how long after {@code nanos} an attempt with an unknown outcome may still run. */
  private static Duration getRemainingOverlap(PendingCall call, long nanos) {
    Long ambiguityNanos = call.lastAmbiguityNanos;
    return ambiguityNanos == null
        ? Duration.ZERO
        : Duration.ofNanos(TimeUnit.NANOSECONDS.convert(call.maxProcessingTime))
            .minusNanos(nanos - ambiguityNanos);
  }

  /**
   * Each retry that ends with an unknown outcome restarts the wait for the refusal, so the delay
   * doubles until only the retry at the wait's end is left. Retries continue until the deadline.
   */
  private Retry deferRefusal(PendingCall call, int status, long nowNanos) {
    Retry retry =
        createRetry(
            call,
            "refused with status %s, but an earlier attempt may still run (maxProcessingTime is %s)"
                .formatted(status, call.maxProcessingTime),
            0);
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - call.recordRefusal(nowNanos));
    long overlapMillis = getRemainingOverlap(call, nowNanos).toMillis() + 1;
    long sendableMillis =
        call.deadline
            - call.getTimeout().toMillis()
            - call.owner.getClockBounds().getLatestMillis(nowNanos);
    long delayMillis = Math.min(elapsedMillis, Math.min(overlapMillis, sendableMillis / 2));
    return new Retry(
        retry.reason(), Math.max(retry.delayMillis(), delayMillis), /* isRequested= */ false);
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
              + random.nextLong(INITIAL_BACKOFF_MILLIS),
          /* isRequested= */ true);
    }
    long backoffMillis =
        Math.min(
            MAX_BACKOFF_MILLIS, INITIAL_BACKOFF_MILLIS << Math.min(call.getAttemptCount() - 1, 16));
    return new Retry(
        reason, backoffMillis / 2 + random.nextLong(backoffMillis / 2), /* isRequested= */ false);
  }
}
