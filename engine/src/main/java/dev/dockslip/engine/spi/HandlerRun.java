package dev.dockslip.engine.spi;

import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/** One run of application code. */
public interface HandlerRun {
  String getKeyType();

  String getKey();

  long getInvocationId();

  @Nullable TraceContext getTraceContext();

  /** Runs the handler, which may block or spin. Whatever it throws is kept as its result. */
  void execute();

  /** Returns whether the result is no longer needed, so that its thread may be interrupted. */
  boolean isAbandoned();
}
