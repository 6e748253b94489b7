package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.Conditions;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadedWorkerSchedulerTest {
  private static final CountDownLatch INITIALIZER_STARTED = new CountDownLatch(1);
  private static final CountDownLatch INITIALIZER_RELEASE = new CountDownLatch(1);

  private static final class LazyHolder {
    static final boolean WAS_INTERRUPTED = awaitRelease();

    static void initializeClass() {}

    private static boolean awaitRelease() {
      INITIALIZER_STARTED.countDown();
      try {
        INITIALIZER_RELEASE.await();
        return false;
      } catch (InterruptedException _) {
        return true;
      }
    }
  }

  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
  private final CountDownLatch release = new CountDownLatch(1);
  private ThreadedWorkerScheduler scheduler;

  @AfterEach
  void stopScheduler() throws InterruptedException {
    release.countDown();
    assertThat(scheduler.stop(Conditions.TIMEOUT)).isTrue();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void losesNoWakeUpUnderContention() {
    scheduler = new ThreadedWorkerScheduler(3, Conditions.TIMEOUT, fatalErrors::add);
    List<FakePartition> partitions =
        IntStream.range(0, 4).mapToObj(_ -> new FakePartition(scheduler)).toList();
    AtomicInteger runCount = new AtomicInteger();

    // Each submitter waits for its run, so a lost wake-up is not hidden by a later one.
    List<CompletableFuture<Void>> submitters =
        partitions.stream()
            .map(
                partition ->
                    CompletableFuture.runAsync(
                        () -> {
                          for (int index = 0; index < 5000; index++) {
                            awaitResult(
                                partition.submit("type", "key", runCount::incrementAndGet)
                                    .completion);
                          }
                        },
                        Thread.ofPlatform()::start))
            .toList();

    submitters.forEach(CompletableFuture::join);
    assertThat(runCount).hasValue(20_000);
  }

  @Test
  void blockedHandlerDelaysNoOtherKey() {
    checkOtherKeysProceed(40, release::await);
  }

  @Test
  void spinningHandlerDelaysNoOtherKey() {
    checkOtherKeysProceed(7, this::spinUntilReleased);
  }

  @Test
  void detachesRepeatedlySlowKeyUpFrontUntilItIsFastAgain() {
    FakePartition partition = startPartition();
    runUntilDetached(partition, "slow");
    runUntilDetached(partition, "slow");

    assertThat(runFast(partition, "slow").wasDetachedBeforeStart).isTrue();
    assertThat(runFast(partition, "other").wasDetachedBeforeStart).isFalse();
    waitUntil(
        "the key runs inline again", () -> !runFast(partition, "slow").wasDetachedBeforeStart);
  }

  @Test
  void limitsConcurrentCpuBoundRunsOfSlowKeyType() {
    FakePartition partition = startPartition();
    isolateTypeAsCpuBound(partition);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();

    List<FakeRun> runs =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    partition.submit(
                        "type",
                        "new-" + index,
                        () -> {
                          maxRunningCount.accumulateAndGet(
                              runningCount.incrementAndGet(), Math::max);
                          long endNanos = System.nanoTime() + 2_000_000;
                          spinUntil(() -> System.nanoTime() - endNanos > 0);
                          runningCount.decrementAndGet();
                        }))
            .toList();

    runs.forEach(run -> awaitResult(run.completion));
    assertThat(runs).allMatch(run -> run.wasDetachedBeforeStart);
    assertThat(maxRunningCount).hasValue(1);
  }

  @Test
  void runsThatBlockInSocketReadsLeaveTheCpuBoundPool() throws IOException {
    FakePartition partition = startPartition();
    isolateTypeAsCpuBound(partition);
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Socket socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      // Both runs are queued before the first is seen to block, which changes the prediction.
      FakeRun queuedRun;
      synchronized (partition) {
        partition.submit("type", "blocked", () -> readUntilClosed(socket));
        queuedRun = partition.submit("type", "queued", () -> {});
      }

      awaitResult(queuedRun.completion);
    }
  }

  @Test
  void abandonedRunsThatIgnoreInterruptsLeaveTheBlockingPool() {
    FakePartition partition = startPartition();
    CompletableFuture<Void> mayFinish = new CompletableFuture<>();
    try {
      // More than the pool's slots, and than the threads that the watchdog replaces.
      for (int round = 0; round < 3; round++) {
        List<FakeRun> runs =
            IntStream.range(0, 800)
                .mapToObj(index -> partition.submit("type", "key-" + index, mayFinish::join))
                .toList();
        waitUntil("all runs have started", () -> runs.stream().allMatch(run -> run.isStarted));
        runs.forEach(run -> run.isAbandoned = true);
      }
      partition.submit("other-type", "blocked", mayFinish::join);

      runFast(partition, "fast");
    } finally {
      mayFinish.complete(null);
    }
  }

  @Test
  void replacementWorkerDoesNotRetainTheSlowRun() {
    FakePartition partition = startPartition();

    WeakReference<FakeRun> slowRun = new WeakReference<>(runUntilDetached(partition, "slow"));

    waitUntil(
        "the slow run is collected",
        () -> {
          System.gc();
          return slowRun.refersTo(null);
        });
  }

  @Test
  void abandonedRunIsNotInterruptedBeforeItsTimeout() {
    FakePartition partition = startPartition(Duration.ofHours(1));
    FakeRun run = partition.submit("type", "abandoned", release::await);
    waitUntil("the run is detached", () -> run.wasDetached);

    run.isAbandoned = true;
    // The watchdog needs several ticks to detach each of these.
    for (int index = 0; index < 10; index++) {
      FakeRun other = partition.submit("other-type-" + index, "key", release::await);
      waitUntil("the other run is detached", () -> other.wasDetached);
    }
    release.countDown();
    awaitResult(run.completion);

    assertThat(run.wasInterrupted).as("interrupted").isFalse();
  }

  @Test
  void timeoutDoesNotInterruptClassInitializer() throws InterruptedException {
    FakePartition partition = startPartition(Duration.ofMillis(1));
    FakeRun run = partition.submit("type", "key", LazyHolder::initializeClass);
    INITIALIZER_STARTED.await();
    waitUntil("the run is detached", () -> run.wasDetached);

    run.isAbandoned = true;
    // Each of these times out later than that run.
    for (int index = 0; index < 2; index++) {
      FakeRun other = partition.submit("other-type-" + index, "key", release::await);
      waitUntil("the other run is detached", () -> other.wasDetached);
      other.isAbandoned = true;
      waitUntil("the other run is interrupted", () -> other.wasInterrupted);
    }
    INITIALIZER_RELEASE.countDown();
    awaitResult(run.completion);

    assertThat(LazyHolder.WAS_INTERRUPTED).as("interrupted").isFalse();
  }

  @Test
  void interruptsOnlyAbandonedRuns() {
    FakePartition partition = startPartition(Duration.ofMillis(1));
    FakeRun abandonedRun = partition.submit("type", "abandoned", release::await);
    FakeRun neededRun = partition.submit("type", "needed", release::await);
    waitUntil("both runs are detached", () -> neededRun.wasDetached);

    abandonedRun.isAbandoned = true;
    awaitResult(abandonedRun.completion);
    release.countDown();
    awaitResult(neededRun.completion);

    assertThat(abandonedRun.wasInterrupted).isTrue();
    assertThat(neededRun.wasInterrupted).isFalse();
  }

  @Test
  void interruptThatHandlerLeavesDoesNotReachNextHandler() {
    FakePartition partition = startPartition();
    AtomicBoolean sawInterrupt = new AtomicBoolean();
    FakeRun[] nextRun = new FakeRun[1];

    FakeRun firstRun =
        partition.submit(
            "type",
            "first",
            () -> {
              nextRun[0] =
                  partition.submit("type", "next", () -> sawInterrupt.set(Thread.interrupted()));
              Thread.currentThread().interrupt();
            });

    awaitResult(firstRun.completion);
    awaitResult(nextRun[0].completion);
    assertThat(sawInterrupt).isFalse();
  }

  @Test
  void exceptionFromPartitionIsFatal() {
    FakePartition partition = startPartition();
    FakeRun blockedRun = partition.submit("type", "key", release::await);

    blockedRun.completion.complete(null);
    release.countDown();

    waitUntil("the failure is reported", () -> !fatalErrors.isEmpty());
    assertThat(fatalErrors.remove()).hasMessage("a run was completed twice");
  }

  /** Uses more slow keys than threads, and enough that their whole key type becomes isolated. */
  private void checkOtherKeysProceed(int slowKeyCount, FakeRun.Body slowBody) {
    FakePartition partition = startPartition();
    FakePartition otherPartition = new FakePartition(scheduler);
    List<FakeRun> slowRuns =
        IntStream.range(0, slowKeyCount)
            .mapToObj(index -> partition.submit("type", "slow-" + index, slowBody))
            .toList();

    awaitResult(partition.submit("other-type", "fast", () -> {}).completion);
    runFast(partition, "fast");
    runFast(otherPartition, "fast");

    assertThat(slowRuns).allMatch(run -> run.wasDetached && !run.completion.isDone());
    assertThat(slowRuns.getLast().wasDetachedBeforeStart).isTrue();
    release.countDown();
    slowRuns.forEach(run -> awaitResult(run.completion));
  }

  private FakePartition startPartition() {
    return startPartition(Conditions.TIMEOUT);
  }

  private FakePartition startPartition(Duration handlerTimeout) {
    scheduler = new ThreadedWorkerScheduler(1, handlerTimeout, fatalErrors::add);
    return new FakePartition(scheduler);
  }

  private static FakeRun runFast(FakePartition partition, String key) {
    FakeRun run = partition.submit("type", key, () -> {});
    awaitResult(run.completion);
    return run;
  }

  private static FakeRun runUntilDetached(FakePartition partition, String key) {
    CountDownLatch mayFinish = new CountDownLatch(1);
    FakeRun run = partition.submit("type", key, mayFinish::await);
    waitUntil("the run is detached", () -> run.wasDetached);
    mayFinish.countDown();
    awaitResult(run.completion);
    return run;
  }

  private static void isolateTypeAsCpuBound(FakePartition partition) {
    for (int index = 0; index < 5; index++) {
      AtomicBoolean mayFinish = new AtomicBoolean();
      FakeRun run = partition.submit("type", "key-" + index, () -> spinUntil(mayFinish::get));
      waitUntil("the run is detached", () -> run.wasDetached);
      mayFinish.set(true);
      awaitResult(run.completion);
    }
  }

  private static void readUntilClosed(Socket socket) {
    try {
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // The test has closed the socket.
    }
  }

  private void spinUntilReleased() {
    spinUntil(() -> release.getCount() == 0);
  }

  private static void spinUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Thread.onSpinWait();
    }
  }
}
