package dev.dockslip.verification.simulation.workload;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A subscription of one output, and the transactional database that holds its effects and cursors.
 * Its instances come and go, and a transaction may fail before or after it commits.
 */
final class ConsumerActor<T> {
  private static final double TRANSACTION_FAILURE_PROBABILITY = 0.01;
  private static final double SLOW_TRANSACTION_PROBABILITY = 0.02;

  private final Simulator simulator;
  private final Output<T> output;
  private final String subscription;
  private final Consumer<History.Delivery<T>> effect;
  private final Map<Integer, Cursor> cursors = new HashMap<>();

  ConsumerActor(
      Simulator simulator,
      Output<T> output,
      String subscription,
      Consumer<History.Delivery<T>> effect) {
    this.simulator = simulator;
    this.output = output;
    this.subscription = subscription;
    this.effect = effect;
  }

  /** Starts an instance in {@code process}, which is connected through {@code client}. */
  OutputConsumer startInstance(SimulatedClient process, DockslipClient client) {
    ConsumerSettings settings =
        ConsumerSettings.named(subscription)
            .withExecutor(process.getProcess().createThreadPool(this::drawDatabaseLatencyNanos))
            .withMaxBatchBytes(simulator.drawChance(0.3) ? 1 << 10 : 1 << 20)
            .withSessionTimeout(Duration.ofSeconds(2));
    OutputConsumer consumer =
        client.subscribe(output, settings, this::claimPartition, this::applyBatch);
    process.awaitResult(
        consumer.getTermination(),
        _ -> process.kill(),
        failure -> simulator.reportFatalError(subscription, failure));
    return consumer;
  }

  /** A slow transaction can outlast the handover of its partition to another instance. */
  private long drawDatabaseLatencyNanos() {
    return simulator.drawChance(SLOW_TRANSACTION_PROBABILITY)
        ? simulator.drawNanos(500, 2_000)
        : simulator.drawNanos(0.05, 20);
  }

  private Cursor claimPartition(int partition, Cursor offered) {
    Cursor cursor = cursors.getOrDefault(partition, offered).claim(offered.epoch());
    cursors.put(partition, cursor);
    simulator.incrementCounter("client.partition_claims");
    return cursor;
  }

  private void applyBatch(EmitBatch<T> batch) throws IOException {
    failRandomly();
    Cursor stored = requireNonNull(cursors.get(batch.partition()));
    if (stored.epoch() != batch.previousCursor().epoch()) {
      simulator.incrementCounter("client.consumers_fenced");
    }
    cursors.put(batch.partition(), stored.advance(batch));
    for (Emitted<T> emit : batch.emits()) {
      var delivery =
          new History.Delivery<>(
              new KeyId(emit.keyType(), emit.key()),
              emit.invocationId(),
              emit.value(),
              simulator.getNowNanos(),
              emit.traceContext());
      effect.accept(delivery);
    }
    failRandomly();
  }

  private void failRandomly() throws IOException {
    if (simulator.drawChance(TRANSACTION_FAILURE_PROBABILITY)) {
      throw new IOException("the connection to the database of " + subscription + " was lost");
    }
  }
}
