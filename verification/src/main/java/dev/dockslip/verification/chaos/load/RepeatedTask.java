package dev.dockslip.verification.chaos.load;

import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Repeats one step of a client on its own thread. An exception is a violation, and ends it. */
public final class RepeatedTask implements AutoCloseable {
  private final Thread thread;
  private volatile boolean isStopped;
  private volatile boolean isClosed;

  /** One iteration, which may block. */
  @FunctionalInterface
  public interface Step {
    void runStep() throws InterruptedException;
  }

  /** Starts a step every {@code interval}, or later if the previous one takes longer. */
  public RepeatedTask(
      String name, Duration interval, Step step, Violations.Reporter failureReporter) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(() -> repeatStep(name, interval, step, failureReporter));
  }

  /**
   * Lets the current step finish, and starts no other.
   *
   * @throws IllegalStateException if the step outlasts {@link Workload#PROGRESS_TIMEOUT}
   */
  public static void finishAll(List<RepeatedTask> tasks) {
    tasks.forEach(task -> task.isStopped = true);
    for (RepeatedTask task : tasks) {
      if (!RunClock.waitUntil(() -> !task.thread.isAlive(), Workload.PROGRESS_TIMEOUT)) {
        throw new IllegalStateException(
            task.thread.getName() + " did not finish within " + Workload.PROGRESS_TIMEOUT);
      }
    }
  }

  /** Interrupts the current step. */
  @Override
  public void close() {
    isClosed = true;
    isStopped = true;
    thread.interrupt();
  }

  private void repeatStep(
      String name, Duration interval, Step step, Violations.Reporter failureReporter) {
    try {
      while (!isStopped) {
        long nextStartUs = RunClock.computeDeadlineUs(interval);
        step.runStep();
        TimeUnit.MICROSECONDS.sleep(nextStartUs - RunClock.getTimeUs());
      }
    } catch (InterruptedException | RuntimeException exception) {
      if (!isClosed) {
        failureReporter.report(name + " ended", exception);
      }
    }
  }
}
