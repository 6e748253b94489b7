package dev.dockslip.api;

/**
 * A call may or may not have taken effect, and is never sent again: its service is {@linkplain
 * ServicePolicy#withAtMostOnceDelivery at-most-once}, or its {@linkplain ResponseClassifier.Verdict
 * answers} cannot tell. This outcome is journaled, so every replay sees it.
 *
 * <p>If the handler does not catch it, the key pauses, and an operator can resolve the call.
 */
public final class CallOutcomeUnknownException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String callId;

  /** For a {@link ServiceFunction}: ends the call, because no retry can tell its outcome. */
  public CallOutcomeUnknownException(String callId, String reason) {
    super(reason);
    this.callId = callId;
  }

  CallOutcomeUnknownException(String name, String callId, String reason) {
    super("call '%s' with id %s may have taken effect: %s".formatted(name, callId, reason));
    this.callId = callId;
  }

  public String getCallId() {
    return callId;
  }
}
