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
  private final boolean isForWholeCall;

  /**
   * Creates a refusal with an HTTP {@code status}, or a service function's own code. From a
   * function, it means {@link ResponseClassifier.Verdict#ATTEMPT_REFUSED}.
   */
  public CallRefusedException(int status, String body) {
    this(status, Codec.utf8().encode(body), /* isForWholeCall= */ false);
  }

  CallRefusedException(int status, byte[] body, boolean isForWholeCall) {
    super("the service refused the call with status " + status + ": " + describeBody(body));
    if (status < 1) {
      throw new IllegalArgumentException("status " + status + " must be positive");
    }
    this.status = status;
    this.body = body;
    this.isForWholeCall = isForWholeCall;
  }

  /** Creates a refusal that means {@link ResponseClassifier.Verdict#CALL_REFUSED}. */
  public static CallRefusedException forWholeCall(int status, String body) {
    return new CallRefusedException(status, Codec.utf8().encode(body), /* isForWholeCall= */ true);
  }

  /** Returns whether no attempt of the call has taken effect. A handler sees no other refusal. */
  public boolean isForWholeCall() {
    return isForWholeCall;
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
