package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which consumer holds a partition. */
class ConsumerClaimTest extends SimulatedScenario {
  private final Map<Integer, String> ownersByPartition = new HashMap<>();
  private int claimCount;

  @Test
  void instancesWithALongSessionTimeoutRebalanceSoonAfterAnElection() {
    startsConsumer = false;
    partitionCount = 2;
    startCluster();
    OutputConsumer first = startInstance("first");
    runFor(Duration.ofSeconds(5));
    startInstance("second");
    runFor(Duration.ofSeconds(10));
    assertThat(claimCount).as("claims after the second instance has joined").isEqualTo(3);

    awaitResult(first.closeAsync());
    runFor(Duration.ofSeconds(5));

    assertThat(ownersByPartition.values()).containsExactly("second", "second");
  }

  private OutputConsumer startInstance(String name) {
    SimulatedClient process = new SimulatedClient(cluster, name);
    return connectClient(process)
        .subscribe(
            LOG,
            ConsumerSettings.named(SUBSCRIPTION)
                .withExecutor(process.getProcess())
                .withSessionTimeout(Duration.ofMinutes(5)),
            (partition, offered) -> {
              claimCount++;
              ownersByPartition.put(partition, name);
              return offered;
            },
            _ -> {});
  }
}
