package dev.dockslip.engine.spi;

import java.util.function.BooleanSupplier;

/**
 * Work that nothing waits for, and that may stop for good after any step. A step calls application
 * code, which may never return.
 */
public interface OptionalTask {
  /** Returns an upper bound on the number of steps. Each takes about a microsecond. */
  int getMaxStepCount();

  /**
   * Runs the next step, or returns false if none is left. One thread calls it at a time.
   *
   * @param hasViolation is asked once the application code has returned. If it has had a {@link
   *     Violation}, the step's result is discarded, and no step is left
   */
  boolean runStep(BooleanSupplier hasViolation);

  /** Runs the next step on a thread that has no violations. */
  default boolean runStep() {
    return runStep(() -> false);
  }
}
