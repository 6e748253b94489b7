package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Messages between keys make every partition talk to every other. */
class LargeClusterTest extends SimulatedScenario {
  private static final int NODE_COUNT = 60;

  @Test
  void allToAllMessagesAt60NodesArriveOnceOverOneConnectionPerDirection() {
    foundingNodeCount = NODE_COUNT;
    partitionCount = NODE_COUNT;
    startsConsumer = false;
    List<String> keys = createNames("key", 150);
    eventHandler =
        (context, event) -> {
          if (event.equals("broadcast")) {
            keys.forEach(key -> context.send(ITEMS, key, "message"));
          } else {
            context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          }
        };
    startCluster();

    processEvents(keys, "broadcast");
    failOver();
    runFor(Duration.ofSeconds(2));

    assertThat(keys).map(this::readCount).containsOnly(keys.size());
    // The client has one connection per node. Each connection has two ends.
    assertThat(cluster.getNetwork().getOpenConnections())
        .hasSizeLessThanOrEqualTo(2 * (NODE_COUNT * (NODE_COUNT - 1) + NODE_COUNT));
  }
}
