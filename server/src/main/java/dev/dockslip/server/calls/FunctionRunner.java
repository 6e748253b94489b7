package dev.dockslip.server.calls;

import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.GuardedThread;
import dev.dockslip.server.containment.HeapShare;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs each attempt of a service function on a new platform thread, and interrupts it at its
 * timeout. Virtual threads are unsuitable: they are not preempted, and the JVM does not count their
 * allocations, which the resource guard needs.
 */
final class FunctionRunner {
  private static final AttemptResult NOT_STARTED =
      new AttemptResult.NotProcessed("the function did not start within its timeout", 0);
  private static final AttemptResult NO_MEMORY =
      new AttemptResult.NotProcessed(
          "the running attempts have used up their share of the heap", 0);

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("service-function-", 0).daemon().factory());

  /** Starting a platform thread blocks, which the event loop must not. */
  private final ExecutorService threadStarter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("service-function-starter").daemon().factory());

  private final ScheduledThreadPoolExecutor timeouts =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("service-function-timeouts").daemon().factory());

  private final Map<ServiceEndpoint.Local, HeapShare> heapShares = new ConcurrentHashMap<>();

  /** By call id. A function that ignores its interruption overlaps the next attempts. */
  private final Map<String, Integer> runningAttemptCounts = new ConcurrentHashMap<>();

  FunctionRunner() {
    timeouts.setRemoveOnCancelPolicy(true);
  }

  void startAttempt(
      ServiceEndpoint.Local endpoint,
      Duration timeout,
      String callId,
      byte[] request,
      Consumer<AttemptResult> callback) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The first result counts: after a conclusive violation, the function may never return.
    CompletableFuture<AttemptResult> result = new CompletableFuture<>();
    var _ = result.thenAccept(callback);
    Consumer<Violation> violationListener =
        violation -> result.complete(new AttemptResult.Violated(violation));
    Runnable attempt =
        () -> {
          HeapShare.Lease lease =
              heapShares.computeIfAbsent(endpoint, _ -> new HeapShare()).tryAcquireLease();
          if (lease == null) {
            result.complete(NO_MEMORY);
            return;
          }
          try (lease;
              GuardedThread thread = GuardedThread.guardCurrentThread(timeout, violationListener)) {
            lease.attachThread(thread);
            thread.beginCallback();
            AttemptResult functionResult = runAttempt(endpoint, callId, request, deadlineNanos);
            Violation violation = thread.endCallback();
            result.complete(violation == null ? functionResult : describeViolation(violation));
          }
        };
    threadStarter.execute(
        () -> {
          // The engine must learn before its own timeout that the function has not run.
          if (deadlineNanos - System.nanoTime() < timeout.toNanos() / 10) {
            result.complete(NOT_STARTED);
            return;
          }
          try {
            threads.execute(attempt);
          } catch (OutOfMemoryError | RejectedExecutionException failure) {
            result.complete(new AttemptResult.NotProcessed("cannot start a thread: " + failure, 0));
          }
        });
  }

  void close() {
    threadStarter.shutdownNow();
    threads.shutdownNow();
    timeouts.shutdownNow();
  }

  private static AttemptResult describeViolation(Violation violation) {
    return violation.isContention()
        ? new AttemptResult.Ambiguous(violation.error().toString(), 0)
        : new AttemptResult.Violated(violation);
  }

  private AttemptResult runAttempt(
      ServiceEndpoint.Local endpoint, String callId, byte[] request, long deadlineNanos) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      return NOT_STARTED;
    }
    Future<?> interruption =
        timeouts.schedule(Thread.currentThread()::interrupt, remainingNanos, TimeUnit.NANOSECONDS);
    boolean isOverlapping = runningAttemptCounts.merge(callId, 1, Integer::sum) > 1;
    try {
      AttemptResult result = AttemptResult.runFunction(endpoint, callId, request);
      boolean hasTimedOut = System.nanoTime() - deadlineNanos >= 0;
      return result instanceof AttemptResult.Refused(int status, _)
              && (isOverlapping || hasTimedOut)
          ? new AttemptResult.Ambiguous(
              "refused with status " + status + ", but an attempt that timed out may still run", 0)
          : result;
    } catch (Error error) {
      return new AttemptResult.Ambiguous(error.toString(), 0);
    } finally {
      interruption.cancel(false);
      runningAttemptCounts.computeIfPresent(callId, (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
