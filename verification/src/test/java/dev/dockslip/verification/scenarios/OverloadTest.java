package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No backlog sustains itself. The worker's time is mostly per logged byte, so an input that passes
 * through an inbox costs a multiple of one that runs at once, as with a trivial handler.
 */
class OverloadTest extends LoadScenario {
  private static final SimulatedWorkerScheduler.Costs FAST_HANDLER =
      new SimulatedWorkerScheduler.Costs(/* runNanos= */ 10_000, /* logByteNanos= */ 8_000);
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(10);
  private static final double OVERLOAD_FACTOR = 2.5;
  private static final double FINAL_FACTOR = 0.5;
  private static final double MIN_EFFICIENCY = 0.9;
  private static final int KEY_COUNT = 1000;

  /** Each also sets a timer with one event in ten. */
  enum Workload {
    UNIFORM,
    HOT_KEY,
    CALLS,
    MESSAGES
  }

  OverloadTest() {
    eventHandler = OverloadTest::handleEvent;
    timerHandler = (_, _) -> {};
  }

  @ParameterizedTest
  @EnumSource
  void throughputStaysDuringAnOverloadAndTheBacklogThenDrains(Workload workload) {
    startCluster(FAST_HANDLER);
    Load load = new Load("load", () -> createSubmission(workload));
    double capacity = load.measureCapacity();

    load.eventsPerSecond = OVERLOAD_FACTOR * capacity;
    double overloadRate = load.measureRate(OVERLOAD_DURATION);
    long overloadBacklogBytes = readPartitionStatus().backlogBytes();
    load.eventsPerSecond = FINAL_FACTOR * capacity;
    double drainRate = load.measureRate(OVERLOAD_DURATION.multipliedBy(2));

    assertThat(drainRate / capacity).as("throughput of the drain").isGreaterThan(MIN_EFFICIENCY);
    assertThat(overloadRate / capacity).as("goodput of the overload").isGreaterThan(MIN_EFFICIENCY);
    assertThat(overloadBacklogBytes).as("bytes of the partition's backlog").isLessThan(64 << 10);
    runFor(OVERLOAD_DURATION.multipliedBy(2));
    assertNoBacklog(load);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNIFORM", "HOT_KEY"})
  void inboxesThatFilledDuringAServiceOutageDrainUnderHighLoad(Workload workload) {
    startCluster(FAST_HANDLER);
    Load load = new Load("load", () -> createSubmission(workload));
    double capacity = load.measureCapacity();
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    for (String key : createNames("key-", KEY_COUNT)) {
      var _ = submitEvent(key, "call");
    }
    // Inboxes cannot take this rate, so they stay in use unless their keys become idle.
    load.eventsPerSecond = 0.8 * capacity;
    runFor(Duration.ofSeconds(3));
    assertThat(readPartitionStatus().backlogBytes()).isGreaterThan(128 << 10);

    services.responder = RecordingServices::answerWithIndex;
    runFor(Duration.ofSeconds(80));

    assertNoBacklog(load);
  }

  /** Turns are then measured in time, in which many more inputs join an inbox than leave it. */
  @Test
  void inboxOfARunnableKeyShrinksWhileTimersAreLate() {
    startCluster(new SimulatedWorkerScheduler.Costs(/* runNanos= */ 1_000_000, 0));
    List<String> keys = createNames("key-", 8000);
    var dueTime = getTrueTime().plusSeconds(15);
    eventHandler = (context, _) -> context.timers().set("storm", dueTime);
    processEvents(keys, "arm");
    eventHandler = OverloadTest::handleEvent;
    runFor(Duration.between(getTrueTime(), dueTime).plusMillis(1500));
    Load load = new Load("load", () -> Submission.of(ITEMS, "hot", "count"));
    services.latency = Duration.ofSeconds(1);
    var call = submitEvent("hot", "call");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    load.submitEvents(1000);
    awaitProcessed(List.of(call));
    long inboxSize = readKey("hot").inboxSize();

    load.submitEvents(20_000);
    runFor(Duration.ofSeconds(3));

    assertThat(readPartitionStatus().timerLagMillis()).isGreaterThan(1000);
    assertThat(readKey("hot").inboxSize()).as("inputs in the inbox").isLessThan(inboxSize);
  }

  private void assertNoBacklog(Load load) {
    load.maxLatency = Duration.ZERO;
    runFor(Duration.ofSeconds(2));
    assertThat(load.maxLatency)
        .as("latency")
        .isBetween(Duration.ofNanos(1), Duration.ofMillis(200));
    assertThat(load.getPendingCount()).as("pending events").isLessThan(200);
  }

  private Submission createSubmission(Workload workload) {
    boolean isHot = workload == Workload.HOT_KEY && simulator.drawChance(0.5);
    String key = "key-" + (isHot ? 0 : simulator.getRandom().nextInt(KEY_COUNT));
    String event = simulator.drawChance(0.1) ? "arm" : "count";
    if (workload == Workload.CALLS && simulator.drawChance(0.05)) {
      event = "call";
    } else if (workload == Workload.MESSAGES && simulator.drawChance(0.5)) {
      event = "send";
    }
    return Submission.of(ITEMS, key, event);
  }

  private static void handleEvent(Context context, String event) {
    context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
    switch (event) {
      case "arm" ->
          context.timers().set("reminder", Duration.ofMillis(context.random().nextInt(1000, 8000)));
      case "call" -> context.call("text", TEXTS, event);
      case "send" -> context.send(ITEMS, "key-" + context.random().nextInt(KEY_COUNT), "count");
      default -> {}
    }
  }
}
