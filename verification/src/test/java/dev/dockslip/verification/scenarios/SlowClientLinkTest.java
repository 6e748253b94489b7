package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clients whose connection holds more data than it transfers within their timeouts. */
class SlowClientLinkTest extends SimulatedScenario {
  private static final double BYTES_PER_SECOND = 20_000;

  SlowClientLinkTest() {
    partitionCount = 24;
    startsConsumer = false;
  }

  @Test
  void consumersKeepTheirPartitionsWhileFetchesDelayTheirHeartbeats() {
    startCluster();
    List<String> keys = createNames("key-", 300);
    processEvents(keys, createRandomText(10_000));
    List<String> deliveredKeys = new ArrayList<>();
    for (String host : createNames(CONSUMER_HOST, 2)) {
      SimulatedClient process = new SimulatedClient(cluster, host);
      for (SimulatedNode node : cluster.getNodes()) {
        cluster.getNetwork().limitLinkBandwidth(node.getHost(), host, BYTES_PER_SECOND);
      }
      var _ =
          connectClient(process)
              .subscribe(
                  LOG,
                  ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()),
                  batch -> batch.emits().forEach(emit -> deliveredKeys.add(emit.key())));
      runFor(Duration.ofSeconds(1));
    }

    waitUntil("every emit is delivered", () -> deliveredKeys.containsAll(keys));
    runFor(Duration.ofSeconds(60));

    assertThat(deliveredKeys.size()).as("deliveries").isEqualTo(keys.size());
  }

  @Test
  void bulkLoadDoesNotTimeOutBehindItsOtherPartitions() {
    eventHandler = (_, _) -> {};
    startCluster();
    Producer sender = openBulkProducer();
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.getNetwork().limitLinkBandwidth(CLIENT_HOST, node.getHost(), BYTES_PER_SECOND);
    }

    List<CompletableFuture<Outcome>> outcomes =
        createNames("key-", 40).stream()
            .map(key -> Submission.of(ITEMS, key, createRandomText(50_000)))
            .map(event -> sender.trySubmit(event).orElseThrow())
            .toList();

    assertThat(outcomes)
        .map(outcome -> awaitResult(outcome).status())
        .isSubsetOf(Outcome.Status.PROCESSED, Outcome.Status.ACCEPTED);
  }

  @Test
  void bulkLoadDoesNotTimeOutBecauseAnotherNodeAcceptsLaterBatches() {
    eventHandler = (_, _) -> {};
    startCluster();
    Producer sender = openBulkProducer();
    cluster.getNetwork().limitLinkBandwidth(CLIENT_HOST, findLeader().getHost(), BYTES_PER_SECOND);

    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (String key : createNames("key-", 120)) {
      outcomes.add(
          sender.trySubmit(Submission.of(ITEMS, key, createRandomText(15_000))).orElseThrow());
    }
    for (String key : createNames("later-", 200)) {
      runFor(Duration.ofMillis(200));
      sender.trySubmit(Submission.of(ITEMS, key, "event")).ifPresent(outcomes::add);
    }

    assertThat(outcomes)
        .map(outcome -> awaitResult(outcome).status())
        .isSubsetOf(Outcome.Status.PROCESSED, Outcome.Status.ACCEPTED);
  }

  private Producer openBulkProducer() {
    return openProducer(
        ProducerSettings.named("bulk")
            .withDeliveryTimeout(Duration.ofSeconds(10))
            .withTimeoutRestartOnProgress());
  }
}
