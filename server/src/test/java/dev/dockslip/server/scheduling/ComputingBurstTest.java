package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.Conditions;
import dev.dockslip.server.containment.ApplicationHooks;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many runs block, and then compute. */
class ComputingBurstTest {
  private static final int RUN_COUNT = 48;

  private final ThreadedWorkerScheduler scheduler =
      new ThreadedWorkerScheduler(1, Duration.ofHours(1), Throwable::printStackTrace);
  private final FakePartition partition = new FakePartition(scheduler);
  private final Set<Thread> computingThreads = ConcurrentHashMap.newKeySet();
  private volatile boolean isReleased;

  @AfterEach
  void stopScheduler() throws InterruptedException {
    isReleased = true;
    assertThat(scheduler.stop(Conditions.TIMEOUT)).isTrue();
  }

  @Test
  @ExpectedFailure(bugs = "OVERLOAD-F8", message = "waiting runs")
  void fewRunsComputeAtOnceAndAllMakeProgress() {
    List<FakeRun> runs = startBurst(() -> {});

    assertThat(countWaitingThreads()).as("waiting runs").isGreaterThanOrEqualTo(RUN_COUNT * 3 / 4);
    computingThreads.clear();
    waitUntil("all runs have computed again", () -> computingThreads.size() == RUN_COUNT);

    isReleased = true;
    runs.forEach(run -> awaitResult(run.completion));
  }

  @Test
  void runsThatBlockGiveUpTheirCores() {
    CountDownLatch arrivals = new CountDownLatch(RUN_COUNT);
    List<FakeRun> runs =
        startBurst(
            () -> {
              arrivals.countDown();
              arrivals.await();
            });

    isReleased = true;

    runs.forEach(run -> awaitResult(run.completion));
    assertThat(runs).noneMatch(run -> run.wasInterrupted);
  }

  private List<FakeRun> startBurst(FakeRun.Body lastStep) {
    CountDownLatch starts = new CountDownLatch(RUN_COUNT);
    FakeRun.Body body =
        () -> {
          starts.countDown();
          starts.await();
          computeUntilReleased();
          lastStep.run();
        };
    List<FakeRun> runs =
        IntStream.range(0, RUN_COUNT)
            .mapToObj(index -> partition.submit("type", "key-" + index, body))
            .toList();
    waitUntil("all runs have computed", () -> computingThreads.size() == RUN_COUNT);
    return runs;
  }

  private long countWaitingThreads() {
    return computingThreads.stream()
        .filter(thread -> thread.getState() == Thread.State.WAITING)
        .count();
  }

  private void computeUntilReleased() {
    while (!isReleased) {
      if (!computingThreads.contains(Thread.currentThread())) {
        computingThreads.add(Thread.currentThread());
      }
      try {
        ApplicationHooks.pollStopRequests();
      } catch (Throwable failure) {
        throw new AssertionError(failure);
      }
    }
  }
}
