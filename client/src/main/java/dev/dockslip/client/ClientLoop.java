package dev.dockslip.client;

import dev.dockslip.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of one client, its periodic tick, and the boundary between the loop and the user's
 * threads. Except where a class says otherwise, the client's state belongs to this loop.
 */
final class ClientLoop {
  static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** The limit on operations that users have started, and a separate one on their long polls. */
  static final int MAX_OPERATION_COUNT = 65_536;

  /** Work in progress, which has deadlines and ends with the client. */
  interface Activity {
    void onTick(long nowNanos);

    void onClientClose(DockslipException cause);

    /** Returns whether a closing client needs this activity for its last requests. */
    default boolean isTransport() {
      return false;
    }
  }

  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final SendPacer sendPacer;
  private final ClosedLoopDetector closedLoopDetector = new ClosedLoopDetector();
  private final Set<Runnable> flushActions = new LinkedHashSet<>();
  private final Set<Activity> activities = new LinkedHashSet<>();
  private final AtomicInteger operationCount = new AtomicInteger();
  private final AtomicInteger longPollCount = new AtomicInteger();
  private volatile @Nullable Thread thread;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile String closedMessage = "the client is closed";

  ClientLoop(EventLoop eventLoop, RandomGenerator random) {
    this.eventLoop = eventLoop;
    this.random = random;
    sendPacer = new SendPacer(eventLoop);
    eventLoop.execute(this::runTick);
  }

  RandomGenerator getRandom() {
    return random;
  }

  /** Returns a positive id that no other command has. */
  long createCommandId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** Returns a name that no other client will choose. */
  String createUniqueName() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  /** Thread-safe. */
  long getNanoTime() {
    return eventLoop.getNanoTime();
  }

  /** Thread-safe. After {@link #close}, {@code task} may never run. */
  void execute(Runnable task) {
    eventLoop.execute(task);
  }

  /** See {@link SendPacer#wakeSender}. */
  void wakeSender(Runnable sender) {
    sendPacer.wakeSender(sender);
  }

  void schedule(long delayNanos, Runnable task) {
    eventLoop.schedule(delayNanos, task);
  }

  /** Thread-safe. */
  ClosedLoopDetector getClosedLoopDetector() {
    return closedLoopDetector;
  }

  /** Has {@link #flushWrites} run {@code action}, until it is removed. */
  void addFlushAction(Runnable action) {
    flushActions.add(action);
  }

  void removeFlushAction(Runnable action) {
    flushActions.remove(action);
  }

  /** Sends the requests that wait in any {@link ScheduledWriter}. */
  void flushWrites() {
    if (!flushActions.isEmpty()) {
      List.copyOf(flushActions).forEach(Runnable::run);
    }
  }

  void addActivity(Activity activity) {
    activities.add(activity);
  }

  void removeActivity(Activity activity) {
    activities.remove(activity);
  }

  /**
   * Runs {@code operation} on the loop, and returns the future that it is to complete. Thread-safe.
   * The operation either runs before the activities are closed, or fails without running.
   */
  <T> CompletableFuture<T> startOperation(Consumer<CompletableFuture<T>> operation) {
    return startOperation(operation, /* maxWait= */ Duration.ZERO);
  }

  /** Starts an operation that a partition may hold for {@code maxWait}. Thread-safe. */
  synchronized <T> CompletableFuture<T> startOperation(
      Consumer<CompletableFuture<T>> operation, Duration maxWait) {
    AtomicInteger count = maxWait.isZero() ? operationCount : longPollCount;
    if (closed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    if (count.get() >= MAX_OPERATION_COUNT) {
      return CompletableFuture.failedFuture(
          new DockslipException(
              DockslipException.Reason.OVERLOADED,
              "the client has "
                  + MAX_OPERATION_COUNT
                  + (maxWait.isZero() ? " unanswered requests" : " requests that wait for emits")
                  + ", which is the limit"));
    }
    count.incrementAndGet();
    CompletableFuture<T> result = new CompletableFuture<>();
    var unused = result.whenComplete((value, failure) -> count.decrementAndGet());
    eventLoop.execute(() -> operation.accept(result));
    return result;
  }

  /** Returns a future that completes on the first tick after {@code delay}. Thread-safe. */
  CompletableFuture<Void> startDelay(Duration delay) {
    long endNanos = getNanoTime() + delay.toNanos();
    return startOperation(
        result ->
            addActivity(
                new Activity() {
                  @Override
                  public void onTick(long nowNanos) {
                    if (nowNanos - endNanos >= 0) {
                      removeActivity(this);
                      result.complete(null);
                    }
                  }

                  @Override
                  public void onClientClose(DockslipException cause) {
                    result.completeExceptionally(cause);
                  }
                }));
  }

  /** Starts {@code operation}, waits for it, and throws its failure on the calling thread. */
  <T> T awaitOperation(Supplier<CompletableFuture<T>> operation) {
    checkMayBlock();
    return awaitResult(operation.get());
  }

  /** Throws {@link IllegalStateException} on the loop, where waiting would be a deadlock. */
  void checkMayBlock() {
    if (Thread.currentThread().equals(thread)) {
      throw new IllegalStateException(
          "a callback on the client's event loop cannot block; use trySubmit or the Async methods");
    }
  }

  /** Ends every activity. Thread-safe and idempotent. */
  void close() {
    var unused = closeAfter(() -> CompletableFuture.completedFuture(null));
  }

  /** Like {@link #close}, for a client that cannot continue. Each failure has {@code reason}. */
  synchronized void abort(String reason) {
    if (!closed) {
      closedMessage = "the client has closed, since " + reason;
      close();
    }
  }

  /**
   * Ends every activity, and the transports only after {@code lastOperation}, which runs on the
   * loop. Thread-safe and idempotent.
   */
  synchronized CompletableFuture<Void> closeAfter(Supplier<CompletableFuture<Void>> lastOperation) {
    if (!closed) {
      closed = true;
      eventLoop.execute(
          () -> {
            try {
              closeActivities(/* includesTransports= */ false);
            } finally {
              var unused = lastOperation.get().thenRunAsync(this::terminate, eventLoop);
            }
          });
    }
    return termination.copy();
  }

  static <T> T awaitResult(CompletableFuture<T> result) {
    try {
      return result.get();
    } catch (InterruptedException exception) {
      throw restoreInterrupt();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof DockslipException cause) {
        throw new DockslipException(cause);
      }
      throw new IllegalStateException("operation failed unexpectedly", exception);
    }
  }

  /** Sets the thread's interrupt status, and returns the exception that reports it. */
  static DockslipException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new DockslipException(
        DockslipException.Reason.INTERRUPTED, "interrupted while waiting for the client");
  }

  private void terminate() {
    try {
      closeActivities(/* includesTransports= */ true);
    } finally {
      termination.complete(null);
    }
  }

  private void closeActivities(boolean includesTransports) {
    forEachActivity(
        activity -> {
          if (includesTransports || !activity.isTransport()) {
            activity.onClientClose(createClosedException());
            removeActivity(activity);
          }
        });
  }

  private void runTick() {
    thread = Thread.currentThread();
    if (!termination.isDone()) {
      eventLoop.schedule(TICK_INTERVAL.toNanos(), this::runTick);
      long nowNanos = getNanoTime();
      forEachActivity(activity -> activity.onTick(nowNanos));
    }
  }

  private void forEachActivity(Consumer<Activity> action) {
    for (Activity activity : List.copyOf(activities)) {
      if (activities.contains(activity)) {
        action.accept(activity);
      }
    }
  }

  private DockslipException createClosedException() {
    return new DockslipException(DockslipException.Reason.CLOSED, closedMessage);
  }
}
