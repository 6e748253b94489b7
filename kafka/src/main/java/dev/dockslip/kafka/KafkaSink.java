package dev.dockslip.kafka;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an output's emits to a topic exactly once. Each partition's handler waits on a virtual
 * thread, while the connector's thread commits all waiting batches in one transaction.
 */
final class KafkaSink implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSink.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Bounds a transaction, with batches of 512 KiB, well within Kafka's transaction timeout. */
  private static final int MAX_TRANSACTION_BATCH_COUNT = 64;

  /**
   * The pause after each commit. Meanwhile the released handlers deliver their next batches, and
   * the broker writes the transaction's markers. It delays records that arrive before that by
   * {@code add.partitions.to.txn.retry.backoff.ms}, 20 ms by default.
   */
  private static final Duration TRANSACTION_PAUSE = Duration.ofMillis(4);

  private record PendingBatch(EmitBatch<byte[]> batch, CompletableFuture<Void> commit) {}

  private final SinkSettings settings;
  private final DockslipClient client;
  private final CompletableFuture<Void> stopRequest;
  private final TransactionWriter writer;
  private final ExecutorService handlerThreads = Executors.newVirtualThreadPerTaskExecutor();

  /** Holds at most one batch per partition. */
  private final BlockingQueue<PendingBatch> pendingBatches = new LinkedBlockingQueue<>();

  private volatile Map<Integer, Position> storedPositions = Map.of();

  KafkaSink(
      SinkSettings settings,
      DockslipClient client,
      KafkaClients clients,
      CompletableFuture<Void> stopRequest) {
    this.settings = settings;
    this.client = client;
    this.stopRequest = stopRequest;
    writer =
        new TransactionWriter(settings, client.getPlacement().clusterId(), clients, stopRequest);
  }

  @Override
  public void copyRecords() throws InterruptedException {
    storedPositions = writer.claimSink();
    OutputConsumer consumer =
        client.subscribe(
            new Output<>(settings.output(), Codec.bytes()),
            ConsumerSettings.named(settings.name()).withExecutor(handlerThreads),
            (partition, offered) ->
                storedPositions
                    .getOrDefault(partition, Position.of(offered))
                    .toCursor(offered.epoch()),
            this::awaitCommit);
    LOGGER.info(
        "Sink {} writes output {} to topic {}",
        settings.name(),
        settings.output(),
        settings.topic());
    CompletableFuture<Void> termination = consumer.getTermination();
    try {
      while (!termination.isDone()) {
        if (stopRequest.isDone()) {
          var _ = consumer.closeAsync();
        }
        commitPendingBatches();
      }
    } finally {
      var _ = consumer.closeAsync();
    }
    if (termination.isCompletedExceptionally()) {
      // A successor's acknowledgements delete the emits that follow this instance's cursors.
      writer.checkNotSuperseded();
    }
    termination.join();
  }

  private void awaitCommit(EmitBatch<byte[]> batch)
      throws InterruptedException, ExecutionException {
    PendingBatch pending = new PendingBatch(batch, new CompletableFuture<>());
    pendingBatches.add(pending);
    pending.commit().get();
  }

  private void commitPendingBatches() throws InterruptedException {
    PendingBatch first = pendingBatches.poll(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    if (first != null) {
      List<PendingBatch> group = new ArrayList<>(List.of(first));
      pendingBatches.drainTo(group, MAX_TRANSACTION_BATCH_COUNT - 1);
      storedPositions = writer.writeBatches(group.stream().map(PendingBatch::batch).toList());
      group.forEach(pending -> pending.commit().complete(null));
      Thread.sleep(TRANSACTION_PAUSE);
    }
  }

  /** Interrupts the handlers whose batches were not committed, so that none is acknowledged. */
  @Override
  public void close() {
    handlerThreads.shutdownNow();
    writer.close();
  }
}
