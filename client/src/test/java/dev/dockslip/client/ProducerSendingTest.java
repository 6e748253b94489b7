package dev.dockslip.client;

import static dev.dockslip.client.Outcome.Status.ACCEPTED;
import static dev.dockslip.client.Outcome.Status.PROCESSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProducerSendingTest extends ProducerFixture {
  @Test
  void sendsAtOnceWhenIdleAndBatchesBehindAnUnansweredBatch() {
    Producer producer = openProducer(SETTINGS);
    var first = submitInput(producer, 0);
    var firstBatch = takeBatch(1L);
    var otherPartition = submitInput(producer, 1);
    takeBatch(2L);
    var later = List.of(submitInput(producer, 0), submitInput(producer, 0));
    assertThat(takeBatches()).isEmpty();

    firstBatch.respond(ALL_PROCESSED);

    assertThat(getStatus(first)).isEqualTo(PROCESSED);
    assertThat(takeBatch(3L, 4L).request().previousPosition()).isEqualTo(1);
    assertThat(later).noneMatch(CompletableFuture::isDone);
    assertThat(otherPartition).isNotDone();
  }

  @Test
  void smallBatchLeavesAfterTheLingerIfTheAnswerIsSlow() {
    Producer producer = openProducer(SETTINGS);
    var first = submitInput(producer, 0);
    takeBatch(1L);
    var later = List.of(submitInput(producer, 0), submitInput(producer, 0));
    cluster.advanceMillis(5);

    takeBatch(2L, 3L).respond(ALL_PROCESSED);

    assertThat(later).extracting(this::getStatus).containsOnly(PROCESSED);
    assertThat(first).isNotDone();
  }

  @Test
  void limitsTheBatchesInFlightAndTakesAnswersInAnyOrder() {
    var outcomes = submitLargeInputs(openProducer(SETTINGS), 6);
    var batches = takeBatches();
    assertThat(batches)
        .extracting(batch -> batch.request().previousPosition())
        .containsExactly(0L, 1L, 2L, 3L);

    batches.get(2).respond(ALL_PROCESSED);

    takeBatch(5L);
    assertThat(outcomes)
        .extracting(CompletableFuture::isDone)
        .containsExactly(false, false, true, false, false, false);
  }

  @Test
  void resendsInOrderAfterFailover() {
    var outcomes = submitLargeInputs(openProducer(SETTINGS), 3);
    takeBatches().get(0).respond(ALL_PROCESSED);
    cluster.getNode(1).kill();
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));

    var resent = takeBatches();
    assertThat(resent)
        .extracting(batch -> batch.request().previousPosition())
        .containsExactly(1L, 2L);
    assertThat(resent).allMatch(batch -> batch.nodeId() == 3);
    resent.forEach(batch -> batch.respond(ALL_PROCESSED));
    assertThat(outcomes).extracting(this::getStatus).containsOnly(PROCESSED);
  }

  @Test
  void restartsAtTheRefusedBatchOnceTheOthersAreAnswered() {
    submitLargeInputs(openProducer(SETTINGS), 2);
    var batches = takeBatches();
    batches.get(0).refuse(ErrorCode.OVERLOADED);
    cluster.advanceMillis(100);
    assertThat(takeBatches()).isEmpty();

    batches.get(1).refuse(ErrorCode.POSITION_GAP);

    assertThat(takeBatches())
        .extracting(batch -> batch.request().previousPosition())
        .containsExactly(0L, 1L);
  }

  @Test
  void resumesFromTheSettledPositionAndAsksForLaterOutcomes() {
    Producer producer =
        openProducer(
            SETTINGS,
            partition -> createOpenState(EPOCH, partition == 0 ? 30 : 12, partition == 0 ? 8 : 10));
    assertThat(producer.getResumePosition()).isEqualTo(10);

    var settled = submitInput(producer, createSubmission(0, 1).withPosition(10));
    assertThat(settled).isNotDone();
    takeBatch(10L).respond(new Response.Produced(List.of()));
    assertThat(getStatus(settled)).isEqualTo(ACCEPTED);
    var duplicate = submitInput(producer, createSubmission(0, 1).withPosition(20));
    takeBatch(20L)
        .respond(
            new Response.Produced(List.of(createResult(20, InputResult.Status.REPLIED, "first"))));
    assertThat(cluster.getResult(duplicate).decodeReply(Codec.utf8())).contains("first");
    var unused = submitInput(producer, createSubmission(1, 1).withPosition(21));
    assertThat(takeBatch(21L).request().previousPosition()).isEqualTo(12);
  }

  @Test
  void continuesItsOwnSequenceAboveEveryEarlierPosition() {
    Producer producer =
        openProducer(SETTINGS, partition -> createOpenState(EPOCH, partition == 0 ? 30 : 12, 10));
    var unused = submitInput(producer, 1);

    takeBatch(31L);
  }

  @Test
  void rejectsInvalidSubmissionsWithoutUsingAPosition() {
    Producer producer = openProducer(SETTINGS);
    var unused = submitInput(producer, createSubmission(0, 1).withPosition(7));
    takeBatch(7L);

    assertThatThrownBy(() -> submitInput(producer, createSubmission(0, 1).withPosition(7)))
        .hasMessage("position 7 must exceed the previous one, 7");
    assertThatThrownBy(() -> submitInput(producer, Submission.ofBytes("truck", "k", new byte[0])))
        .hasMessage("unknown key type 'truck'; the application has [shipment]");
    assertThatThrownBy(() -> submitInput(producer, Submission.ofBytes("shipment", "", new byte[0])))
        .hasMessage("key is empty");
    assertThatThrownBy(() -> createSubmission(0, Limits.MAX_PAYLOAD_BYTES + 1))
        .hasMessageContaining("the limit is 1048576");
    assertThatThrownBy(() -> createSubmission(0, 1).withPosition(0))
        .hasMessageContaining("positions start at 1");
    unused = submitInput(producer, 1);
    takeBatch(8L);
  }

  @Test
  void reservesBufferSpaceForOtherPartitionsWhenOneStalls() {
    Producer producer = openProducer(SETTINGS.withMaxBufferedBytes(100_000));
    int inputBytes = 1000;
    int payloadBytes = inputBytes - PendingInput.getCost(cluster.findKey(0), new byte[0], null);

    assertThat(fillBuffer(producer, createSubmission(0, payloadBytes))).isEqualTo(75);
    assertThat(fillBuffer(producer, createSubmission(1, payloadBytes))).isEqualTo(12);
    takeBatches().get(1).respond(ALL_PROCESSED);
    assertThat(fillBuffer(producer, createSubmission(1, payloadBytes))).isEqualTo(12);
    assertThatThrownBy(() -> submitInput(producer, createSubmission(0, payloadBytes)))
        .hasMessageContaining("event loop cannot block");
  }

  @Test
  void releasesThePayloadsOfAcceptedInputs() {
    Producer producer = openProducer(SETTINGS.withMaxBufferedBytes(100_000));
    for (long position = 1; position <= 50; position++) {
      assertThat(producer.trySubmit(createSubmission(0, 50_000))).isPresent();
      takeBatch(position).respond(createAcceptance(position));
    }
  }

  @Test
  void flushesAndRecordsTheResumePositionOnClose() {
    Producer producer = openProducer(SETTINGS);
    var outcome = submitInput(producer, 0);
    var flush = producer.flushAsync();
    var close = producer.closeAsync();
    var batch = takeBatch(1L);
    assertThat(flush).isNotDone();
    assertThatThrownBy(() -> submitInput(producer, 0)).hasMessage("the producer is closed");

    batch.respond(ALL_PROCESSED);
    assertThat(outcome).isCompleted();
    assertThat(flush).isCompleted();
    var updates = takeBatches();
    assertThat(updates)
        .extracting(update -> update.request().previousPosition())
        .containsExactly(1L, 0L, 0L, 0L);
    var lossCheck = updates.get(0);
    lossCheck.respond(ALL_PROCESSED);
    assertThat(close).isNotDone();
    var report = updates.get(3);
    assertThat(report.request().settledPosition()).isEqualTo(1);
    report.respond(ALL_PROCESSED);
    assertThat(close).isCompleted();
  }

  @Test
  void opensAnAnonymousProducerOnFirstUseAndAfterAnIdleHour() {
    Producer producer = cluster.getResult(client.openProducerAsync(ProducerSettings.anonymous()));
    assertThat(cluster.takeRequests(Request.class)).isEmpty();

    for (long position = 1; position <= 2; position++) {
      var outcome = submitInput(producer, 0);
      assertThat(takeBatches()).isEmpty();
      var open = cluster.takeRequest(Request.OpenProducer.class);

      open.respond(new Response.ProducerOpened(open.request().epoch(), 0, 0));
      var batch = takeBatch(position);
      assertThat(batch.request().previousPosition())
          .as("the partition forgot the producer")
          .isZero();
      batch.respond(ALL_PROCESSED);
      assertThat(getStatus(outcome)).isEqualTo(PROCESSED);
      cluster.loop.advanceTime(Duration.ofMinutes(61));
    }
  }

  private static int fillBuffer(Producer producer, Submission submission) {
    int count = 0;
    while (producer.trySubmit(submission).isPresent()) {
      count++;
    }
    return count;
  }
}
