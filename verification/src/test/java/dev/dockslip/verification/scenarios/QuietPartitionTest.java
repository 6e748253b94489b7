package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Submission;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The outage of a partition that had no work for a long time before it. */
class QuietPartitionTest extends SimulatedScenario {
  @Test
  void inputDoesNotCancelABlockedTimerThatWasDueLongBeforeTheOutage() {
    Set<String> firedTimerNames = new LinkedHashSet<>();
    timerHandler = (_, timer) -> firedTimerNames.add(timer.name());
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> {
              context.timers().set("first", context.now().plusSeconds(20));
              context.timers().set("second", context.now().plusSeconds(25));
            }
            case "cancel" -> context.timers().cancel("second");
            default -> throw new IllegalArgumentException(event);
          }
        };
    startsConsumer = false;
    startCluster();
    processEvent("blocked", "arm");
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "blocked"));
    runFor(Duration.ofSeconds(28));

    findLeader().losePower();
    awaitResult(client.submitEvent(Submission.of(ITEMS, "blocked", "cancel"), "id", Duration.ZERO));
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "blocked"));
    runFor(Duration.ofSeconds(10));

    assertThat(firedTimerNames).as("timers that fired").containsExactly("first", "second");
  }
}
