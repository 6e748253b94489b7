package dev.dockslip.engine.replication;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.function.Consumer;

/** Runs the host's work on the event loop, until the host closes or fails. */
final class HostLoop implements EventLoop {
  private final ReplicationHost.Environment environment;
  private final Runnable shutdownTask;
  private boolean isStopped;

  /** Creates a loop that runs {@code shutdownTask} once, when it stops. */
  HostLoop(ReplicationHost.Environment environment, Runnable shutdownTask) {
    this.environment = environment;
    this.shutdownTask = shutdownTask;
  }

  @Override
  public long getNanoTime() {
    return environment.eventLoop().getNanoTime();
  }

  /** Runs {@code task} now, unless stopped. An exception means a broken invariant, and is fatal. */
  void runGuarded(Runnable task) {
    if (isStopped) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error cause) {
      fail(cause);
    }
  }

  /** Returns a callback that runs {@code callback} through {@link #runGuarded}. */
  <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> runGuarded(() -> callback.accept(value));
  }

  /** Runs {@code task} later. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    environment.eventLoop().execute(() -> runGuarded(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    environment.eventLoop().schedule(delayNanos, () -> runGuarded(task));
  }

  void fail(Throwable cause) {
    if (!isStopped) {
      stop();
      environment.fatalErrorHandler().accept(cause);
    }
  }

  void stop() {
    if (!isStopped) {
      isStopped = true;
      shutdownTask.run();
    }
  }

  boolean isStopped() {
    return isStopped;
  }
}
