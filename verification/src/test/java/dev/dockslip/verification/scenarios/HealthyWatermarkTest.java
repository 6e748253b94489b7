package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The watermark of a busy key's timers, without a fault or a backlog. */
class HealthyWatermarkTest extends SimulatedScenario {
  @ParameterizedTest
  @CsvSource({"1, 0", "10, 0", "100, 0", "1000, 0", "10, 12", "100, 12", "1000, 12"})
  void firingsOfABusyKeyAreComplete(int eventsPerSecond, int idleClientCount) {
    eventHandler =
        (context, event) -> {
          if (event.equals("arm")) {
            context.timers().set("report", Duration.ofMillis(337));
          }
        };
    timerHandler =
        (context, timer) -> {
          context.emit(LOG, timer.hasCompleteInputs() ? "complete" : "incomplete");
          context.timers().set("report", Duration.ofMillis(337));
        };
    startCluster();
    for (int index = 0; index < idleClientCount; index++) {
      awaitResult(
          connectClient(new SimulatedClient(cluster, "idle-" + index))
              .openProducerAsync(ProducerSettings.anonymous()));
    }
    runFor(Duration.ofSeconds(5));
    processEvent("hub", "arm");
    for (int count = 0; count < 20 * eventsPerSecond; count++) {
      var _ = submitEvent("hub", "scan");
      runFor(Duration.ofSeconds(1).dividedBy(eventsPerSecond));
    }

    assertThat(consumer.getEmits("hub")).hasSizeGreaterThan(30);
    assertThat(consumer.getEmits("hub").stream().filter("incomplete"::equals).count())
        .as(
            "incomplete firings of %d, at %d/s with %d idle clients",
            consumer.getEmits("hub").size(), eventsPerSecond, idleClientCount)
        .isZero();
  }
}
