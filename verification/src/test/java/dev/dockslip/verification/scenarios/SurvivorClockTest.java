package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 is the sole survivor, and has no other replica's clock to compare with its own. */
class SurvivorClockTest extends RecoveryScenario {
  private static final Duration FAST_CLOCK_OFFSET = Duration.ofHours(3);
  private static final Duration TIMER_DELAY = Duration.ofMinutes(3);
  private static final String WAIT_REASON = "until a second clock agrees";

  private final List<String> firedTimers = new ArrayList<>();

  @BeforeEach
  void setTimer() {
    startsConsumer = false;
    eventHandler = (context, event) -> context.timers().set(event, TIMER_DELAY);
    timerHandler = (_, timer) -> firedTimers.add(timer.name());
    startCluster();
    processAndWait("before");
  }

  @Test
  void survivorWithAFastClockTakesNoInputAndFiresNoTimer() {
    Response.RecoveryPlan plan = recoverSurvivor(Duration.ZERO, FAST_CLOCK_OFFSET);
    var opening = client.openProducerAsync(ProducerSettings.named("source"));
    var outcome = submitEvent("key", "alone");
    runFor(Duration.ofSeconds(5));

    assertThat(plan.clockErrors())
        .singleElement()
        .satisfies(error -> assertThat(error.nodeId()).isEqualTo(3));
    assertThat(describeWaits(3)).contains(WAIT_REASON);
    assertThat(opening).isNotDone();
    assertThat(outcome).isNotDone();
    startNodes(1, 2);
    runFor(Duration.ofSeconds(30));
    assertThat(firedTimers).as("early timers").isEmpty();
    processAndWait("after");
    runFor(TIMER_DELAY);
    assertThat(firedTimers).as("fired timers").contains("before", "after");
  }

  @Test
  void replicasThatRunOutvoteAFastClock() {
    stopAllNodes();
    clearNodes(1, 2);
    getNode(3).setClockOffset(FAST_CLOCK_OFFSET.toNanos());
    startNodes(1, 2, 3);

    recoverCluster();

    processAndWait("after");
    assertThat(firedTimers).as("early timers").isEmpty();
    runFor(TIMER_DELAY);
    assertThat(firedTimers).as("fired timers").containsExactly("before", "after");
  }

  @Test
  void idleTimeBeforeAnOutageDoesNotDelayTheTimersOfASurvivor() {
    runFor(Duration.ofMinutes(2));

    recoverSurvivor(Duration.ZERO, Duration.ZERO);

    assertThat(firedTimers).as("early timers").isEmpty();
    runFor(Duration.ofSeconds(40));
    assertThat(firedTimers).as("fired timers").containsExactly("before");
  }

  @Test
  void survivorWithARightClockFiresItsOverdueTimer() {
    recoverSurvivor(Duration.ofMinutes(5), Duration.ZERO);

    assertThat(firedTimers).containsExactly("before");
  }

  @Test
  void restartedSurvivorWaitsUntilTheCommandConfirmsItsClockAgain() {
    recoverSurvivor(Duration.ZERO, Duration.ZERO);
    long timelineId = cluster.findNewestPlacement().timelineId();
    getNode(3).losePower();
    startNodes(3);
    assertThat(describeWaits(3)).contains(WAIT_REASON);

    recoverCluster(1, 2);

    processAndWait("after");
    assertThat(cluster.findNewestPlacement().timelineId()).isEqualTo(timelineId);
  }

  @Test
  void clockThatJumpsAfterItsConfirmationFiresNoTimerEarly() {
    recoverSurvivor(Duration.ZERO, Duration.ZERO);

    getNode(3).setClockOffset(FAST_CLOCK_OFFSET.toNanos());

    processAndWait("after");
    assertThat(firedTimers).as("early timers").isEmpty();
    runFor(TIMER_DELAY);
    assertThat(firedTimers).as("fired timers").containsExactly("before", "after");
  }

  private Response.RecoveryPlan recoverSurvivor(Duration outage, Duration clockOffset) {
    stopAllNodes();
    clearNodes(1, 2);
    runFor(outage);
    getNode(3).setClockOffset(clockOffset.toNanos());
    getNode(3).start();
    return recoverCluster(1, 2);
  }
}
