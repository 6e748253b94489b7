package dev.dockslip.api;

/**
 * A call to an {@linkplain ServicePolicy#withAtMostOnceDelivery at-most-once} service may or may
 * not have taken effect, and is never sent again. This outcome is journaled, so every replay sees
 * it.
 *
 * <p>If the handler does not catch it, its {@link FailurePolicy} applies.
 */
public final class CallOutcomeUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String callId;

  CallOutcomeUnknownException(String name, String callId, String reason) {
    super("call '%s' with id %s may have taken effect: %s".formatted(name, callId, reason));
    this.callId = callId;
  }

  public String getCallId() {
    return callId;
  }
}
