package dev.dockslip.verification.scenarios;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An anonymous producer opens on a partition only once it has an input for it. */
class UnopenedProducerSplitTest extends SplitScenario {
  private static final String HOST = "newcomer";

  @Test
  void producerOpensOnAParentWhoseFirstInputsHaveMovedToTheChild() {
    startCluster();
    Producer newcomer =
        awaitResult(
            connectClient(new SimulatedClient(cluster, HOST))
                .openProducerAsync(ProducerSettings.anonymous()));
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(node.getHost(), HOST));
    runFor(Duration.ofSeconds(30));
    var moved = newcomer.trySubmit(Submission.of(ITEMS, MOVED_KEY, "first")).orElseThrow();
    splitAt(MIDDLE_HASH);
    cluster.getNodes().forEach(node -> cluster.getNetwork().unblockLink(node.getHost(), HOST));
    awaitProcessed(List.of(moved));
    runFor(Duration.ofSeconds(5));

    var kept = newcomer.trySubmit(Submission.of(ITEMS, KEPT_KEY, "second")).orElseThrow();

    awaitProcessed(List.of(kept));
  }
}
