package dev.dockslip.api;

/**
 * A call had no result within the handler's {@code maxWait}. The timeout is journaled, so every
 * replay sees it.
 *
 * <p>The call is not cancelled, and may have taken effect or do so later. It continues as an
 * asynchronous call with the same id, and its result arrives in {@link KeyedHandler#onCallResult}.
 * Calling again would be a second request to the service.
 */
public final class CallTimeoutException extends Exception {
  private static final long serialVersionUID = 1;

  private final String callId;

  public CallTimeoutException(String name, String callId) {
    super(
        "call '%s' with id %s had no result within maxWait, and continues asynchronously"
            .formatted(name, callId));
    this.callId = callId;
  }

  /** Returns the id that the call's {@link CallResult} will carry. */
  public String getCallId() {
    return callId;
  }
}
