package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Credit;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The inputs that an earlier instance has sent, as in the retry of a large HTTP batch. */
class RepeatedInputTest extends ProducerFixture {
  private static final int REPEAT_COUNT = 100_000;

  /** A leader counts only new inputs, so a batch of repeats gets the interval of a whole period. */
  private static final Credit REPEAT_CREDIT = new Credit(100_000_000, 1_000_000, 100_000_000);

  @Test
  void creditLimitsOnlyTheNewInputs() {
    Producer producer =
        openProducer(SETTINGS, partition -> createOpenState(EPOCH, REPEAT_COUNT, REPEAT_COUNT));
    Submission event = createSubmission(0, 1);
    for (int position = 1; position <= 2 * REPEAT_COUNT; position++) {
      assertThat(producer.trySubmit(event.withPosition(position))).isPresent();
    }

    int roundTripCount = 0;
    int sentCount = 0;
    while (sentCount <= REPEAT_COUNT) {
      cluster.loop.runDueTasks();
      var batches = takeBatches();
      assertThat(batches).isNotEmpty();
      roundTripCount++;
      for (var batch : batches) {
        sentCount += batch.request().inputs().size();
        batch.respond(new Response.Produced(List.of(), REPEAT_CREDIT));
      }
    }

    assertThat(roundTripCount).isLessThan(REPEAT_COUNT / 1000);
    assertThat(sentCount - REPEAT_COUNT).isLessThanOrEqualTo(SendWindow.INITIAL_INPUT_COUNT);
  }
}
