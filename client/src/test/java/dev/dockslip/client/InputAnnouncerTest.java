package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.AnnouncedInput;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InputAnnouncerTest extends ProducerFixture {
  private final Producer producer = openProducer(SETTINGS);

  /** An input that waits in its caller cannot be announced. */
  @Test
  @Timeout(60)
  void partitionThatIsBehindBlocksNoThreadWhileTheBufferHasRoom() throws Exception {

    cluster.advanceMillis(1000);
    submitLargeInputs(producer, /* count= */ 40);
    cluster.advanceMillis(250);
    cluster.takeRequest(Request.AnnounceInputs.class).respond(new Response.Done());
    var submission = new FutureTask<>(() -> producer.submit(createSubmission(0, 1)));
    Thread submitter = new Thread(submission);
    submitter.setDaemon(true);

    submitter.start();
    assertThat(submission.get()).isNotDone();
    cluster.advanceMillis(50);

    assertThat(cluster.takeRequest(Request.AnnounceInputs.class).request().inputs())
        .extracting(AnnouncedInput::position)
        .containsExactly(41L);
  }

  @Test
  void pagesOfAnnouncementsDoNotWaitForEachOther() {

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
        page.respond(new Response.Done());
      }
    }

    assertThat(announcedInputs.size()).as("announced inputs").isEqualTo(100_000);
    assertThat(announcedInputs).extracting(AnnouncedInput::position).isSorted();
  }
}
