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
     * The service refused this attempt. The call is retried while an earlier attempt {@linkplain
     * ServicePolicy#maxProcessingTime may still run}, and is otherwise refused.
     */
    ATTEMPT_REFUSED,
    /** No attempt with this call id has taken effect or ever will. The call is refused at once. */
    CALL_REFUSED,
    /** This attempt had no effect. The call is retried, also if its service is at-most-once. */
    NOT_PROCESSED,
    /** This attempt may take effect. The call is retried, unless its service is at-most-once. */
    UNKNOWN
  }

  /** The default classifier. */
  static Verdict classifyByStatus(ServiceResponse response) {
    return switch (response.status()) {
      case 401, 403, 404, 405, 407, 408, 421, 425, 429 -> Verdict.NOT_PROCESSED;
      case 206, 409 -> Verdict.UNKNOWN;
      default ->
          switch (response.status() / 100) {
            case 2 -> Verdict.SUCCEEDED;
            case 4 -> Verdict.ATTEMPT_REFUSED;
            default -> Verdict.UNKNOWN;
          };
    };
  }

  /** Classifies a response that is complete and decoded. */
  Verdict classify(ServiceResponse response);

  /**
   * Returns whether a close-delimited body is complete. Such a body has no length, chunks or
   * checksum, so HTTP cannot tell its end from a lost connection. If this method returns false, the
   * verdict is {@link Verdict#UNKNOWN}.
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
