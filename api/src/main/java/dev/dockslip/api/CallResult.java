package dev.dockslip.api;

/**
 * The result of {@link Context#callAsync}, or of a {@code call} whose {@code maxWait} has passed.
 *
 * @param name the name that the call was given
 * @param refusalStatus the status of a refusal, 0 for a response, or {@link #UNKNOWN_OUTCOME}
 * @param isLate whether a {@code call} has thrown {@link CallTimeoutException} for it
 */
public record CallResult(
    String name, String callId, int refusalStatus, byte[] body, boolean isLate) {
  /** The {@code refusalStatus} of a call that may or may not have taken effect. */
  public static final int UNKNOWN_OUTCOME = -1;

  /** Creates a result that is not late. */
  public CallResult(String name, String callId, int refusalStatus, byte[] body) {
    this(name, callId, refusalStatus, body, /* isLate= */ false);
  }

  /**
   * Decodes the response.
   *
   * @throws CallRefusedException if the service refused the call
   * @throws CallOutcomeUnknownException if {@link #isOutcomeUnknown}
   * @throws IllegalStateException if the service's codec rejects the response
   */
  public <R> R decodeResponse(Service<?, R> service) {
    throwIfRefused();
    try {
      return service.responseCodec().decode(body);
    } catch (RuntimeException exception) {
      throw new IllegalStateException(
          "call '%s' to service '%s' with id %s succeeded, but its response cannot be decoded: %s"
              .formatted(name, service.name(), callId, exception),
          exception);
    }
  }

  /**
   * Returns whether the call may or may not have taken effect. {@code body} then has the reason.
   */
  public boolean isOutcomeUnknown() {
    return refusalStatus == UNKNOWN_OUTCOME;
  }

  /**
   * Returns only if the call has succeeded.
   *
   * @throws CallRefusedException if the service refused the call
   * @throws CallOutcomeUnknownException if {@link #isOutcomeUnknown}
   */
  public void throwIfRefused() {
    if (isOutcomeUnknown()) {
      throw new CallOutcomeUnknownException(name, callId, Codec.utf8().decode(body));
    }
    if (refusalStatus != 0) {
      throw new CallRefusedException(refusalStatus, body, /* isForWholeCall= */ true);
    }
  }
}
