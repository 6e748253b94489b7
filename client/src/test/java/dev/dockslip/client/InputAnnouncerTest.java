package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.AnnouncedInput;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputAnnouncerTest extends ProducerFixture {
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
        page.respond(new Response.Done());
      }
    }

    assertThat(announcedInputs.size()).as("announced inputs").isEqualTo(100_000);
    assertThat(announcedInputs).extracting(AnnouncedInput::position).isSorted();
  }
}
