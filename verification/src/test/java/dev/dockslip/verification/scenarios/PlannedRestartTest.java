package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node without a successor, on which every run is detached and takes up to 25 s. */
class PlannedRestartTest extends SimulatedScenario {
  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        /* nodeCount= */ 1,
        /* joiningNodeCount= */ 0,
        defaults.clusterSettings(),
        /* replicaCount= */ 1,
        defaults.partitionIds(),
        defaults.nodeSettings(),
        defaults.logSettings(),
        defaults.networkSettings(),
        new SimulatedWorkerScheduler.Settings(0.1, 1, 25_000),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  @Test
  void cleanRestartsQuarantineNoLongRun() {
    startCluster();
    List<String> keys = createNames("key-", 1000);
    var outcomes = keys.stream().map(key -> submitEvent(key, "event")).toList();
    SimulatedNode node = findLeader();

    // The third run of an invocation that has lost two leaders would start after 10 s.
    for (int seconds : List.of(1, 1, 11)) {
      runFor(Duration.ofSeconds(seconds));
      node.startHandover();
      waitUntil("the shutdown is complete", node::isShutdownComplete);
      runFor(Duration.ofMillis(100));
      node.kill();
      node.start();
      waitUntilReady();
    }

    runFor(Duration.ofSeconds(40));
    assertThat(keys.stream().map(key -> readKey(key).error()).distinct()).containsExactly("");
    awaitProcessed(outcomes);
  }
}
