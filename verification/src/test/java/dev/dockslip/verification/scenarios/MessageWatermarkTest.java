package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A timer whose cancellation is a message from a key of another partition. */
class MessageWatermarkTest extends SimulatedScenario {
  @Test
  @ExpectedFailure(bugs = "RECORD2-F1", message = "firings ahead of the message")
  void messageInAnOutboxCancelsItsTimerOrLeavesTheFiringIncomplete() {
    partitionCount = 3;
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", Duration.ofMillis(1500));
            case "cancel" -> context.timers().cancel("check-in");
            default -> context.send(ITEMS, event, "cancel");
          }
        };
    timerHandler =
        (context, timer) ->
            context.emit(LOG, timer.hasCompleteInputs() ? "complete" : "incomplete");
    startCluster();
    runFor(Duration.ofSeconds(10));
    List<String> keys = createNames("key", 100);
    String receiver = keys.getFirst();
    String sender =
        keys.stream()
            .filter(key -> !findLeader(key).equals(findLeader(receiver)))
            .findFirst()
            .orElseThrow();
    processEvent(receiver, "arm");

    cluster.getNetwork().blockLink(findLeader(sender).getHost(), findLeader(receiver).getHost());
    processEvent(sender, receiver);
    runFor(Duration.ofMillis(2500));

    assertThat(consumer.getEmits(receiver))
        .as("firings ahead of the message")
        .doesNotContain("complete");
  }

  private SimulatedNode findLeader(String key) {
    return cluster.findLeader(client.getPlacement().findPartition(key).id()).orElseThrow();
  }
}
