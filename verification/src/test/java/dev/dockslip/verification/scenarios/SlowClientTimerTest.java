package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that answers each query just within the grace period, or not at all. */
class SlowClientTimerTest extends SimulatedScenario {
  private static final Duration ANSWER_INTERVAL = Duration.ofMillis(2800);
  private static final int TIMER_COUNT = 300;

  private @Nullable SimulatedClient slowClient;
  private long maxLatenessMillis;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowClientDelaysNoTimerBeyondTheDeadline(boolean submitsInput) {
    Producer slowProducer = startClientAndTimers();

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

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 2900, 3400, 6000})
  void handoverDoesNotRestartTheWaitForASilentClient(int silenceMillis) {
    var _ = startClientAndTimers();

    requireNonNull(slowClient).kill();
    runFor(Duration.ofMillis(silenceMillis));
    findLeader().startHandover();
    runFor(Duration.ofSeconds(40));

    assertThat(consumer.getEmitCount()).isEqualTo(TIMER_COUNT);
    assertThat(maxLatenessMillis).as("lateness in ms").isLessThan(5000);
  }

  @Test
  @ExpectedFailure(bugs = "J6", message = "firings ahead of the input.*not to contain")
  void inputOfAClientThatIsSilentForAMinuteLeavesTheFiringIncomplete() {
    eventHandler = (context, _) -> context.timers().set("check-in", Duration.ofSeconds(80));
    timerHandler =
        (context, timer) ->
            context.emit(LOG, timer.hasCompleteInputs() ? "complete" : "incomplete");
    startCluster();
    ProducerSettings settings =
        ProducerSettings.anonymous().withDeliveryTimeout(Duration.ofMinutes(5));
    Producer silentProducer =
        awaitResult(
            connectClient(new SimulatedClient(cluster, "silent")).openProducerAsync(settings));
    processEvent("key", "arm");
    runFor(Duration.ofSeconds(1));

    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink("silent", node.getHost()));
    var outcome = silentProducer.submit(Submission.of(ITEMS, "key", "postpone"));
    waitUntil("the timer fires", () -> consumer.getEmitCount() > 0);

    assertThat(outcome).isNotDone();
    assertThat(consumer.getEmits("key"))
        .as("firings ahead of the input")
        .doesNotContain("complete");
  }

  private Producer startClientAndTimers() {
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
    slowClient = new SimulatedClient(cluster, "slow");
    Producer slowProducer =
        awaitResult(connectClient(slowClient).openProducerAsync(ProducerSettings.anonymous()));
    for (int index = 0; index < TIMER_COUNT; index++) {
      processEvent("key-" + index, Integer.toString(index));
    }
    return slowProducer;
  }
}
