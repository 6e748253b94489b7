package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that answers each query just within the grace period. */
class SlowClientTimerTest extends SimulatedScenario {
  private static final Duration ANSWER_INTERVAL = Duration.ofMillis(2800);
  private static final int TIMER_COUNT = 300;

  private long maxLatenessMillis;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowClientDelaysNoTimerBeyondTheDeadline(boolean submitsInput) {
    eventHandler =
        (context, event) -> {
          if (!event.equals("work")) {
            context.timers().set("check-in", Duration.ofMillis(100 * Long.parseLong(event)));
          }
        };
    timerHandler =
        (context, timer) -> {
          long latenessMillis = Duration.between(timer.dueTime(), context.now()).toMillis();
          maxLatenessMillis = Math.max(maxLatenessMillis, latenessMillis);
          context.emit(LOG, "fired");
        };
    startCluster();
    SimulatedClient slow = new SimulatedClient(cluster, "slow");
    Producer slowProducer =
        awaitResult(connectClient(slow).openProducerAsync(ProducerSettings.anonymous()));
    for (int index = 0; index < TIMER_COUNT; index++) {
      processEvent("key-" + index, Integer.toString(index));
    }

    for (int round = 0; round < 20; round++) {
      cluster.getNetwork().getOpenConnections().stream()
          .filter(connection -> connection.toString().startsWith("slow>"))
          .forEach(connection -> connection.stall(ANSWER_INTERVAL.toNanos()));
      if (submitsInput) {
        // Its batch waits on the connection, so the client lags and is asked about the due keys.
        var _ = slowProducer.submit(Submission.of(ITEMS, "other", "work"));
      }
      runFor(ANSWER_INTERVAL.plusNanos(1));
    }

    assertThat(consumer.getEmitCount()).isEqualTo(TIMER_COUNT);
    assertThat(maxLatenessMillis).as("lateness in ms").isLessThan(5000);
  }
}
