package dev.dockslip.server.ndjson;

/** A line is not a valid event. The message names the line and the cause. */
public final class InvalidLineException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final int lineNumber;
  private final boolean isTooLong;

  InvalidLineException(int lineNumber, String cause, boolean isTooLong) {
    super("line " + lineNumber + ": " + cause);
    this.lineNumber = lineNumber;
    this.isTooLong = isTooLong;
  }

  public int getLineNumber() {
    return lineNumber;
  }

  public boolean isTooLong() {
    return isTooLong;
  }
}
