package dev.dockslip.engine.spi;

/**
 * Stops a callback that retains little, because many callbacks together fill the heap. As the error
 * of a {@link Violation}, it causes a repetition, and is no evidence against the input.
 */
public final class HeapContentionError extends OutOfMemoryError {
  private static final long serialVersionUID = 1;

  public HeapContentionError() {
    super("the application was stopped, because concurrent callbacks together fill the heap");
  }
}
