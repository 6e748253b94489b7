package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Submits each event as a request of its own through the Java client, with an idempotency key. An
 * event waits for the outcome of its key's previous one.
 */
public final class IdempotentSubmitter implements EventSubmitter {
  private final DockslipClient client;
  private final Map<String, CompletableFuture<Outcome>> latestOutcomesByKey =
      new ConcurrentHashMap<>();

  public IdempotentSubmitter(ClientConfiguration clientConfiguration) {
    client = DockslipClient.connect(clientConfiguration);
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    Submission submission = Submission.ofBytes(WorkloadApplication.SHIPMENTS.name(), key, event);
    Supplier<CompletableFuture<Outcome>> send =
        () ->
            client
                .submitEvent(submission, "event-" + sequence, DockslipClient.MAX_WAIT)
                .exceptionally(
                    failure -> new Outcome(Outcome.Status.UNKNOWN, null, failure.toString()));
    CompletableFuture<Outcome> previous = latestOutcomesByKey.get(key);
    CompletableFuture<Outcome> outcome =
        previous == null ? send.get() : previous.thenCompose(_ -> send.get());
    latestOutcomesByKey.put(key, outcome);
    var _ = outcome.thenRun(() -> latestOutcomesByKey.remove(key, outcome));
    return outcome;
  }

  @Override
  public void close() {
    client.close();
  }
}
