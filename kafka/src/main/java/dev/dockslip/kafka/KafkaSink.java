package dev.dockslip.kafka;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import dev.dockslip.protocol.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an output's emits to a topic exactly once. Each partition's handler waits on a virtual
 * thread, while the connector's thread commits all waiting batches in one transaction.
 */
final class KafkaSink implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSink.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Bounds a transaction, with batches of 512 KiB. On a slow link, the writer splits it. */
  private static final int MAX_TRANSACTION_BATCH_COUNT = 64;

  /**
   * How long a batch may wait for Kafka before this instance leaves the subscription. An instance
   * that cannot reach Kafka cannot learn of a successor, which needs all partitions.
   */
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(5);

  private record PendingBatch(EmitBatch<byte[]> batch, CompletableFuture<Void> commit) {}

  private final SinkSettings settings;
  private final DockslipClient client;
  private final CompletableFuture<Void> stopRequest;
  private final TransactionWriter writer;
  private final ExecutorService handlerThreads = Executors.newVirtualThreadPerTaskExecutor();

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

  /**
   * Creates the sink's subscription on every partition, without Kafka. From then on, the cluster
   * keeps the output's emits for it.
   */
  static void createSubscription(
      SinkSettings settings, DockslipClient client, Future<?> stopRequest) {
    ManualConsumer<byte[]> consumer =
        client.getManualConsumer(new Output<>(settings.output(), Codec.bytes()), settings.name());
    Placement placement;
    // The child of a split lacks a subscription that its parent has got after the cutover.
    do {
      placement = client.getPlacement();
      ClusterRequests.retryRequest(
          "create the subscription of sink " + settings.name(),
          stopRequest,
          () ->
              CompletableFuture.allOf(
                  client.getPlacement().partitions().stream()
                      .map(partition -> consumer.claimPartition(partition.id()))
                      .toArray(CompletableFuture<?>[]::new)));
    } while (client.getPlacement().partitions().size() > placement.partitions().size());
  }

  @Override
  public void copyRecords() throws InterruptedException {
    storedPositions = writer.claimSink();
    while (!stopRequest.isDone()) {
      new Membership().copyEmits();
    }
  }

  /** Prepares the deletion of the cursor so that it resets only what conflicts, and throws. */
  private void stopAtConflict(Throwable conflict) throws InterruptedException {
    SortedMap<Integer, Position> sharedPositions =
        new SharedPositions(settings, client, stopRequest).findAll(storedPositions);
    writer.writeResetPositions(sharedPositions);
    List<Integer> partitions =
        storedPositions.entrySet().stream()
            .filter(stored -> !stored.getValue().equals(sharedPositions.get(stored.getKey())))
            .map(Map.Entry::getKey)
            .toList();
    throw new IllegalStateException(
        "%s. To reset the sink's positions of partitions %s, and keep the others, stop it, and %s"
            .formatted(conflict.getMessage(), partitions, writer.describeCursorDeletion()),
        conflict);
  }

  /** One period as a member of the subscription. */
  private final class Membership {
    /** Holds at most one batch per partition. */
    private final BlockingQueue<PendingBatch> pendingBatches = new LinkedBlockingQueue<>();

    /** Completes when a batch has waited for {@link #MEMBERSHIP_TIMEOUT}. */
    private final CompletableFuture<Void> expiry = new CompletableFuture<>();

    /** Returns on a stop request, or once Kafka has committed the transaction that was too slow. */
    void copyEmits() throws InterruptedException {
      OutputConsumer consumer =
          client.subscribe(
              new Output<>(settings.output(), Codec.bytes()),
              ConsumerSettings.named(settings.name()).withExecutor(handlerThreads),
              (partition, offered) ->
                  storedPositions
                      .getOrDefault(partition, Position.of(offered))
                      .toCursor(offered.epoch()),
              this::awaitCommit);
      var _ = expiry.thenRun(() -> leaveSubscription(consumer));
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
        if (ClusterRequests.hasReason(
            termination.exceptionNow(), DockslipException.Reason.CONFLICT)) {
          stopAtConflict(termination.exceptionNow());
        }
      }
      termination.join();
    }

    private void leaveSubscription(OutputConsumer consumer) {
      LOGGER.warn(
          "Sink {} leaves its subscription until Kafka commits, which has taken over {} s",
          settings.name(),
          MEMBERSHIP_TIMEOUT.toSeconds());
      var _ = consumer.closeAsync();
    }

    private void awaitCommit(EmitBatch<byte[]> batch)
        throws InterruptedException, ExecutionException, TimeoutException {
      PendingBatch pending = new PendingBatch(batch, new CompletableFuture<>());
      pendingBatches.add(pending);
      try {
        pending.commit().get(MEMBERSHIP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException exception) {
        expiry.complete(null);
        throw exception;
      }
    }

    private void commitPendingBatches() throws InterruptedException {
      PendingBatch first = pendingBatches.poll(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (first == null) {
        return;
      }
      List<PendingBatch> group = new ArrayList<>(List.of(first));
      pendingBatches.drainTo(group, MAX_TRANSACTION_BATCH_COUNT - 1);
      if (expiry.isDone()) {
        // They may overlap a batch that timed out. The next membership reads their emits again.
        group.forEach(pending -> pending.commit().cancel(false));
        return;
      }
      storedPositions = writer.writeBatches(group.stream().map(PendingBatch::batch).toList());
      group.forEach(pending -> pending.commit().complete(null));
    }
  }

  /** Interrupts the handlers whose batches were not committed, so that none is acknowledged. */
  @Override
  public void close() {
    handlerThreads.shutdownNow();
    writer.close();
  }
}
