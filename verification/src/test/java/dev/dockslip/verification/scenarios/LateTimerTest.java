package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler.Costs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The deadline of idle keys' timers, on a partition that is busy but has no fault. */
class LateTimerTest extends SplitScenario {
  private static final Duration MAX_LATENESS = Duration.ofSeconds(5);

  private final List<Duration> firingDelays = new ArrayList<>();
  private Instant dueTime = Instant.EPOCH;
  private int workCount;

  LateTimerTest() {
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", dueTime);
            case "cancel" -> context.timers().cancel("check-in");
            default -> context.state(COUNT).set(++workCount);
          }
        };
    timerHandler =
        (context, timer) -> {
          context.state(COUNT).set(0);
          firingDelays.add(Duration.between(timer.dueTime(), getTrueTime()));
        };
  }

  @Test
  void timerWaitsOnlyForTheInputsOfASlowBatchThatHaveNotRun() {
    startCluster();
    // A fast handler earns the producer a large window.
    processEvents(createNames("key", 5_000), "work");
    armTimers(List.of("first", "last"), Duration.ofSeconds(1));
    setRunCost(Duration.ofMillis(100));

    var _ = submitEvent("first", "work");
    submitWork(200);
    processEvent("last", "cancel");

    assertTimelyFirings(1);
  }

  @Test
  void timerDoesNotWaitForTheRepeatOfAnInputThatHasRun() {
    startCluster();
    List<Submission> events =
        List.of(
            Submission.of(ITEMS, "last", "work").withPosition(1),
            Submission.of(ITEMS, "repeated", "work").withPosition(2));
    Producer predecessor = openProducer(ProducerSettings.named("source"));
    events.forEach(event -> awaitResult(predecessor.trySubmit(event).orElseThrow()));
    Producer successor =
        awaitResult(
            connectClient(new SimulatedClient(cluster, "successor"))
                .openProducerAsync(ProducerSettings.named("source")));
    processEvents(createNames("key", 5_000), "work");
    armTimers(List.of("repeated"), Duration.ofSeconds(1));
    setRunCost(Duration.ofMillis(100));
    submitWork(200);
    var _ = submitEvent("last", "work");
    runFor(Duration.ofMillis(200));

    // The repeats cannot overtake the slow batch, which shares a key with them.
    for (Submission event : events) {
      var _ = successor.trySubmit(event);
    }

    assertTimelyFirings(1);
  }

  @Test
  void timersThatAreDueAtAHandoverDoNotBecomeABacklog() {
    startCluster();
    armTimers(createNames("timer", 200), Duration.ofSeconds(5));
    setRunCost(Duration.ofMillis(10));
    runFor(Duration.between(getTrueTime(), dueTime));
    submitWork(3_000);

    transferLeadership(findFollowers().getFirst());

    assertTimelyFirings(200);
  }

  @Test
  void backlogOfAnOutageStaysOneAcrossAHandover() {
    startCluster();
    armTimers(createNames("timer", 3_000), Duration.ofSeconds(5));
    setRunCost(Duration.ofMillis(10));
    restartAllNodes(Duration.ofSeconds(10));
    submitWork(3_000);
    runFor(Duration.ofSeconds(2));

    transferLeadership(findFollowers().getFirst());
    int firstFiringCount = firingDelays.size();
    int firstWorkCount = workCount;
    runFor(Duration.ofSeconds(10));

    assertThat(firingDelays.size() - firstFiringCount)
        .isPositive()
        .isLessThan((workCount - firstWorkCount) / 4);
  }

  /** Small entries and a long round trip make the copy far slower than the partition. */
  @Test
  void timersDoNotWaitForTheCopyOfASplit() {
    nodeSettings = nodeSettings.withLimits(EngineLimits.DEFAULT.withFullEntryBytes(256));
    startCluster();
    List<String> keys = createNames("timer", 2_000);
    armTimers(keys, Duration.ofSeconds(10));
    cluster
        .getNodes()
        .forEach(node -> cluster.getNetwork().setDelay(node.getHost(), Duration.ofMillis(4)));
    runFor(Duration.between(getTrueTime(), dueTime.minusSeconds(2)));

    startSplit(MIDDLE_HASH);
    while (getTrueTime().isBefore(dueTime)) {
      var _ = submitEvent("key" + workCount, "work");
      runFor(Duration.ofMillis(5));
    }
    assertThat(isCutOver(MIDDLE_HASH)).isFalse();

    assertTimelyFirings(keys.size());
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
  }

  private void armTimers(List<String> keys, Duration delay) {
    dueTime = getTrueTime().plus(delay);
    processEvents(keys, "arm");
  }

  private void submitWork(int keyCount) {
    for (String key : createNames("key", keyCount)) {
      var _ = submitEvent(key, "work");
    }
  }

  private void setRunCost(Duration cost) {
    cluster.getNodes().forEach(node -> node.setWorkerCosts(new Costs(cost.toNanos(), 0)));
  }

  private void assertTimelyFirings(int count) {
    waitUntil(count + " timers have fired", () -> firingDelays.size() >= count);
    runFor(Duration.ofSeconds(2));
    assertThat(firingDelays).hasSize(count);
    assertThat(Collections.max(firingDelays)).isLessThan(MAX_LATENESS);
  }
}
