package dev.dockslip.server.scheduling;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.ClassInitializers;
import dev.dockslip.server.containment.GuardedThread;
import dev.dockslip.server.containment.HeapShare;
import dev.dockslip.server.containment.RunningInputs;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes runs on one thread, in a way that the {@link Watchdog} can observe. A run costs one
 * ordered store and one compare-and-set, which decides whether it ended or was found slow first.
 */
final class RunMonitor implements AutoCloseable {
  /** Called on the watchdog's thread, at most once per method. */
  interface Listener {
    /** The run is slow, and {@link #execute} will return false. */
    default void onSlowRun(HandlerRun run) {}

    /** The slow run is blocked, or has used so much CPU time that it may never end. */
    default void onUnboundedRun() {}

    /** The slow run's result is no longer needed. */
    default void onAbandonedRun() {}
  }

  /** The ticks after a run was first seen before it can count as slow. */
  private static final int MIN_SLOW_TICK_COUNT = 2;

  /** The ticks after which a run counts as blocking, even if its thread appears runnable. */
  private static final int MAX_TICK_COUNT = 50;

  private static final long SLOW_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long RUNAWAY_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long NO_RUN = 0;
  private static final long SLOW_RUN = -1;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final ThreadLocal<RunMonitor> OPEN_MONITOR = new ThreadLocal<>();

  private final Thread thread = Thread.currentThread();
  private final KernelThread kernelThread = KernelThread.getCurrent();
  private final GuardedThread guardedThread;
  private final PartitionWorker worker;
  private final RunningInputs.Slot slot;
  private final SlowRunPredictor predictor;
  private final Duration handlerTimeout;
  private final Listener listener;
  private final Consumer<RunMonitor> closeAction;

  /** The sequence number of the executing run, {@link #NO_RUN} or {@link #SLOW_RUN}. */
  private final AtomicLong state = new AtomicLong(NO_RUN);

  // Written by the monitored thread. The watchdog reads currentRun only after it has set SLOW_RUN.
  private long runCount;
  private @Nullable HandlerRun currentRun;

  // Guarded by this.
  private boolean mayInterrupt = true;
  private HeapShare.@Nullable Lease lease;
  private boolean isClosed;

  // Used by the watchdog only.
  private long observedState = NO_RUN;
  private int tickCount;
  private long startCpuNanos;
  private @Nullable RunClock clock;
  private boolean isUnbounded;
  private boolean isAbandoned;

  RunMonitor(
      PartitionWorker worker,
      SlowRunPredictor predictor,
      Duration handlerTimeout,
      RunningInputs.Slot slot,
      Listener listener,
      Consumer<RunMonitor> closeAction) {
    this.worker = worker;
    this.slot = slot;
    this.predictor = predictor;
    this.handlerTimeout = handlerTimeout;
    this.listener = listener;
    this.closeAction = closeAction;
    guardedThread = GuardedThread.guardMonitoredThread(handlerTimeout);
    OPEN_MONITOR.set(this);
  }

  /** Returns the run that the calling thread is executing, or null. */
  static @Nullable HandlerRun findCurrentRun() {
    RunMonitor monitor = OPEN_MONITOR.get();
    return monitor == null || monitor.state.get() == NO_RUN ? null : monitor.currentRun;
  }

  /** Executes {@code run}. Returns false if it was reported slow; no further run may follow. */
  boolean execute(HandlerRun run) {
    long sequence = ++runCount;
    currentRun = run;
    state.setRelease(sequence);
    guardedThread.beginCallback();
    slot.beginRun(run.getInputId(), run.getContentId(), run.isTrial());
    run.execute();
    slot.endRun();
    reportViolation(run, guardedThread.endCallback());
    boolean wasFast = state.compareAndSet(sequence, NO_RUN);
    if (!wasFast) {
      synchronized (this) {
        mayInterrupt = false;
      }
    }
    // An interrupt, ours or the handler's own, must not reach the engine or the next handler.
    var _ = Thread.interrupted();
    return wasFast;
  }

  /**
   * Returns whether a sample has found the run abandoned. Only {@link #interruptIfTimedOut} may
   * follow.
   */
  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Returns the run that was found slow, or null. */
  @Nullable HandlerRun getSlowRun() {
    return state.get() == SLOW_RUN ? currentRun : null;
  }

  synchronized boolean hasLease() {
    return lease != null;
  }

  /** Charges the thread's allocations to {@code newLease}, and closes it with this monitor. */
  synchronized void holdLease(HeapShare.Lease newLease) {
    lease = newLease;
    if (isClosed) {
      newLease.close();
    } else {
      newLease.attachThread(guardedThread);
    }
  }

  /**
   * Takes one sample of an abandoned run, and returns whether no further one is needed. An
   * interrupt closes any channel that the thread uses, and fails a class initializer for good. That
   * would break other keys, so a run that has only lost its leader may finish within its timeout.
   */
  boolean interruptIfTimedOut() {
    synchronized (this) {
      if (!mayInterrupt) {
        return true;
      }
    }
    if (!sampleClock(requireNonNull(currentRun))
        || requireNonNull(clock).getActiveNanos() < TimeUnit.NANOSECONDS.convert(handlerTimeout)
        || ClassInitializers.isInitializingClass(thread)) {
      return false;
    }
    synchronized (this) {
      if (mayInterrupt) {
        thread.interrupt();
      }
    }
    return true;
  }

  /** Takes one sample. A run is reported slow only if {@code mayReport}. */
  void inspect(boolean mayReport) {
    long currentState = state.get();
    if (currentState != NO_RUN) {
      GuardedThread.requestSample();
    }
    if (currentState == SLOW_RUN) {
      inspectSlowRun(requireNonNull(currentRun), mayReport);
    } else if (currentState != observedState) {
      observedState = currentState;
      tickCount = 0;
      startCpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    } else if (currentState != NO_RUN && ++tickCount >= MIN_SLOW_TICK_COUNT && mayReport) {
      SlowRunCause cause = findCause();
      if (cause != null && state.compareAndSet(currentState, SLOW_RUN)) {
        HandlerRun run = requireNonNull(currentRun);
        predictor.recordSlowRun(run, cause);
        listener.onSlowRun(run);
      }
    }
  }

  /**
   * Returns null if the thread only waits for a core or for its partition's rows, which a
   * replacement would do too.
   */
  private @Nullable SlowRunCause findCause() {
    if (getUsedCpuNanos() >= SLOW_CPU_NANOS) {
      return SlowRunCause.CPU_BOUND;
    }
    return tickCount >= MAX_TICK_COUNT || isBlockedInHandler() ? SlowRunCause.BLOCKING : null;
  }

  private boolean isBlockedInHandler() {
    boolean wasReadingState = worker.isReadingState(thread.threadId());
    ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
    return info != null
        && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative())
        && !wasReadingState
        && !worker.isReadingState(thread.threadId());
  }

  private void inspectSlowRun(HandlerRun run, boolean mayReport) {
    if (run.isAbandoned()) {
      isAbandoned = true;
      listener.onAbandonedRun();
      return;
    }
    var _ = sampleClock(run);
    reportViolation(run, guardedThread.findCurrentViolation());
    if (mayReport
        && !isUnbounded
        && (getUsedCpuNanos() >= RUNAWAY_CPU_NANOS || isBlockedInHandler())) {
      isUnbounded = true;
      listener.onUnboundedRun();
    }
  }

  /** Returns false if no sample is due. */
  private boolean sampleClock(HandlerRun run) {
    if (clock == null) {
      clock = new RunClock(kernelThread, System.nanoTime());
    }
    if (!clock.takeSample(System.nanoTime(), guardedThread.isSuspended())) {
      return false;
    }
    run.setTimeoutExtension(clock.getWaitNanos());
    guardedThread.setTimeoutExtension(clock.getWaitNanos());
    return true;
  }

  private static void reportViolation(HandlerRun run, @Nullable Violation violation) {
    if (violation != null) {
      run.reportViolation(violation);
    }
  }

  private long getUsedCpuNanos() {
    return THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos;
  }

  @Override
  public void close() {
    OPEN_MONITOR.remove();
    synchronized (this) {
      isClosed = true;
      if (lease != null) {
        lease.close();
      }
    }
    slot.close();
    guardedThread.close();
    closeAction.accept(this);
  }
}
