package dev.dockslip.protocol;

/** Bytes do not follow the format that their reader expects. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
