package dev.dockslip.server.scheduling;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test's thread runs one task, while another thread is parked. */
class RunQueueTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicInteger deferralCount = new AtomicInteger();
  private final RunQueue<RunQueue.Task> queue =
      new RunQueue<>(nowNanos::get, deferralCount::incrementAndGet);
  private final RunQueue.Task runningTask = new RunQueue.Task();
  private final RunQueue.Task waitingTask = new RunQueue.Task();

  @AfterEach
  void closeQueue() {
    queue.close();
  }

  @Test
  void taskBehindAShortOneWakesNoThread() {
    var _ = startTaskAndParkThread();

    queue.add(waitingTask);
    queue.wakeForWaitingTask();

    assertThat(deferralCount).hasValue(2);
  }

  @Test
  void taskBehindABlockedOneWakesAThreadAtTheNextCheck() {
    CompletableFuture<RunQueue.Task> takenTask = startTaskAndParkThread();
    queue.add(waitingTask);

    nowNanos.addAndGet(RunQueue.MAX_WAIT_NANOS);
    queue.wakeForWaitingTask();

    assertThat(awaitResult(takenTask)).isSameAs(waitingTask);
    assertThat(deferralCount).hasValue(1);
  }

  @Test
  void taskBehindAUsuallyLongOneWakesAThreadAtOnce() {
    for (int count = 0; count < 4; count++) {
      queue.take(runningTask);
      nowNanos.addAndGet(2 * RunQueue.MAX_WAIT_NANOS);
      queue.finishTask(runningTask);
    }
    CompletableFuture<RunQueue.Task> takenTask = startTaskAndParkThread();

    queue.add(waitingTask);

    assertThat(awaitResult(takenTask)).isSameAs(waitingTask);
    assertThat(deferralCount).hasValue(0);
  }

  @Test
  void taskWakesAThreadIfNoneRuns() {
    CompletableFuture<RunQueue.Task> takenTask = startTaskAndParkThread();
    queue.finishTask(runningTask);

    queue.add(waitingTask);

    assertThat(awaitResult(takenTask)).isSameAs(waitingTask);
    assertThat(deferralCount).hasValue(0);
  }

  /** Returns the task that the parked thread takes. */
  private CompletableFuture<RunQueue.Task> startTaskAndParkThread() {
    assertThat(queue.take(runningTask)).isSameAs(runningTask);
    CompletableFuture<RunQueue.Task> takenTask = new CompletableFuture<>();
    Thread thread = Thread.ofPlatform().start(() -> takenTask.complete(queue.take(null)));
    waitUntil("the thread is parked", () -> queue.equals(LockSupport.getBlocker(thread)));
    return takenTask;
  }
}
