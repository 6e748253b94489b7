package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Submits through one Java client and many named producers. Each key belongs to one of them. */
public final class ManyProducersSubmitter implements EventSubmitter {
  private static final int MAX_CONCURRENT_OPEN_COUNT = 256;

  private final DockslipClient client;
  private final List<Producer> producers = new ArrayList<>();

  public ManyProducersSubmitter(
      ClientConfiguration clientConfiguration, int senderIndex, int producerCount) {
    client = DockslipClient.connect(clientConfiguration);
    while (producers.size() < producerCount) {
      IntStream.range(
              producers.size(),
              Math.min(producerCount, producers.size() + MAX_CONCURRENT_OPEN_COUNT))
          .mapToObj(
              index ->
                  client.openProducerAsync(
                      ProducerSettings.named("bench-" + senderIndex + "-" + index)))
          .toList()
          .forEach(opening -> producers.add(opening.join()));
    }
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    return producers
        .get(Math.floorMod(Workload.mixBits(Workload.parseKeyIndex(key)), producers.size()))
        .submit(Submission.ofBytes(WorkloadApplication.SHIPMENTS.name(), key, event));
  }

  @Override
  public void close() {
    client.close();
  }
}
