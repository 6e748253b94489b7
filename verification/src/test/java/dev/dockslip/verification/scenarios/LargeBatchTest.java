package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Many inputs for one healthy partition, as an HTTP batch and {@code submit} send them. */
class LargeBatchTest extends LoadScenario {
  LargeBatchTest() {
    startsConsumer = false;
    eventHandler = (_, _) -> {};
  }

  @Test
  void batchDoesNotTimeOutWhileItsPartitionAdvances() {
    startCluster(new SimulatedWorkerScheduler.Costs(/* runNanos= */ 1_000_000, 0));
    Producer sender =
        openProducer(
            ProducerSettings.named("batch")
                .withDeliveryTimeout(Duration.ofSeconds(10))
                .withTimeoutRestartOnProgress()
                .withMaxBufferedBytes(8 << 20));

    for (int position = 1; position <= 20_000; position++) {
      Submission event = Submission.of(ITEMS, "key-" + position % 100, "event");
      assertThat(sender.trySubmit(event.withPosition(position))).isPresent();
    }

    assertThatNoException().as("slow batch").isThrownBy(() -> awaitResult(sender.closeAsync()));
  }

  @Test
  void timeoutThatRestartsOnProgressEndsInAnOutage() {
    startCluster();
    Duration timeout = Duration.ofSeconds(10);
    Producer sender =
        openProducer(
            ProducerSettings.named("batch")
                .withDeliveryTimeout(timeout)
                .withTimeoutRestartOnProgress());
    awaitResult(sender.trySubmit(Submission.of(ITEMS, "key", "event")).orElseThrow());
    cluster.getNodes().forEach(SimulatedNode::losePower);

    var outcome = sender.trySubmit(Submission.of(ITEMS, "key", "event")).orElseThrow();
    runFor(timeout.plusSeconds(1));

    assertThat(outcome.resultNow().error()).contains("did not accept position 2");
  }
}
