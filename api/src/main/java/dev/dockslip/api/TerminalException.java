package dev.dockslip.api;

/**
 * A failure that no retry can fix. When a handler throws it, a failure record consumes the input,
 * the invocation's changes are discarded, and the input goes to {@link Output#DEAD_LETTERS}. If a
 * call of the invocation may have taken effect, the key pauses instead, unless the handler has
 * {@linkplain Context#abandonCall abandoned} that call.
 */
public class TerminalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TerminalException(String message) {
    super(message);
  }

  public TerminalException(String message, Throwable cause) {
    super(message, cause);
  }
}
