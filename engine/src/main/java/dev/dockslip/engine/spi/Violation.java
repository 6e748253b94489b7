package dev.dockslip.engine.spi;

/**
 * Behavior of application code that endangers its JVM, such as filling the heap.
 *
 * @param isConclusive false if concurrent code may be the cause, and a rerun is safe
 */
public record Violation(Error error, boolean isConclusive) {
  /** Returns whether the code was stopped only to make room for concurrent code. */
  public boolean isContention() {
    return error instanceof HeapContentionError;
  }
}
