package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * An operating system process, and its event loop. All its threads stop when it is paused, and all
 * its pending tasks are lost when it is killed.
 */
public final class SimulatedProcess implements EventLoop {
  private final Simulator simulator;
  private final int id;
  private final String host;
  private final Consumer<Throwable> errorHandler;
  private final long nanoTimeOrigin;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean isAlive = true;
  private boolean isPaused;

  /** Starts a process on {@code host}, in which an uncaught exception is a fatal error. */
  public SimulatedProcess(Simulator simulator, String host) {
    this(simulator, host, error -> simulator.reportFatalError(host, error));
  }

  SimulatedProcess(Simulator simulator, String host, Consumer<Throwable> errorHandler) {
    this.simulator = simulator;
    this.id = simulator.allocateProcessId();
    this.host = host;
    this.errorHandler = errorHandler;
    // The origin of a monotonic clock is arbitrary, and may be negative.
    this.nanoTimeOrigin = simulator.getRandom().nextLong(-1L << 50, 1L << 50);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    simulator.schedule(delayNanos, () -> runTask(task));
  }

  @Override
  public long getNanoTime() {
    return nanoTimeOrigin + simulator.getNowNanos();
  }

  /** Returns a thread pool: each task runs after its own delay, so tasks overtake each other. */
  public Executor createThreadPool(LongSupplier delayNanos) {
    return task -> schedule(delayNanos.getAsLong(), task);
  }

  public String getHost() {
    return host;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Stops all threads, like {@code SIGSTOP}. The clocks keep running. */
  public void pause() {
    isPaused = true;
  }

  /** Runs the tasks that became due during the pause, in their original order. */
  public void resume() {
    isPaused = false;
    while (!isPaused && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  /** Ends the process. {@link SimulatedNetwork#killProcess} also ends its connections. */
  void kill() {
    isAlive = false;
    isPaused = false;
    deferredTasks.clear();
  }

  /** Runs {@code task} now, unless the process is paused or dead. */
  void runTask(Runnable task) {
    if (isPaused) {
      deferredTasks.add(task);
    } else if (isAlive) {
      simulator.setCurrentProcessId(id);
      try {
        task.run();
      } catch (RuntimeException | Error error) {
        errorHandler.accept(error);
      }
    }
  }
}
