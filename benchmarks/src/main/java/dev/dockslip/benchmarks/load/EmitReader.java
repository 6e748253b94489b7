package dev.dockslip.benchmarks.load;

import java.util.concurrent.Future;

/** Passes the workload's emits to a listener, each key's in order, on threads of its own. */
public interface EmitReader extends AutoCloseable {
  /** Returns a future that fails if reading does. */
  Future<?> getTermination();

  /** Returns once the listener no longer runs. */
  @Override
  void close();
}
