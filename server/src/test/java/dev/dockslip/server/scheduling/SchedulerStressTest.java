package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.Conditions;
import dev.dockslip.server.containment.ApplicationHooks;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a seeded mix of slow handlers. {@link FakePartition} checks the scheduler's contract. */
class SchedulerStressTest {
  private static final int RUN_COUNT = 2000;
  private static final Duration HANDLER_TIMEOUT = Duration.ofMillis(200);

  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
  private final AtomicInteger runningSuspectCount = new AtomicInteger();
  private ThreadedWorkerScheduler scheduler;

  @AfterEach
  void stopScheduler() throws InterruptedException {
    assertThat(fatalErrors).isEmpty();
    assertThat(scheduler.stop(Conditions.TIMEOUT)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyRunCompletesOnceAndIsThenUnreachable(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    scheduler =
        new ThreadedWorkerScheduler(random.nextInt(1, 5), HANDLER_TIMEOUT, fatalErrors::add);
    List<FakePartition> partitions =
        Stream.generate(() -> new FakePartition(scheduler)).limit(random.nextInt(1, 9)).toList();

    List<WeakReference<FakeRun>> completedRuns = completeRuns(partitions, random);

    waitUntil(
        "all runs are collected",
        () -> {
          System.gc();
          return completedRuns.stream().allMatch(run -> run.refersTo(null));
        });
  }

  private List<WeakReference<FakeRun>> completeRuns(
      List<FakePartition> partitions, SplittableRandom random) {
    FakeRun endlessRun =
        partitions.getFirst().submit("type-0", "endless", () -> spinFor(Duration.ofDays(1)));
    List<FakeRun> runs = new ArrayList<>(List.of(endlessRun));
    for (int index = 0; index < RUN_COUNT; index++) {
      runs.add(partitions.get(random.nextInt(partitions.size())).submitRun(drawRun(random)));
      if (random.nextInt(200) == 0) {
        awaitResult(runs.getLast().completion); // Lets workers become idle.
      }
    }
    runs.forEach(run -> awaitResult(run.completion));

    assertThat(runs).filteredOn(run -> run.violation != null).containsExactly(endlessRun);
    assertThat(runs).anyMatch(run -> run.wasDetached && !run.wasDetachedBeforeStart);
    return runs.stream().map(WeakReference::new).toList();
  }

  private FakeRun drawRun(SplittableRandom random) {
    String keyType = "type-" + random.nextInt(20);
    String key = "key-" + random.nextInt(10);
    Duration duration = Duration.ofMillis(random.nextInt(40));
    return switch (random.nextInt(80)) {
      case 0, 1 -> new FakeRun(keyType, key, () -> Thread.sleep(duration));
      case 2 -> new FakeRun(keyType, key, () -> spinFor(duration));
      case 3 -> new FakeRun(keyType, key, SchedulerStressTest::allocateArrays);
      case 4 ->
          new FakeRun(keyType, key, () -> sleepAsOnlySuspect(duration), /* isSuspect= */ true);
      case 5 -> createAbandonedRun(keyType, key);
      default -> new FakeRun(keyType, key, () -> assertThat(Thread.interrupted()).isFalse());
    };
  }

  /** Returns a run that is abandoned once it has started, and blocks until its interrupt. */
  private static FakeRun createAbandonedRun(String keyType, String key) {
    return new FakeRun(
        keyType,
        key,
        () -> {
          ((FakeRun) ThreadedWorkerScheduler.findCurrentRun()).isAbandoned = true;
          Thread.sleep(Duration.ofDays(1));
        });
  }

  private void sleepAsOnlySuspect(Duration duration) throws InterruptedException {
    assertThat(runningSuspectCount.incrementAndGet()).isOne();
    Thread.sleep(duration);
    runningSuspectCount.decrementAndGet();
  }

  private static void allocateArrays() {
    assertThat(Stream.generate(() -> new byte[1024]).limit(4096).toList()).hasSize(4096);
  }

  /** Polls as the loop of an application's class does. */
  private static void spinFor(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    try {
      while (System.nanoTime() - endNanos < 0) {
        ApplicationHooks.pollStopRequests();
      }
    } catch (Throwable _) {
      // The run's violation shows the stop.
    }
  }
}
