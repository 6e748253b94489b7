package dev.dockslip.api;

/**
 * A failure that no retry can fix. When a handler throws it, a failure record consumes the input,
 * the invocation's changes are discarded, and the input goes to {@link Output#DEAD_LETTERS}. If a
 * replay throws it before it reaches a journaled call that may have succeeded, the key pauses.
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
