package dev.dockslip.server.calls;

import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.crash.InputIds;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.ClassInitializers;
import dev.dockslip.server.containment.GuardedThread;
import dev.dockslip.server.containment.HeapShare;
import dev.dockslip.server.containment.RunningInputs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each attempt of a service function on a virtual thread with a {@link CarrierThread} of its
 * own, and interrupts it at its timeout.
 */
final class FunctionRunner {
  private static final AttemptResult NOT_STARTED =
      new AttemptResult.NotProcessed("the function could not start in time", 0);
  private static final AttemptResult NO_MEMORY =
      new AttemptResult.NotProcessed(
          "the running attempts have used up their share of the heap", 0);

  /** How often a timeout checks whether the class initializer that delays it has ended. */
  private static final long INTERRUPT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Attempts that wait longer for a core could start together, and exceed their rate limit. */
  private static final long MAX_RATE_PERMIT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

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

  private record Resources(HeapShare heapShare, CpuLimiter cpuLimiter) {}

  private final Map<ServiceEndpoint.Local, Resources> resources = new ConcurrentHashMap<>();
  private final Set<CarrierThread> carriers = ConcurrentHashMap.newKeySet();

  /** By call id. A function that ignores its interruption overlaps the next attempts. */
  private final Map<String, List<Attempt>> runningAttempts = new ConcurrentHashMap<>();

  private final RunningInputs runningInputs;

  FunctionRunner(RunningInputs runningInputs) {
    this.runningInputs = runningInputs;
    timeouts.setRemoveOnCancelPolicy(true);
  }

  void startAttempt(
      ServiceEndpoint.Local endpoint,
      Duration timeout,
      String callId,
      byte[] request,
      ResponseReceiver callback) {
    Attempt attempt = new Attempt(endpoint, timeout, callId, request, callback);
    var _ = attempt.result.thenAccept(callback);
    threadStarter.execute(
        () -> {
          try {
            threads.execute(attempt::runOnCarrier);
          } catch (OutOfMemoryError | RejectedExecutionException failure) {
            attempt.result.complete(
                new AttemptResult.NotProcessed("cannot start a thread: " + failure, 0));
          }
        });
  }

  /** Forgets {@code endpoint}. Its attempts in progress keep their resources. */
  void removeEndpoint(ServiceEndpoint endpoint) {
    if (endpoint instanceof ServiceEndpoint.Local local) {
      resources.remove(local);
    }
  }

  void close() {
    threadStarter.shutdownNow();
    threads.shutdown();
    timeouts.shutdownNow();
    carriers.forEach(CarrierThread::interruptTask);
  }

  /** An interrupt inside a class initializer would fail all later attempts on this node. */
  private void interruptFunction(Thread thread) {
    if (ClassInitializers.isInitializingClass(thread)) {
      var _ =
          timeouts.schedule(
              () -> interruptFunction(thread), INTERRUPT_RETRY_NANOS, TimeUnit.NANOSECONDS);
    } else {
      thread.interrupt();
    }
  }

  private static AttemptResult describeViolation(Violation violation) {
    return violation.isContention()
        ? new AttemptResult.Ambiguous(violation.error().toString(), 0)
        : new AttemptResult.Violated(violation);
  }

  private final class Attempt {
    /** The first result counts: after a conclusive violation, the function may never return. */
    final CompletableFuture<AttemptResult> result = new CompletableFuture<>();

    private final ServiceEndpoint.Local endpoint;
    private final Duration timeout;
    private final String callId;
    private final byte[] request;
    private final ResponseReceiver receiver;
    private final long deadlineNanos;

    /** A longer wait for a core would leave the function too little time. */
    private final long startDeadlineNanos;

    private final Resources shared;
    private volatile @Nullable GuardedThread guardedThread;

    Attempt(
        ServiceEndpoint.Local endpoint,
        Duration timeout,
        String callId,
        byte[] request,
        ResponseReceiver receiver) {
      this.receiver = receiver;
      this.endpoint = endpoint;
      this.timeout = timeout;
      this.callId = callId;
      this.request = request;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
      startDeadlineNanos = deadlineNanos - timeout.toNanos() / 2;
      shared =
          resources.computeIfAbsent(
              endpoint, _ -> new Resources(new HeapShare(), new CpuLimiter()));
    }

    void runOnCarrier() {
      // A retry would leave one more thread in a loop that has no poll.
      for (Attempt earlier : runningAttempts.getOrDefault(callId, List.of())) {
        Violation violation = earlier.findViolation();
        if (violation != null) {
          result.complete(new AttemptResult.Violated(violation));
          return;
        }
      }
      long carrierId = Thread.currentThread().threadId();
      CarrierThread carrier =
          new CarrierThread(
              () -> runGuarded(carrierId), this::isRunnable, () -> findViolation() != null);
      carriers.add(carrier);
      try {
        // The engine must learn before its own timeout that the function has not run.
        if (deadlineNanos - System.nanoTime() >= timeout.toNanos() / 10
            && tryAcquirePermits(carrier)) {
          carrier.runTask(shared.cpuLimiter());
        } else {
          result.complete(NOT_STARTED);
        }
      } finally {
        carriers.remove(carrier);
      }
    }

    /** Acquires a core while the permit of the rate limit is recent. */
    private boolean tryAcquirePermits(CarrierThread carrier) {
      CpuLimiter limiter = shared.cpuLimiter();
      if (!receiver.hasRateLimit()) {
        return limiter.tryAcquirePermit(carrier, startDeadlineNanos);
      }
      while (!limiter.tryAcquirePermit(carrier, System.nanoTime() + MAX_RATE_PERMIT_AGE_NANOS)) {
        if (!limiter.tryAcquirePermit(carrier, startDeadlineNanos)) {
          return false;
        }
        limiter.releasePermit(carrier);
        if (!tryRenewRatePermit()) {
          return false;
        }
      }
      return true;
    }

    private boolean tryRenewRatePermit() {
      try {
        receiver
            .renewRatePermit()
            .get(startDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        return true;
      } catch (InterruptedException | ExecutionException | TimeoutException _) {
        return false;
      }
    }

    /** A function that runs may return a response. One that is interrupted must run to end. */
    private boolean isRunnable() {
      return receiver.hasMemory() || System.nanoTime() - deadlineNanos >= 0 || threads.isShutdown();
    }

    /** Returns the violation for which the running function has been asked to stop, or null. */
    private @Nullable Violation findViolation() {
      GuardedThread thread = guardedThread;
      Violation violation = thread == null ? null : thread.findCurrentViolation();
      return violation == null || violation.isContention() ? null : violation;
    }

    private void runGuarded(long carrierId) {
      HeapShare.Lease lease = shared.heapShare().tryAcquireLease();
      if (lease == null) {
        result.complete(NO_MEMORY);
        return;
      }
      Consumer<Violation> violationListener =
          violation -> result.complete(new AttemptResult.Violated(violation));
      try (lease;
          GuardedThread thread =
              GuardedThread.guardCurrentThread(carrierId, timeout, violationListener)) {
        lease.attachThread(thread);
        guardedThread = thread;
        thread.beginCallback();
        AttemptResult functionResult = runFunction();
        Violation violation = thread.endCallback();
        result.complete(violation == null ? functionResult : describeViolation(violation));
      }
    }

    private AttemptResult runFunction() {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0 || !receiver.tryStartSending()) {
        return NOT_STARTED;
      }
      Thread thread = Thread.currentThread();
      Future<?> interruption;
      try {
        interruption =
            timeouts.schedule(
                () -> interruptFunction(thread), remainingNanos, TimeUnit.NANOSECONDS);
      } catch (RejectedExecutionException _) {
        return new AttemptResult.NotProcessed("the node is stopping", 0);
      }
      boolean isOverlapping =
          runningAttempts
                  .merge(
                      callId,
                      List.of(this),
                      (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).toList())
                  .size()
              > 1;
      try (RunningInputs.Slot slot = runningInputs.acquireSlot()) {
        slot.beginRun(InputIds.computeCallId(callId), 0, receiver.isTrial());
        AttemptResult functionResult = AttemptResult.runFunction(endpoint, callId, request);
        boolean hasTimedOut = System.nanoTime() - deadlineNanos >= 0;
        return functionResult instanceof AttemptResult.Refused(int status, _)
                && (isOverlapping || hasTimedOut)
            ? new AttemptResult.Ambiguous(
                "refused with status " + status + ", but an attempt that timed out may still run",
                0)
            : functionResult;
      } catch (Error error) {
        return new AttemptResult.Ambiguous(error.toString(), 0);
      } finally {
        interruption.cancel(false);
        runningAttempts.computeIfPresent(
            callId,
            (_, attempts) ->
                attempts.size() == 1
                    ? null
                    : attempts.stream().filter(other -> !equals(other)).toList());
      }
    }
  }
}
