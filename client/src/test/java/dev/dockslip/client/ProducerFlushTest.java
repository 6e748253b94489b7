package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducerFlushTest extends ProducerFixture {
  @Test
  void refusalFailsOnlyTheFirstFlushThatCoversIt() {
    Producer producer = openProducer(SETTINGS);
    var unused = submitInput(producer, 0);
    var earlierBatch = takeBatch(1L);
    var earlierFlush = producer.flushAsync();
    unused = submitInput(producer, 1);
    takeBatch(2L)
        .respond(new Response.Produced(List.of(createResult(2, InputResult.Status.REFUSED, ""))));
    var laterFlush = producer.flushAsync();

    earlierBatch.respond(ALL_PROCESSED);

    cluster.getResult(earlierFlush);
    assertThat(cluster.getFailure(laterFlush).getReason())
        .isEqualTo(DockslipException.Reason.OVERLOADED);
    cluster.getResult(producer.flushAsync());
  }

  @Test
  void storesTheMaximumPosition() {
    Producer producer = openProducer(SETTINGS);
    var unused = submitInput(producer, createSubmission(0, 1).withPosition(Long.MAX_VALUE));
    var advance = producer.advancePosition(Long.MAX_VALUE);
    var batch = takeBatch(Long.MAX_VALUE);
    assertThat(advance).isNotDone();
    batch.respond(ALL_PROCESSED);

    var updates = takeBatches();
    assertThat(updates)
        .extracting(update -> update.request().settledPosition())
        .containsExactly(Long.MAX_VALUE, Long.MAX_VALUE);
    updates.forEach(update -> update.respond(ALL_PROCESSED));

    cluster.getResult(advance);
    var close = producer.closeAsync();
    var closingBatches = takeBatches();
    assertThat(closingBatches)
        .as("the loss check, and each partition's settled position")
        .extracting(update -> update.request().previousPosition())
        .containsExactly(Long.MAX_VALUE, 0L, 0L);
    closingBatches.get(0).respond(ALL_PROCESSED);
    cluster.getResult(close);
  }
}
