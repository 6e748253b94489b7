package dev.dockslip.verification.chaos.load;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.client.BatchHandler;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.CursorStore;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consumes receipts and dead letters as {@link CursorStore} prescribes: it stores each cursor
 * atomically with the batch's effect, which is an append to the history.
 */
public final class RecordingConsumer implements AutoCloseable {
  private final Supplier<DockslipClient> clientFactory;
  private final List<Sink<?>> sinks;
  private final Violations.Reporter failureReporter;
  private volatile CompletableFuture<?> stallEnd = CompletableFuture.completedFuture(true);
  private DockslipClient client;

  /** The database of one subscription. It outlives the consumer instances. */
  private final class Sink<T> implements CursorStore, BatchHandler<T> {
    private final Output<T> output;
    private final Consumer<Emitted<T>> effect;
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    Sink(Output<T> output, Consumer<Emitted<T>> effect) {
      this.output = output;
      this.effect = effect;
    }

    @Override
    public synchronized Cursor claimPartition(int partition, Cursor offered) {
      // An offered sequence other than 0 would hide emits that the cluster dropped.
      Cursor cursor = cursors.getOrDefault(partition, new Cursor(0, 0, 0)).claim(offered.epoch());
      cursors.put(partition, cursor);
      return cursor;
    }

    @Override
    public void handleBatch(EmitBatch<T> batch) {
      stallEnd.join();
      synchronized (this) {
        cursors.put(
            batch.partition(), requireNonNull(cursors.get(batch.partition())).advance(batch));
        batch.emits().forEach(effect);
      }
    }

    void subscribe(DockslipClient instanceClient) {
      var _ =
          instanceClient
              .subscribe(output, ConsumerSettings.named(ChaosApplication.SUBSCRIPTION), this, this)
              .getTermination()
              .whenComplete((_, failure) -> reportTermination(failure));
    }
  }

  public RecordingConsumer(
      Supplier<DockslipClient> clientFactory,
      HistoryRecorder recorder,
      Violations.Reporter failureReporter) {
    this.clientFactory = clientFactory;
    this.failureReporter = failureReporter;
    sinks =
        List.of(
            new Sink<>(
                ChaosApplication.RECEIPTS,
                emit -> recorder.recordDelivery(emit.value(), emit.invocationId())),
            new Sink<>(Output.DEAD_LETTERS, emit -> recorder.recordDeadLetter(emit.value())),
            new Sink<>(RepairHandler.RECEIPTS, recorder::recordRepairDelivery));
    client = startInstance();
  }

  /** Ends the instance without acknowledging its batches, as a crash does, and starts another. */
  public void restartInstance() {
    client.close();
    client = startInstance();
  }

  /** Blocks the handlers while {@code action} runs. */
  public void stallDuring(Runnable action) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    stallEnd = end;
    try {
      action.run();
    } finally {
      end.complete(true);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private DockslipClient startInstance() {
    DockslipClient instanceClient = clientFactory.get();
    sinks.forEach(sink -> sink.subscribe(instanceClient));
    return instanceClient;
  }

  private void reportTermination(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof DockslipException exception
        && exception.getReason() == DockslipException.Reason.CLOSED)) {
      failureReporter.report("the consumer ended", cause);
    }
  }
}
