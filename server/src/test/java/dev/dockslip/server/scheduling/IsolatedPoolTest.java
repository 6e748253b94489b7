package dev.dockslip.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.containment.RunningInputs;
import dev.dockslip.server.scheduling.IsolatedPool.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The order of waiting runs. The test's thread executes them, one at a time. */
class IsolatedPoolTest {
  private static final long NO_TIMER = Long.MAX_VALUE;

  private final Queue<Runnable> startedTasks = new ArrayDeque<>();
  private final List<String> executedKeys = new ArrayList<>();
  private final FakePartition partition = new FakePartition();

  @Test
  void runOfADueTimerPassesWaitingInputs() {
    IsolatedPool pool = createPool(Resource.CORES, 1);
    submitRuns(pool, "input", 500, NO_TIMER);
    submitRuns(pool, "timer", 1, 0);

    executeAllRuns();

    assertThat(executedKeys.indexOf("timer")).isBetween(1, 2);
  }

  @Test
  void dueTimersDoNotStarveInputs() {
    IsolatedPool pool = createPool(Resource.CORES, 1);
    submitRuns(pool, "input", 2, NO_TIMER);
    submitRuns(pool, "timer", 500, 0);

    executeAllRuns();

    assertThat(executedKeys.lastIndexOf("input")).isLessThan(10);
  }

  @Test
  void runOfADueTimerStartsWhileInputsBlockAllThreads() {
    IsolatedPool pool = createPool(Resource.THREADS, 8);
    submitRuns(pool, "input", 20, NO_TIMER);
    assertThat(startedTasks).hasSize(8);

    submitRuns(pool, "timer", 20, 0);

    assertThat(startedTasks).hasSize(10);
    executeAllRuns();
    assertThat(executedKeys).hasSize(40).element(8).isEqualTo("timer");
  }

  @Test
  void inputPassesOthersOnceATimerOfItsKeyIsDue() {
    WaitingRuns<String> runs = new WaitingRuns<>();
    runs.addRun("first", NO_TIMER, /* followsCall= */ false, 0);
    runs.addRun("second", NO_TIMER, /* followsCall= */ false, 0);
    runs.addRun("with timer", 100, /* followsCall= */ false, 0);

    assertThat(runs.pollRun(99)).isEqualTo("first");
    assertThat(runs.pollRun(100)).isEqualTo("with timer");
    assertThat(runs.pollRun(100)).isEqualTo("second");
    assertThat(runs.pollRun(100)).isNull();
  }

  @Test
  void runAfterACallPassesInputsButNotDueTimers() {
    WaitingRuns<String> runs = new WaitingRuns<>();
    runs.addRun("input", NO_TIMER, /* followsCall= */ false, 0);
    runs.addRun("call result", NO_TIMER, /* followsCall= */ true, 0);
    runs.addRun("timer", 0, /* followsCall= */ false, 0);

    assertThat(runs.pollRun(0)).isEqualTo("timer");
    assertThat(runs.pollRun(0)).isEqualTo("call result");
    assertThat(runs.pollRun(0)).isEqualTo("input");
    assertThat(runs.pollRun(0)).isNull();
  }

  private IsolatedPool createPool(Resource resource, int maxRunCount) {
    SlowRunPredictor predictor = new SlowRunPredictor();
    Watchdog watchdog =
        new Watchdog(predictor, maxRunCount, Duration.ofMinutes(1), RunningInputs.DISABLED);
    return new IsolatedPool(resource, maxRunCount, startedTasks::add, watchdog, predictor);
  }

  private void submitRuns(IsolatedPool pool, String key, int runCount, long timerDelayMillis) {
    for (int index = 0; index < runCount; index++) {
      FakeRun run = new FakeRun("type", key, () -> executedKeys.add(key));
      run.timerDelayMillis = timerDelayMillis;
      pool.submit(partition, run);
    }
  }

  private void executeAllRuns() {
    while (!startedTasks.isEmpty()) {
      startedTasks.remove().run();
    }
  }
}
