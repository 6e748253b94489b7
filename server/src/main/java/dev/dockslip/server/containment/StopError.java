package dev.dockslip.server.containment;

/** Stops application code that fills the heap. It never strikes inside the runtime's own code. */
public final class StopError extends OutOfMemoryError {
  private static final long serialVersionUID = 1;

  StopError(String message) {
    super(message);
  }

  /** Names the type that applications know. */
  @Override
  @SuppressWarnings("OverrideThrowableToString")
  public String toString() {
    return OutOfMemoryError.class.getName() + ": " + getMessage();
  }
}
