package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Many timers that are due together, while many distant clients lag. */
class TimerBurstTest extends LoadScenario {
  private static final int TIMER_COUNT = 40_000;
  private static final int CLIENT_COUNT = 20;
  private static final int BACKLOG_PER_CLIENT = 10_000;
  private static final int CANCELS_PER_CLIENT = 200;

  private final Set<String> completeKeys = new HashSet<>();
  private Instant dueTime = Instant.EPOCH;
  private int firingCount;

  TimerBurstTest() {
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", dueTime);
            case "cancel" -> context.timers().cancel("check-in");
            default -> {}
          }
        };
    timerHandler =
        (context, timer) -> {
          firingCount++;
          if (timer.hasCompleteInputs()) {
            completeKeys.add(context.key());
          }
        };
  }

  /** A round trip per page of hints would take 16 s. */
  @Test
  void onlyTheTimersOfKeysWithBufferedInputWait() {
    startCluster(new SimulatedWorkerScheduler.Costs(/* runNanos= */ 50_000, /* logByteNanos= */ 0));
    List<String> keys = createNames("key", TIMER_COUNT);
    List<Load> loads = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      cluster.getNetwork().setDelay("load" + index, Duration.ofMillis(100));
      List<Submission> submissions = new ArrayList<>();
      createNames("other" + index + "-", BACKLOG_PER_CLIENT)
          .forEach(key -> submissions.add(Submission.of(ITEMS, key, "work")));
      keys.subList(index * CANCELS_PER_CLIENT, (index + 1) * CANCELS_PER_CLIENT)
          .forEach(key -> submissions.add(Submission.of(ITEMS, key, "cancel")));
      loads.add(new Load("load" + index, submissions.iterator()::next));
    }
    dueTime = getTrueTime().plusSeconds(10);
    processEvents(keys, "arm");
    runFor(Duration.between(getTrueTime(), dueTime.minusMillis(300)));

    loads.forEach(load -> load.submitEvents(BACKLOG_PER_CLIENT + CANCELS_PER_CLIENT));
    runFor(Duration.between(getTrueTime(), dueTime.plusSeconds(5)));

    List<String> idleKeys = keys.subList(CLIENT_COUNT * CANCELS_PER_CLIENT, TIMER_COUNT);
    assertThat(completeKeys.size()).as("timely firings").isEqualTo(idleKeys.size());
    assertThat(loads).filteredOn(load -> load.getPendingCount() > 0).isNotEmpty();
    waitUntil(
        "the backlogs are processed",
        () -> loads.stream().allMatch(load -> load.getPendingCount() == 0));
    runFor(Duration.ofSeconds(5));
    assertThat(completeKeys).isEqualTo(Set.copyOf(idleKeys));
    assertThat(firingCount).isEqualTo(idleKeys.size());
    assertThat(readPartitionStatus().timerLagMillis()).isZero();
  }
}
