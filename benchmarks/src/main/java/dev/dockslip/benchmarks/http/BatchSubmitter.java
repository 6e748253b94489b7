package dev.dockslip.benchmarks.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.Outcome;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends NDJSON batches. Each key belongs to one named producer, whose batches are pipelined on one
 * connection. Each unanswered batch raises the size that the next must reach, so no timer delays an
 * event. After a transient error, the unacknowledged batches are all sent again.
 */
public final class BatchSubmitter implements EventSubmitter {
  private static final int MAX_BATCH_EVENT_COUNT = 10_000;
  private static final int PIPELINE_STEP_EVENT_COUNT = 32;

  private record QueuedEvent(String key, byte[] event, CompletableFuture<Outcome> result) {}

  private record Batch(byte[] body, List<CompletableFuture<Outcome>> results) {}

  private final HttpClientLoop loop;
  private final int maxInFlightCount;
  private final List<BatchProducer> producers;

  public BatchSubmitter(
      List<URI> nodeUrls, int senderIndex, int producerCount, int maxInFlightCount) {
    this.maxInFlightCount = maxInFlightCount;
    List<URI> rotatedUrls = new ArrayList<>(nodeUrls);
    Collections.rotate(rotatedUrls, senderIndex);
    loop = new HttpClientLoop(rotatedUrls);
    producers =
        IntStream.range(0, producerCount)
            .mapToObj(index -> new BatchProducer("bench-" + senderIndex + "-" + index))
            .toList();
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    QueuedEvent queued = new QueuedEvent(key, event, new CompletableFuture<>());
    loop.execute(
        () -> producers.get(Workload.parseKeyIndex(key) % producers.size()).addEvent(queued));
    return queued.result();
  }

  @Override
  public void close() {
    loop.close();
  }

  private final class BatchProducer {
    private final String path;
    private final ArrayDeque<QueuedEvent> queue = new ArrayDeque<>();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private HttpClientLoop.Connection connection = loop.createConnection();
    private long lastPosition;
    private boolean needsResend;

    BatchProducer(String name) {
      path = "/v1/events?producer=" + name;
    }

    void addEvent(QueuedEvent event) {
      queue.add(event);
      sendBatchIfDue();
    }

    private void sendBatchIfDue() {
      if (!needsResend
          && batches.size() < maxInFlightCount
          && queue.size() > batches.size() * PIPELINE_STEP_EVENT_COUNT) {
        batches.add(takeBatch());
        sendBatch(batches.getLast(), /* isResend= */ false);
      }
    }

    private Batch takeBatch() {
      List<CompletableFuture<Outcome>> results = new ArrayList<>();
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      while (!queue.isEmpty() && results.size() < MAX_BATCH_EVENT_COUNT) {
        QueuedEvent queued = queue.remove();
        lastPosition++;
        String fields =
            "{\"position\":"
                + lastPosition
                + ",\"key_type\":\""
                + WorkloadApplication.SHIPMENTS.name()
                + "\",\"key\":\""
                + queued.key()
                + "\",\"event\":";
        body.writeBytes(fields.getBytes(UTF_8));
        body.writeBytes(queued.event());
        body.writeBytes("}\n".getBytes(UTF_8));
        results.add(queued.result());
      }
      return new Batch(body.toByteArray(), results);
    }

    private void sendBatch(Batch batch, boolean isResend) {
      connection.sendRequest(
          connection.createRequest(path, "application/x-ndjson", batch.body()),
          outcome -> {
            // The API reports duplicates as accepted. Their emits show that they were processed.
            boolean isDuplicate = isResend && outcome.status() == Outcome.Status.ACCEPTED;
            handleOutcome(batch, isDuplicate ? HttpClientLoop.PROCESSED : outcome);
          });
    }

    private void handleOutcome(Batch batch, Outcome outcome) {
      needsResend |= outcome.status() == Outcome.Status.UNKNOWN;
      if (!needsResend) {
        batches.remove();
        sendBatchIfDue();
        batch.results().forEach(result -> result.complete(outcome));
      } else if (connection.isIdle()) {
        loop.scheduleRetry(this::resendBatches);
      }
    }

    private void resendBatches() {
      needsResend = false;
      connection.close();
      connection = loop.createConnection();
      batches.forEach(batch -> sendBatch(batch, /* isResend= */ true));
    }
  }
}
