package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a planned change of leader costs, in virtual time. */
class HandoverTest extends SimulatedScenario {
  @Test
  void messagesInFlightDoNotWaitForTheirResponseTimeout() {
    partitionCount = 2;
    eventHandler =
        (context, event) -> {
          if (event.equals("message")) {
            countAndEmit(context, event);
          } else {
            context.send(ITEMS, event, "message");
          }
        };
    startCluster();
    String receiver = findKey(0);
    String sender = findKey(1);
    int sentCount = 0;

    for (int round = 0; round < 6; round++) {
      SimulatedNode leader = findLeader();
      List<SimulatedNode> nodes = cluster.getNodes();
      for (int step = 0; step < 40; step++, sentCount++) {
        var _ = submitEvent(sender, receiver);
        runFor(Duration.ofNanos(500_000));
        if (step == 20) {
          leader.transferLeadership(0, nodes.get(leader.getId() % nodes.size()));
        }
      }
      runFor(Duration.ofMillis(250));

      assertThat(findLeader()).isNotEqualTo(leader);
      assertThat(readCount(receiver)).isEqualTo(sentCount);
    }
  }

  private String findKey(int partition) {
    return createNames("key-", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }
}
