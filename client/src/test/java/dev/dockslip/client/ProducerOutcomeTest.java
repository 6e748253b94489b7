package dev.dockslip.client;

import static dev.dockslip.client.Outcome.Status.ACCEPTED;
import static dev.dockslip.client.Outcome.Status.FAILED;
import static dev.dockslip.client.Outcome.Status.NOT_APPLIED;
import static dev.dockslip.client.Outcome.Status.PROCESSED;
import static dev.dockslip.client.Outcome.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.client.DockslipException.Reason;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProducerOutcomeTest extends ProducerFixture {
  @Test
  void reportsRepliesAndFailuresAndWaitsForAcceptedInputs() {
    Producer producer = openProducer(SETTINGS);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      outcomes.add(producer.submit(createSubmission(0, 1)));
    }
    takeBatch(1L, 2L, 3L, 4L)
        .respond(
            new Response.Produced(
                List.of(
                    createResult(4, InputResult.Status.ACCEPTED, ""),
                    createResult(2, InputResult.Status.REPLIED, "yes"),
                    createResult(3, InputResult.Status.FAILED, "bad"))));
    assertThat(outcomes.get(3)).isNotDone();
    notifyProcessed(4);

    assertThat(outcomes)
        .extracting(this::getStatus)
        .containsExactly(PROCESSED, PROCESSED, FAILED, PROCESSED);
    assertThat(outcomes.get(1).join().decodeReply(Codec.utf8())).contains("yes");
    assertThat(outcomes.get(2).join().error()).isEqualTo("bad");
  }

  @Test
  void completesOnAcceptanceIfConfigured() {
    var outcome =
        submitInput(
            openProducer(SETTINGS.withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED)),
            0);
    takeBatch(1L).respond(createAcceptance(1));

    assertThat(getStatus(outcome)).isEqualTo(ACCEPTED);
  }

  @Test
  void takesACompletionThatPrecedesTheAnswer() {
    Producer producer = openProducer(SETTINGS);
    var outcome = submitInput(producer, 0);
    var batch = takeBatch(1L);
    notifyProcessed(1);
    batch.respond(createAcceptance(1));

    assertThat(getStatus(outcome)).isEqualTo(PROCESSED);
    cluster.getResult(producer.flushAsync());
  }

  @Test
  void asksANewLeaderAboutAcceptedInputs() {
    var outcome = submitInput(openProducer(SETTINGS), 0);
    takeBatch(1L).respond(createAcceptance(1));
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));

    var query = takeBatch(1L);
    assertThat(query.request().previousPosition()).as("guards the emptied payload").isEqualTo(1);
    query.respond(ALL_PROCESSED);
    assertThat(getStatus(outcome)).isEqualTo(PROCESSED);
  }

  @Test
  void asksAgainWhenNoCompletionArrives() {
    var outcome = submitInput(openProducer(SETTINGS), 0);
    takeBatch(1L).respond(createAcceptance(1));
    cluster.advanceMillis(10_100);
    takeBatch(1L).respond(ALL_PROCESSED);

    assertThat(getStatus(outcome)).isEqualTo(PROCESSED);
  }

  @Test
  void settlesAnAcceptedInputOnlyAtItsTimeout() {
    Producer producer = openProducer(SETTINGS.withDeliveryTimeout(Duration.ofSeconds(2)));
    var blocked = submitInput(producer, 0);
    takeBatch(1L).respond(createAcceptance(1));
    cluster.advanceMillis(1000);
    var other = submitInput(producer, 1);
    var batch = takeBatch(2L);
    batch.respond(ALL_PROCESSED);
    assertThat(batch.request().settledPosition()).isZero();
    assertThat(getStatus(other)).isEqualTo(PROCESSED);

    cluster.advanceMillis(1100);
    assertThat(getStatus(blocked)).isEqualTo(ACCEPTED);
    var unused = submitInput(producer, 1);
    assertThat(takeBatch(3L).request().settledPosition()).isEqualTo(2);
  }

  @Test
  void failsAsAWholeWhenAnInputTimesOut() {
    Producer producer = openProducer(SETTINGS);
    var unanswered = submitInput(producer, 0);
    var batch = takeBatch(1L);
    for (long position = 2; position <= PartitionSender.MAX_IN_FLIGHT_COUNT; position++) {
      var unused = submitInput(producer, 0);
      cluster.advanceMillis(5);
      takeBatch(position);
    }
    var queued = submitInput(producer, 0);
    var flush = producer.flushAsync();
    cluster.advanceMillis(60_100);
    batch.respond(ALL_PROCESSED);

    assertThat(getStatus(unanswered)).isEqualTo(UNKNOWN);
    assertThat(getStatus(queued)).isEqualTo(NOT_APPLIED);
    assertThat(cluster.getFailure(flush).getReason()).isEqualTo(Reason.TIMEOUT);
    assertThatThrownBy(() -> submitInput(producer, 1))
        .hasMessageContaining("partition 0 did not accept position 1 within 60000 ms");
    assertThat(cluster.getFailure(producer.closeAsync()).getReason()).isEqualTo(Reason.TIMEOUT);
    assertThat(takeBatches()).isEmpty();
  }

  @Test
  void reportsNotAppliedWhenEveryAttemptWasRefused() {
    var outcome = submitInput(openProducer(SETTINGS), 0);
    takeBatch(1L).respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 2, 0));
    takeBatch(1L)
        .respond(
            new Response.Failure(ErrorCode.OVERLOADED, "subscription 'billing' lags", 0, 100_000));
    cluster.advanceMillis(60_100);

    assertThat(getStatus(outcome)).isEqualTo(NOT_APPLIED);
    assertThat(outcome.join().error()).endsWith("subscription 'billing' lags");
  }

  @Test
  void reportsUnknownWhenAnAnswerIsLostAndTheRetryIsRefused() {
    Producer producer = openProducer(SETTINGS);
    var outcome = submitInput(producer, 0);
    takeBatch(1L);
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    takeBatch(1L).refuse(ErrorCode.FENCED);

    assertThat(getStatus(outcome)).isEqualTo(UNKNOWN);
    assertThatThrownBy(() -> submitInput(producer, 0))
        .isInstanceOfSatisfying(
            DockslipException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(Reason.FENCED));
  }

  @Test
  void neverReportsNotAppliedForAnInputOfAnEarlierInstance() {
    Producer producer = openProducer(SETTINGS, partition -> createOpenState(EPOCH, 30, 0));
    cluster.getNode(1).kill();
    var earlier = submitInput(producer, createSubmission(0, 1).withPosition(30));
    var later = submitInput(producer, createSubmission(0, 1).withPosition(31));
    client.close();

    assertThat(getStatus(earlier)).isEqualTo(Outcome.Status.POSITION_USED);
    assertThat(getStatus(later)).isEqualTo(NOT_APPLIED);
  }

  @Test
  void failsWhenAPartitionHasLostAnAcceptedPosition() {
    Producer producer = openProducer(SETTINGS, partition -> createOpenState(EPOCH, 30, 30));
    var outcome = submitInput(producer, 0);
    takeBatch(31L).refuse(ErrorCode.POSITION_GAP);

    assertThat(getStatus(outcome)).isEqualTo(NOT_APPLIED);
    assertThat(cluster.getFailure(producer.flushAsync()).getReason()).isEqualTo(Reason.CONFLICT);
  }

  private void notifyProcessed(long position) {
    cluster
        .getNode(1)
        .sendNotification(
            new Response.InputsCompleted(
                0, "feed", List.of(createResult(position, InputResult.Status.PROCESSED, ""))));
  }
}
