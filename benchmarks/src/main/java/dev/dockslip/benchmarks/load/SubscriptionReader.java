package dev.dockslip.benchmarks.load;

import dev.dockslip.api.Output;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.OutputConsumer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Reads the emits through the Java client. */
public final class SubscriptionReader implements EmitReader {
  private static final int THREAD_COUNT = 3;

  private final DockslipClient client;
  private final ExecutorService threads =
      LoadGenerator.createThreads("bench-consumer-", THREAD_COUNT);
  private final OutputConsumer consumer;

  public <T> SubscriptionReader(
      ClientConfiguration clientConfiguration, Output<T> output, Consumer<T> listener) {
    client = DockslipClient.connect(clientConfiguration);
    consumer =
        client.subscribe(
            output,
            ConsumerSettings.named(WorkloadApplication.SUBSCRIPTION).withExecutor(threads),
            batch -> batch.emits().forEach(emit -> listener.accept(emit.value())));
  }

  @Override
  public Future<?> getTermination() {
    return consumer.getTermination();
  }

  @Override
  public void close() {
    consumer.close();
    client.close();
    threads.close();
  }
}
