package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.server.Conditions;
import dev.dockslip.server.containment.RunningInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Takes the watchdog's samples by hand, while a run is blocked. */
class RunMonitorTest implements RunMonitor.Listener {
  private final FakePartition partition = new FakePartition(_ -> () -> {});
  private final CountDownLatch release = new CountDownLatch(1);
  private final List<HandlerRun> slowRuns = new ArrayList<>();
  private Thread handlerThread;
  private RunMonitor monitor;

  @BeforeEach
  void startBlockedRun() {
    CompletableFuture<RunMonitor> openedMonitor = new CompletableFuture<>();
    handlerThread =
        Thread.ofPlatform()
            .start(
                () -> {
                  try (RunMonitor opened =
                      new RunMonitor(
                          partition,
                          new SlowRunPredictor(),
                          Conditions.TIMEOUT,
                          RunningInputs.DISABLED.acquireSlot(),
                          this,
                          _ -> {})) {
                    opened.execute(
                        new FakeRun(
                            "type",
                            "key",
                            () -> {
                              openedMonitor.complete(opened);
                              release.await();
                            }));
                  }
                });
    monitor = openedMonitor.join();
    waitUntil("the run blocks", () -> handlerThread.getState() == Thread.State.WAITING);
  }

  @AfterEach
  void releaseRun() throws InterruptedException {
    release.countDown();
    handlerThread.join();
  }

  @Test
  void runThatWaitsForStateIsSlowOnlyOnceItBlocksInTheHandler() {
    partition.readingThread = handlerThread;
    takeSamples(40);
    assertThat(slowRuns).isEmpty();

    partition.readingThread = null;
    takeSamples(1);
    assertThat(slowRuns).hasSize(1);
  }

  @Test
  void runThatKeepsReadingStateIsSlowAtTheTickLimit() {
    partition.readingThread = handlerThread;
    takeSamples(51);
    assertThat(slowRuns).hasSize(1);
  }

  @Override
  public void onSlowRun(HandlerRun run) {
    slowRuns.add(run);
  }

  private void takeSamples(int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      monitor.inspect(/* mayReport= */ true);
    }
  }
}
