package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import java.util.concurrent.CompletableFuture;

/** Submits through a Java client and a named producer. */
public final class ProducerSubmitter implements EventSubmitter {
  private final DockslipClient client;
  private final Producer producer;

  public ProducerSubmitter(ClientConfiguration clientConfiguration, int senderIndex) {
    client = DockslipClient.connect(clientConfiguration);
    producer = client.openProducer(ProducerSettings.named("bench-" + senderIndex));
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    return producer.submit(Submission.ofBytes(WorkloadApplication.SHIPMENTS.name(), key, event));
  }

  @Override
  public void close() {
    client.close();
  }
}
