package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A client without input that answers each query just within the grace period. */
class SlowClientTimerTest extends SimulatedScenario {
  private static final Duration ANSWER_INTERVAL = Duration.ofMillis(2800);
  private static final int TIMER_COUNT = 300;

  private long maxLatenessMillis;

  @Test
  @ExpectedFailure(bugs = "WATERMARK-F1", message = "lateness.*less than")
  void slowClientDelaysNoTimerBeyondTheDeadline() {
    eventHandler =
        (context, event) ->
            context.timers().set("check-in", Duration.ofMillis(100 * Long.parseLong(event)));
    timerHandler =
        (context, timer) -> {
          long latenessMillis = Duration.between(timer.dueTime(), context.now()).toMillis();
          maxLatenessMillis = Math.max(maxLatenessMillis, latenessMillis);
          context.emit(LOG, "fired");
        };
    startCluster();
    SimulatedClient slow = new SimulatedClient(cluster, "slow");
    awaitResult(connectClient(slow).openProducerAsync(ProducerSettings.anonymous()));
    for (int index = 0; index < TIMER_COUNT; index++) {
      processEvent("key-" + index, Integer.toString(index));
    }

    for (int round = 0; round < 20; round++) {
      cluster.getNetwork().getOpenConnections().stream()
          .filter(connection -> connection.toString().startsWith("slow>"))
          .forEach(connection -> connection.stall(ANSWER_INTERVAL.toNanos()));
      runFor(ANSWER_INTERVAL.plusNanos(1));
    }

    assertThat(consumer.getEmitCount()).isEqualTo(TIMER_COUNT);
    assertThat(maxLatenessMillis).as("lateness in ms").isLessThan(5000);
  }
}
