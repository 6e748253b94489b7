package dev.dockslip.benchmarks.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.Outcome;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends NDJSON batches. Each key belongs to one of a few named producers. A producer has one
 * request in flight, and collects its next batch meanwhile.
 */
public final class BatchSubmitter implements EventSubmitter {
  private static final int PRODUCER_COUNT = 3;
  private static final int MAX_BATCH_EVENT_COUNT = 10_000;

  private record QueuedEvent(String key, byte[] event, CompletableFuture<Outcome> result) {}

  private final HttpClientLoop loop;
  private final List<BatchProducer> producers;

  public BatchSubmitter(List<URI> nodeUrls, int senderIndex) {
    loop = new HttpClientLoop(nodeUrls);
    producers =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(index -> new BatchProducer("bench-" + senderIndex + "-" + index))
            .toList();
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    QueuedEvent queued = new QueuedEvent(key, event, new CompletableFuture<>());
    loop.execute(
        () -> producers.get(Math.floorMod(key.hashCode(), PRODUCER_COUNT)).addEvent(queued));
    return queued.result();
  }

  @Override
  public void close() {
    loop.close();
  }

  private final class BatchProducer {
    private final String path;
    private final HttpClientLoop.Connection connection = loop.createConnection();
    private final ArrayDeque<QueuedEvent> queue = new ArrayDeque<>();
    private long lastPosition;
    private boolean hasOpenBatch;

    BatchProducer(String name) {
      path = "/v1/events?producer=" + name;
    }

    void addEvent(QueuedEvent event) {
      queue.add(event);
      sendBatchIfIdle();
    }

    private void sendBatchIfIdle() {
      if (queue.isEmpty() || hasOpenBatch) {
        return;
      }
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
      hasOpenBatch = true;
      sendBatch(body.toByteArray(), results, /* isRetry= */ false);
    }

    private void sendBatch(byte[] body, List<CompletableFuture<Outcome>> results, boolean isRetry) {
      connection.sendRequest(
          connection.createRequest(path, "application/x-ndjson", body),
          outcome -> {
            if (outcome.status() == Outcome.Status.UNKNOWN) {
              loop.scheduleRetry(() -> sendBatch(body, results, /* isRetry= */ true));
            } else {
              hasOpenBatch = false;
              sendBatchIfIdle();
              // The API reports duplicates as accepted. Their emits show that they were processed.
              boolean isDuplicate = isRetry && outcome.status() == Outcome.Status.ACCEPTED;
              results.forEach(
                  result -> result.complete(isDuplicate ? HttpClientLoop.PROCESSED : outcome));
            }
          });
    }
  }
}
