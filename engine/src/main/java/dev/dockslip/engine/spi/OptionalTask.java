package dev.dockslip.engine.spi;

/**
 * Work that nothing waits for, and that may stop for good after any step. A step calls application
 * code, which may never return.
 */
public interface OptionalTask {
  /** Returns an upper bound on the number of steps. Each takes about a microsecond. */
  int getMaxStepCount();

  /** Runs the next step, or returns false if none is left. One thread calls it at a time. */
  boolean runStep();
}
