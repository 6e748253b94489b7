package dev.dockslip.api;

/**
 * Decides what the HTTP responses of a service mean. It runs on the service's I/O threads, and must
 * not block. If it throws, the verdict is {@link Verdict#UNKNOWN}.
 */
@FunctionalInterface
public interface ResponseClassifier {
  /** What a response says about its call. */
  enum Verdict {
    /** The call took effect, and the handler receives the body. */
    SUCCEEDED,
    /**
     * The service refused this attempt, and says nothing about others. After an attempt with an
     * unknown outcome, the call is retried while that {@linkplain ServicePolicy#maxProcessingTime
     * may still run}, and then ends as unknown. Otherwise it is refused at once.
     */
    ATTEMPT_REFUSED,
    /** No attempt with this call id has taken effect or ever will. The call is refused at once. */
    CALL_REFUSED,
    /** This attempt had no effect. The call is retried, also if its service is at-most-once. */
    NOT_PROCESSED,
    /** This attempt may take effect. The call is retried, unless its service is at-most-once. */
    UNKNOWN,
    /** The call may have taken effect, and no retry can tell. It ends as unknown at once. */
    CALL_UNKNOWN,
    /**
     * Like {@link #NOT_PROCESSED} for the service's {@code maxProcessingTime}, and at least a
     * minute. If the answer is repeated after that, it counts as {@link #ATTEMPT_REFUSED}.
     */
    REFUSED_IF_REPEATED,
    /** Like {@link #REFUSED_IF_REPEATED}, but {@link #UNKNOWN} for an at-most-once service. */
    CONFLICT,
    /** Like {@link #UNKNOWN} for the same time, and then {@link #CALL_UNKNOWN}. */
    UNKNOWN_IF_REPEATED
  }

  /**
   * The default classifier. It also follows the headers with which Stripe, and services that
   * imitate it, mark a stored error ({@code Idempotent-Replayed}) and advise for or against a retry
   * ({@code Stripe-Should-Retry}).
   *
   * <p>To a {@code GET} or {@code DELETE}, 404 is an answer instead of a missing route. A {@code
   * GET} has no effect, so the refusal of one attempt holds for its call.
   */
  static Verdict classifyByStatus(ServiceResponse response) {
    String method = response.request() == null ? "POST" : response.request().method();
    boolean isMissingResource =
        response.status() == 404 && (method.equals("GET") || method.equals("DELETE"));
    Verdict verdict =
        applyRetryHeaders(
            response,
            isMissingResource ? Verdict.ATTEMPT_REFUSED : classifyStatusCode(response.status()));
    return verdict == Verdict.ATTEMPT_REFUSED && method.equals("GET")
        ? Verdict.CALL_REFUSED
        : verdict;
  }

  private static Verdict applyRetryHeaders(ServiceResponse response, Verdict verdict) {
    if (response.status() < 400) {
      return verdict;
    }
    boolean isClientError = response.status() < 500;
    if (hasHeader(response, "Stripe-Should-Retry", "true")) {
      return verdict == Verdict.NOT_PROCESSED ? verdict : Verdict.UNKNOWN;
    }
    if (hasHeader(response, "Idempotent-Replayed", "true")) {
      return isClientError ? Verdict.CALL_REFUSED : Verdict.CALL_UNKNOWN;
    }
    if (hasHeader(response, "Stripe-Should-Retry", "false") && verdict != Verdict.NOT_PROCESSED) {
      return isClientError ? Verdict.ATTEMPT_REFUSED : Verdict.CALL_UNKNOWN;
    }
    return verdict;
  }

  private static Verdict classifyStatusCode(int status) {
    return switch (status) {
      case 401, 403, 407, 408, 421, 425, 429 -> Verdict.NOT_PROCESSED;
      case 307, 308, 404, 405 -> Verdict.REFUSED_IF_REPEATED;
      case 409 -> Verdict.CONFLICT;
      case 206, 501, 505 -> Verdict.UNKNOWN_IF_REPEATED;
      default ->
          switch (status / 100) {
            case 2 -> Verdict.SUCCEEDED;
            case 3 -> Verdict.UNKNOWN_IF_REPEATED;
            case 4 -> Verdict.ATTEMPT_REFUSED;
            default -> Verdict.UNKNOWN;
          };
    };
  }

  private static boolean hasHeader(ServiceResponse response, String name, String value) {
    return response.findHeader(name).filter(value::equalsIgnoreCase).isPresent();
  }

  /** Classifies a response that is complete and decoded. */
  Verdict classify(ServiceResponse response);

  /**
   * Returns whether a close-delimited body is complete. Such a body has no length, chunks or
   * checksum, so HTTP cannot tell its end from a lost connection. If this method returns false, the
   * body is not used.
   *
   * <p>The default accepts one JSON object, array or string, and an empty body without a {@code
   * Content-Type} or {@code Content-Encoding}.
   */
  default boolean isBodyComplete(ServiceResponse response) {
    return response.body().length == 0
        ? response
            .findHeader("Content-Type")
            .or(() -> response.findHeader("Content-Encoding"))
            .isEmpty()
        : JsonDocuments.isSelfDelimited(response);
  }
}
