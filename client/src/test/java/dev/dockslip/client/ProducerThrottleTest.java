package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.AnnouncedInput;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A thread that submits beyond a partition's window. The test's thread drives the loop only while
 * that thread waits or has ended, and no wait ends unless virtual time or the loop ends it.
 */
@Timeout(60)
class ProducerThrottleTest extends ProducerFixture {
  private static final int WINDOW_INPUT_COUNT = PartitionSender.MAX_IN_FLIGHT_COUNT + 1;

  private final Producer producer = openProducer(SETTINGS);
  private final FutureTask<CompletableFuture<Outcome>> submission =
      new FutureTask<>(() -> producer.submit(createSubmission(0, 1)));
  private final Thread submitter = new Thread(submission);

  @AfterEach
  void stopSubmitter() throws InterruptedException {
    submitter.interrupt();
    submitter.join();
  }

  @Test
  void delayedInputIsAnnouncedAndAnOfferToSpillEndsTheDelay() throws Exception {
    startDelayedSubmission();
    cluster.advanceMillis(250);
    var first = cluster.takeRequest(Request.AnnounceInputs.class);
    first.respond(new Response.InputsAnnounced(0));
    cluster.advanceMillis(50);
    assertThat(submission).isNotDone();

    cluster
        .takeRequest(Request.AnnounceInputs.class)
        .respond(new Response.InputsAnnounced(32 << 20));
    cluster.advanceMillis(50);

    assertThat(submission.get()).isNotDone();
    assertThat(first.request().inputs())
        .extracting(AnnouncedInput::position)
        .endsWith(WINDOW_INPUT_COUNT + 1L);
  }

  @Test
  void pagesOfAnnouncementsDoNotWaitForEachOther() {
    cluster.raiseFormatVersion(Request.AnnounceInputs.MIN_FORMAT_VERSION);
    cluster.advanceMillis(1000);
    Submission input = createSubmission(0, 1);
    for (int index = 0; index < 100_000; index++) {
      var unused = producer.submit(input);
    }
    cluster.advanceMillis(250);

    List<AnnouncedInput> announcedInputs = new ArrayList<>();
    for (int roundTripIndex = 0; roundTripIndex < 2; roundTripIndex++) {
      for (var page : cluster.takeRequests(Request.AnnounceInputs.class)) {
        announcedInputs.addAll(page.request().inputs());
        page.respond(new Response.InputsAnnounced(0));
      }
    }

    assertThat(announcedInputs.size()).as("announced inputs").isEqualTo(100_000);
    assertThat(announcedInputs).extracting(AnnouncedInput::position).isSorted();
  }

  @Test
  void acceptedBatchEndsTheDelay() throws Exception {
    startDelayedSubmission();

    takeBatches().get(0).respond(ALL_PROCESSED);

    assertThat(submission.get()).isNotDone();
  }

  @Test
  void lossOfTheLeaderEndsTheDelay() throws Exception {
    startDelayedSubmission();

    cluster.getNode(1).kill();
    cluster.advanceMillis(50);

    assertThat(submission.get()).isNotDone();
  }

  @Test
  void interruptEndsTheDelayAndKeepsTheInput() throws Exception {
    startDelayedSubmission();

    stopSubmitter();
    for (var batches = takeBatches(); !batches.isEmpty(); batches = takeBatches()) {
      batches.forEach(batch -> batch.respond(ALL_PROCESSED));
    }

    assertThat(getStatus(submission.get())).isEqualTo(Outcome.Status.PROCESSED);
  }

  @Test
  void closingTheClientEndsTheDelay() throws Exception {
    startDelayedSubmission();

    client.close();
    cluster.loop.runDueTasks();

    assertThat(getStatus(submission.get())).isEqualTo(Outcome.Status.NOT_APPLIED);
  }

  @Test
  void neitherTrySubmitNorTheLoopNorAnotherPartitionIsDelayed() throws Exception {
    startDelayedSubmission();

    var otherSubmissions =
        new FutureTask<>(
            () -> {
              assertThat(producer.trySubmit(createSubmission(0, 1))).isPresent();
              return producer.submit(createSubmission(1, 1));
            });
    new Thread(otherSubmissions).start();

    assertThat(otherSubmissions.get()).isNotDone();
    assertThat(submitInput(producer, 0)).isNotDone();
    assertThat(submission).isNotDone();
  }

  @Test
  void clusterWithoutAnnouncementsDelaysNoThread() throws Exception {
    cluster.advanceMillis(50);
    submitLargeInputs(producer, WINDOW_INPUT_COUNT);

    submitter.start();

    assertThat(submission.get()).isNotDone();
  }

  private void startDelayedSubmission() throws InterruptedException {
    cluster.raiseFormatVersion(Request.AnnounceInputs.MIN_FORMAT_VERSION);
    cluster.advanceMillis(1000);
    submitLargeInputs(producer, WINDOW_INPUT_COUNT);
    submitter.start();
    while (!submission.isDone() && submitter.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertThat(submission.isDone()).as("submit has returned beyond the window").isFalse();
  }
}
