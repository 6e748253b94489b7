package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import org.junit.jupiter.api.Test;

/** The cluster has format 2, and the client's token may only produce. */
class FormatSupportTest extends ProducerFixture {
  private static final String OLD_REFUSAL = "missing role";
  private static final String NEW_REFUSAL = OLD_REFUSAL + Request.GetNodeStatus.FORMAT_3_SUFFIX;

  @Test
  void upgradedNodesAreScannedForEarlierFailures() {
    Producer producer =
        openProducer(SETTINGS, partition -> new Response.ProducerOpened(EPOCH, 7, 7));
    cluster.statusRefusal = NEW_REFUSAL;

    var unused = producer.readEarlierFailures(/* firstPosition= */ 1, (outcome, position) -> {});

    assertThat(cluster.takeRequests(Request.ListFailedInputs.class)).hasSize(2);
  }

  @Test
  void onlyUpgradedNodesGetTheConditionalOpening() {
    cluster.statusRefusal = OLD_REFUSAL;
    openProducer(SETTINGS);
    cluster.statusRefusal = NEW_REFUSAL;

    var unused = client.openProducerAsync(SETTINGS);

    assertThat(cluster.takeRequests(Request.OpenNamedProducer.class)).hasSize(1);
  }
}
