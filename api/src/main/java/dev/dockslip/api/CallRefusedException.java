package dev.dockslip.api;

/**
 * A service definitely refused a call. The refusal is journaled, so every replay sees it.
 *
 * <p>If the handler does not catch it, the input becomes a dead letter, unless another call of the
 * invocation has succeeded. The key then pauses, because its state would not show that call.
 */
public final class CallRefusedException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String body;

  /** Creates a refusal with an HTTP {@code status}, or a service function's own code. */
  public CallRefusedException(int status, String body) {
    super("the service refused the call with status " + status + ": " + body);
    if (status < 1) {
      throw new IllegalArgumentException("status " + status + " must be positive");
    }
    this.status = status;
    this.body = body;
  }

  public int getStatus() {
    return status;
  }

  public String getBody() {
    return body;
  }
}
