package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A notification names a position, which proves nothing about an unanswered input. */
class ProducerNotificationTest extends ProducerFixture {
  @Test
  void fencedInstanceIgnoresTheOutcomeOfItsSuccessorsInput() {
    var fencedOutcome = submitInput(openProducer(SETTINGS), 0);
    var fencedBatch = takeBatch(1L);
    var outcome = submitInput(openProducer(SETTINGS), 0);
    takeBatch(1L).respond(createAcceptance(1));

    notifyProcessed(1);
    fencedBatch.refuse(ErrorCode.FENCED);

    assertThat(getStatus(outcome)).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(getStatus(fencedOutcome)).isEqualTo(Outcome.Status.NOT_APPLIED);
  }

  @Test
  void outcomeOfALaterInputDoesNotAcceptAnUnansweredOne() {
    Producer producer = openProducer(SETTINGS);
    var possiblyRefused = producer.submit(createSubmission(0, 1));
    var unused = producer.submit(createSubmission(0, 1));
    takeBatch(1L, 2L);

    notifyProcessed(2);
    cluster.advanceMillis(60_100);

    assertThat(getStatus(possiblyRefused)).isEqualTo(Outcome.Status.UNKNOWN);
  }

  private void notifyProcessed(long position) {
    cluster
        .getNode(1)
        .sendNotification(
            new Response.InputsCompleted(
                0, "feed", List.of(createResult(position, InputResult.Status.PROCESSED, ""))));
  }
}
