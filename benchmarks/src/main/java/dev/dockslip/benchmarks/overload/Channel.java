package dev.dockslip.benchmarks.overload;

import dev.dockslip.benchmarks.http.ConcurrentCallers;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One client's way into the cluster. */
sealed interface Channel extends AutoCloseable {
  /** Returns the event's outcome, or nothing if the client's buffer is full. */
  Optional<CompletableFuture<Outcome>> trySubmit(Submission submission);

  /** Blocks until the runtime is responsible for the event, and returns false if it refused it. */
  boolean submitPing(Submission submission);

  @Override
  void close();

  /** A producer with default settings. A ping waits behind its backlog. */
  record Java(DockslipClient client, Producer producer) implements Channel {
    Java(DockslipClient client) {
      this(client, client.openProducer(ProducerSettings.anonymous()));
    }

    @Override
    public Optional<CompletableFuture<Outcome>> trySubmit(Submission submission) {
      return producer.trySubmit(submission);
    }

    @Override
    public boolean submitPing(Submission submission) {
      var _ = producer.submit(submission);
      return true;
    }

    @Override
    public void close() {
      client.close();
    }
  }

  /** Callers that send single events. A ping has a caller of its own, and is not repeated. */
  record Http(ConcurrentCallers callers, ConcurrentCallers pingCallers) implements Channel {
    private static final int CALLERS_PER_CONNECTION = 16;
    private static final int PING_CALLER_COUNT = 32;

    Http(List<URI> nodeUrls, String name, int callerCount) {
      this(
          new ConcurrentCallers(
              nodeUrls,
              name,
              Math.ceilDiv(callerCount, CALLERS_PER_CONNECTION),
              CALLERS_PER_CONNECTION),
          new ConcurrentCallers(nodeUrls, name + "-ping", PING_CALLER_COUNT, 1));
    }

    @Override
    public Optional<CompletableFuture<Outcome>> trySubmit(Submission submission) {
      return Optional.of(callers.submitEvent(submission, /* isRepeated= */ true));
    }

    @Override
    public boolean submitPing(Submission submission) {
      return pingCallers.submitEvent(submission, /* isRepeated= */ false).join().isDurable();
    }

    @Override
    public void close() {
      callers.close();
      pingCallers.close();
    }
  }
}
