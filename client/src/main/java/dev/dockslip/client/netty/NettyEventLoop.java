package dev.dockslip.client.netty;

import dev.dockslip.protocol.transport.EventLoop;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One daemon thread that runs tasks and socket I/O. Tasks that arrive after {@link #close} are
 * dropped.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyEventLoop.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  /**
   * A connection that its {@link BufferBudget} closes frees its memory in a later task. Tasks run
   * between polls, so this bounds what closed connections hold.
   */
  private static final int MAX_EVENTS_PER_POLL = 32;

  private final EventLoopGroup group;
  private final io.netty.channel.EventLoop delegate;
  private final Consumer<Throwable> failureHandler;

  /**
   * Creates a loop that logs what its tasks and connection listeners throw. An {@link
   * OutOfMemoryError} goes to the uncaught exception handler instead.
   */
  public NettyEventLoop(String threadName) {
    this(threadName, NettyEventLoop::reportFailure);
  }

  /**
   * Creates a loop.
   *
   * @param failureHandler receives, on the loop, what a task or connection listener throws
   */
  public NettyEventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(threadName, /* daemon= */ true),
            Epoll.isAvailable()
                ? EpollIoHandler.newFactory(
                    MAX_EVENTS_PER_POLL, DefaultSelectStrategyFactory.INSTANCE)
                : NioIoHandler.newFactory());
    delegate = group.next();
  }

  @Override
  public void execute(Runnable task) {
    try {
      delegate.execute(() -> runTask(task));
    } catch (RejectedExecutionException exception) {
      LOGGER.trace("Dropped a task because the event loop is closed", exception);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      var unused = delegate.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException exception) {
      LOGGER.trace("Dropped a scheduled task because the event loop is closed", exception);
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  /** Returns whether the caller runs on this loop's thread. */
  public boolean isCurrentThread() {
    return delegate.inEventLoop();
  }

  /**
   * Runs the queued tasks, closes every connection and stops the thread. Waits for that, unless it
   * is called on the loop.
   */
  @Override
  public void close() {
    // Once the shutdown has started, Netty closes the channels before it runs the queued tasks.
    execute(
        () -> {
          var unused = group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        });
    if (!isCurrentThread()) {
      var unused = group.terminationFuture().awaitUninterruptibly();
    }
  }

  EventLoopGroup getGroup() {
    return group;
  }

  /** Runs {@code task} now, and passes what it throws to the failure handler. */
  void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }

  private static void reportFailure(Throwable failure) {
    Thread thread = Thread.currentThread();
    if (failure instanceof OutOfMemoryError) {
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    } else {
      LOGGER.error("Task failed on event loop {}", thread.getName(), failure);
    }
  }
}
