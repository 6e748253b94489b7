package dev.dockslip.engine.spi;

/** One run of application code. */
public interface HandlerRun {
  String getKeyType();

  String getKey();

  /** Runs the handler, which may block or spin. Whatever it throws is kept as its result. */
  void execute();

  /** Returns whether the result is no longer needed, so that its thread may be interrupted. */
  boolean isAbandoned();
}
