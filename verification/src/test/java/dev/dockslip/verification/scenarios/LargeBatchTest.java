package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Credit;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Many inputs for one healthy partition, as an HTTP batch and {@code submit} send them. */
class LargeBatchTest extends LoadScenario {
  LargeBatchTest() {
    startsConsumer = false;
    eventHandler = (_, _) -> {};
  }

  @Test
  @ExpectedFailure(bugs = "CONN2-F8", message = "slow batch.*did not accept position")
  void batchDoesNotTimeOutWhileItsPartitionAdvances() {
    startCluster(new SimulatedWorkerScheduler.Costs(/* runNanos= */ 1_000_000, 0));
    Producer sender =
        openProducer(
            ProducerSettings.named("batch")
                .withDeliveryTimeout(Duration.ofSeconds(10))
                .withMaxBufferedBytes(8 << 20));

    for (int position = 1; position <= 20_000; position++) {
      Submission event = Submission.of(ITEMS, "key-" + position % 100, "event");
      assertThat(sender.trySubmit(event.withPosition(position))).isPresent();
    }

    assertThatNoException().as("slow batch").isThrownBy(() -> awaitResult(sender.closeAsync()));
  }

  /** The input interval sets a producer's window, and so the duration of a repeated batch. */
  @Test
  @ExpectedFailure(bugs = "CONN2-F6", message = "input interval of the duplicates")
  void creditDividesTheTimeOfARepeatedBatchAmongItsInputs() {
    startCluster();
    List<Input> inputs =
        LongStream.rangeClosed(1, 1000)
            .mapToObj(position -> new Input(position, ITEMS.name(), "key", new byte[0]))
            .toList();
    Credit first = sendOnNewConnection(inputs);
    assertThat(first.inputIntervalNanos()).isLessThan(first.queueNanos() / 10);
    runFor(Duration.ofSeconds(1));

    Credit repeated = sendOnNewConnection(inputs);

    assertThat(repeated.inputIntervalNanos())
        .as("input interval of the duplicates")
        .isLessThan(repeated.queueNanos() / 10);
  }

  private Credit sendOnNewConnection(List<Input> inputs) {
    RawConnection connection = connectToLeader();
    connection.exchangeRequest(
        new Request.OpenProducer(0, "raw", 0, 1), Response.ProducerOpened.class);
    return connection
        .exchangeRequest(new Request.Produce(0, "raw", 1, 0, 0, inputs), Response.Produced.class)
        .credit();
  }
}
