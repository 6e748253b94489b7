package dev.dockslip.server.scheduling;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.server.containment.RunningInputs;
import dev.dockslip.server.scheduling.IsolatedPool.Resource;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs partitions on a fixed number of platform threads, and keeps slow handlers off them.
 *
 * <p>A handler normally runs inline, on the thread that drives its partition. If the {@link
 * Watchdog} finds the run slow, a replacement thread detaches it and takes over the partition, and
 * the old thread leaves the pool when the handler returns. Runs that {@link SlowRunPredictor}
 * expects to be slow are detached before they start, and go to an {@link IsolatedPool}.
 */
public final class ThreadedWorkerScheduler implements WorkerScheduler {
  /** The isolated runs that may block at once. Further ones wait for a thread. */
  private static final int MAX_BLOCKING_RUN_COUNT = 1024;

  /** The threads inside runs that are not abandoned, above which no further thread is replaced. */
  private static final int MAX_HANDLER_THREAD_COUNT = 2 * MAX_BLOCKING_RUN_COUNT;

  // The bits of a partition's state. Neither is set while it is idle.
  private static final int SCHEDULED = 1;
  private static final int WOKEN = 2;

  private final Consumer<Throwable> fatalErrorHandler;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("worker-", 0).daemon().factory());

  private final RunQueue<Partition> runQueue;
  private final SlowRunPredictor predictor = new SlowRunPredictor();
  private final int threadCount;
  private final Watchdog watchdog;
  private final IsolatedPool blockingPool;
  private final IsolatedPool cpuBoundPool;
  private final IsolatedPool suspectPool;

  /** Starts {@code threadCount} workers and the watchdog. */
  public ThreadedWorkerScheduler(
      int threadCount, Duration handlerTimeout, Consumer<Throwable> fatalErrorHandler) {
    this(threadCount, handlerTimeout, RunningInputs.DISABLED, fatalErrorHandler);
  }

  /** Also records the running inputs in {@code runningInputs}. */
  public ThreadedWorkerScheduler(
      int threadCount,
      Duration handlerTimeout,
      RunningInputs runningInputs,
      Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    this.threadCount = threadCount;
    watchdog = new Watchdog(predictor, MAX_HANDLER_THREAD_COUNT, handlerTimeout, runningInputs);
    runQueue = new RunQueue<>(System::nanoTime, watchdog::resumeTicks);
    blockingPool = createPool(Resource.THREADS, MAX_BLOCKING_RUN_COUNT);
    cpuBoundPool = createPool(Resource.CORES, Math.max(1, threadCount / 2));
    suspectPool = createPool(Resource.THREADS, 1);
    startThread(() -> watchdog.inspectUntilInterrupted(runQueue::wakeForWaitingTask));
    for (int index = 0; index < threadCount; index++) {
      startThread(() -> drivePartitions(runQueue.take(null)));
    }
  }

  /** Returns the run whose handler is the caller, or null on any other thread. */
  public static @Nullable HandlerRun findCurrentRun() {
    return RunMonitor.findCurrentRun();
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public long getCurrentThreadId() {
    return Thread.currentThread().threadId();
  }

  @Override
  public Runnable register(PartitionWorker worker) {
    return new Partition(worker)::wake;
  }

  /**
   * Interrupts all handlers and stops all threads.
   *
   * @return false if a thread was still running after {@code timeout}
   */
  public boolean stop(Duration timeout) throws InterruptedException {
    runQueue.close();
    threads.shutdownNow();
    return threads.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private IsolatedPool createPool(Resource resource, int maxRunCount) {
    return new IsolatedPool(resource, maxRunCount, this::startThread, watchdog, predictor);
  }

  /** Returns null if {@code run} should execute inline. */
  private @Nullable IsolatedPool choosePool(HandlerRun run) {
    if (run.isSuspect()) {
      return suspectPool;
    }
    return switch (predictor.predictCause(run)) {
      case null -> watchdog.isRestricted(run) ? blockingPool : null;
      case CPU_BOUND -> cpuBoundPool;
      case BLOCKING -> blockingPool;
    };
  }

  private void startThread(Runnable task) {
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error failure) {
              fatalErrorHandler.accept(failure);
            }
          });
    } catch (RejectedExecutionException _) {
      // The scheduler has stopped.
    }
  }

  /** The body of a worker thread. Returns when the thread is replaced or the scheduler stops. */
  private void drivePartitions(@Nullable Partition firstPartition) {
    Partition partition = firstPartition;
    while (partition != null && partition.runBatch()) {
      runQueue.finishTask(partition);
      partition = runQueue.take(partition.tryBecomeIdle() ? null : partition);
    }
  }

  private final class Partition extends RunQueue.Task implements RunMonitor.Listener {
    private final PartitionWorker worker;
    private final AtomicInteger state = new AtomicInteger();

    Partition(PartitionWorker worker) {
      this.worker = worker;
    }

    void wake() {
      if (state.getAndSet(SCHEDULED | WOKEN) == 0) {
        runQueue.add(this);
      }
    }

    /** Returns false if the partition was woken since its batch began. */
    boolean tryBecomeIdle() {
      return state.compareAndSet(SCHEDULED, 0);
    }

    /** Runs handlers until the worker has none. Returns false if this thread was replaced. */
    boolean runBatch() {
      // An exchange, so that the batch sees whatever preceded the wake-up that it consumes.
      var _ = state.getAndSet(SCHEDULED);
      HandlerRun run = worker.poll();
      if (run == null) {
        return true;
      }
      try (RunMonitor monitor = watchdog.monitorCurrentThread(worker, this)) {
        for (; run != null; run = worker.poll()) {
          IsolatedPool pool = choosePool(run);
          if (pool != null) {
            worker.detach(run);
            pool.submit(worker, run);
            continue;
          }
          boolean wasFast = monitor.execute(run);
          worker.complete(run);
          if (!wasFast) {
            return false;
          }
        }
      }
      return true;
    }

    @Override
    public void onSlowRun(HandlerRun run) {
      // The task lives as long as its thread is a worker, so it must not retain the run.
      AtomicReference<@Nullable HandlerRun> slowRun = new AtomicReference<>(run);
      startThread(
          () -> {
            worker.detach(requireNonNull(slowRun.getAndSet(null)));
            drivePartitions(this);
          });
    }
  }
}
