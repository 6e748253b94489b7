package dev.dockslip.benchmarks.load;

import dev.dockslip.client.Outcome;
import java.util.concurrent.CompletableFuture;

/** One sender's way into the cluster. It applies the events of a key in submission order. */
public interface EventSubmitter extends AutoCloseable {
  /** Submits a shipment's event. {@code sequence} is unique in the run. Called on one thread. */
  CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event);

  @Override
  void close();
}
