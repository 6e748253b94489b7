package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Timers wait once for a client that has crashed. */
class SilentClientTest extends SimulatedScenario {
  @BeforeEach
  void crashRegisteredClient() {
    eventHandler = (context, _) -> context.timers().set("report", Duration.ofMillis(500));
    timerHandler = (context, _) -> context.emit(LOG, "fired");
    startCluster();
    var process = new SimulatedClient(cluster, "crashed");
    awaitResult(connectClient(process).openProducerAsync(ProducerSettings.anonymous()));
    runFor(Duration.ofSeconds(1));
    process.kill();
    runFor(Duration.ofSeconds(10));
    processEvent("key", "arm");
  }

  @Test
  void laterTimerDoesNotWaitForTheClient() {
    runFor(Duration.ofSeconds(2));

    assertThat(consumer.getEmits("key")).containsExactly("fired");
  }

  @Test
  void timerDoesNotWaitAgainAfterAHandover() {
    findLeader().transferLeadership(0, findFollowers().getFirst());
    runFor(Duration.ofSeconds(2));

    assertThat(consumer.getEmits("key")).as("firings after the handover").containsExactly("fired");
  }
}
