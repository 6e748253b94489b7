package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Response;
import org.junit.jupiter.api.Test;

class EarlierFailuresTest extends ProducerFixture {
  @Test
  void scanFailsIfNoNodeReportsItsFormat() {
    Producer producer =
        openProducer(SETTINGS, partition -> new Response.ProducerOpened(EPOCH, 7, 7));
    cluster.forbidsStatus = true;

    var scan = producer.readEarlierFailures(/* firstPosition= */ 1, (outcome, position) -> {});
    cluster.advanceMillis(3_000);

    assertThat(scan).isCompletedExceptionally();
    assertThat(cluster.getFailure(scan)).hasMessageContaining("role consume");
  }
}
