package dev.dockslip.api;

/**
 * A service definitely refused a call. The refusal is journaled, so every replay sees it.
 *
 * <p>If the handler does not catch it, the input becomes a dead letter, unless another call of the
 * invocation may have succeeded. The key then pauses, because its state would not show that call.
 */
public final class CallRefusedException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final byte[] body;

  /** Creates a refusal with an HTTP {@code status}, or a service function's own code. */
  public CallRefusedException(int status, String body) {
    this(status, Codec.utf8().encode(body));
  }

  CallRefusedException(int status, byte[] body) {
    super("the service refused the call with status " + status + ": " + describeBody(body));
    if (status < 1) {
      throw new IllegalArgumentException("status " + status + " must be positive");
    }
    this.status = status;
    this.body = body;
  }

  public int getStatus() {
    return status;
  }

  /**
   * Returns the body as text.
   *
   * @throws IllegalArgumentException if it is not UTF-8, and had no other declared charset
   */
  public String getBody() {
    return Codec.utf8().decode(body);
  }

  public byte[] getBodyBytes() {
    return body.clone();
  }

  private static String describeBody(byte[] body) {
    try {
      return Codec.utf8().decode(body);
    } catch (IllegalArgumentException exception) {
      return body.length + " bytes that are not UTF-8";
    }
  }
}
