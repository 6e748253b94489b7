package dev.dockslip.benchmarks.load;

import java.util.List;
import java.util.concurrent.Future;

/** Several independent readers, each with its own keys. */
public record ReaderGroup(List<EmitReader> readers) implements EmitReader {
  @Override
  public Future<?> getTermination() {
    return readers.stream()
        .<Future<?>>map(EmitReader::getTermination)
        .filter(termination -> termination.state() == Future.State.FAILED)
        .findFirst()
        .orElseGet(readers.getFirst()::getTermination);
  }

  @Override
  public void close() {
    readers.forEach(EmitReader::close);
  }
}
