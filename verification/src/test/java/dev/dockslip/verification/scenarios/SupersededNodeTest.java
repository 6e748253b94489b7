package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node of the old cluster starts with its data, at the address of a restored cluster's member. */
class SupersededNodeTest extends ArchiveScenario {
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(10);

  @Test
  void restoredMajorityKeepsServingItsOwnHistory() throws IOException {
    startCluster();
    processEvent("key", "kept");
    runFor(SETTLE_DURATION);
    store.setAvailable(false);
    processEvent("key", "lost");
    processEvent("key", "lost");
    NodeStorage oldStorage = cluster.getNodes().getLast().getStorage();
    restoreCluster(RestoreTarget.LATEST, 3);

    SimulatedNode node = cluster.getNodes().getLast();
    node.replaceStorage(oldStorage);
    node.start();
    runFor(SETTLE_DURATION);

    assertThat(cluster.getNodes().subList(0, 2)).noneMatch(SimulatedNode::isRecovering);
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", "new");
    assertThat(readCount("key")).isEqualTo(2);
    assertThat(node.listWaitReasons()).anyMatch(reason -> reason.contains("a copy is kept"));
  }
}
