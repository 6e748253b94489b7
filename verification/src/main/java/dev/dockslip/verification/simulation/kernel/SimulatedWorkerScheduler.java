package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.WorkerScheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Runs partitions as a thread pool may: after random delays, interleaved with the event loop
 * between any two calls, and with random handler runs detached.
 */
public final class SimulatedWorkerScheduler implements WorkerScheduler {
  /**
   * The timing of worker threads.
   *
   * @param maxWakeDelayMillis the upper bound of the time from a wake-up to the first poll
   * @param detachProbability the share of handler runs that are detached
   * @param maxDetachedMillis the upper bound of a detached run's duration
   */
  public record Settings(
      double maxWakeDelayMillis, double detachProbability, double maxDetachedMillis) {
    public static final Settings DEFAULT = new Settings(0.1, 0, 1);
  }

  /**
   * The CPU time of a worker, which gives a partition a capacity.
   *
   * @param runNanos the time of one inline handler run
   * @param logByteNanos the time per byte that the node logs, which models the engine's own work
   */
  public record Costs(long runNanos, long logByteNanos) {
    static final Costs NONE = new Costs(0, 0);
  }

  private static final double MIN_DELAY_MILLIS = 0.005;
  private static final double PREEMPTION_PROBABILITY = 0.25;

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final Settings settings;
  private final Supplier<Costs> costs;
  private final LongSupplier logBytes;

  /** Receives each run before it starts, with the id of its partition. */
  private final ObjIntConsumer<HandlerRun> runListener;

  /** Receives each detached run that a poll has abandoned, with the time since it was detached. */
  private final BiConsumer<HandlerRun, Duration> abandonmentListener;

  private long chargedLogBytes;
  private int runningLoopCount;

  SimulatedWorkerScheduler(
      Simulator simulator,
      SimulatedProcess process,
      Settings settings,
      Supplier<Costs> costs,
      LongSupplier logBytes,
      ObjIntConsumer<HandlerRun> runListener,
      BiConsumer<HandlerRun, Duration> abandonmentListener) {
    this.simulator = simulator;
    this.process = process;
    this.settings = settings;
    this.costs = costs;
    this.logBytes = logBytes;
    this.runListener = runListener;
    this.abandonmentListener = abandonmentListener;
  }

  @Override
  public Runnable register(PartitionWorker worker) {
    return new WorkerLoop(worker)::wake;
  }

  private final class WorkerLoop {
    private final PartitionWorker worker;
    private final Map<HandlerRun, Long> detachNanosByRun = new LinkedHashMap<>();

    /** A run that has exceeded its timeout can be abandoned while its result is in the mailbox. */
    private final Map<HandlerRun, Duration> durationsByCompletedRun = new LinkedHashMap<>();

    private boolean isRunning;
    private boolean isWoken;

    WorkerLoop(PartitionWorker worker) {
      this.worker = worker;
    }

    void wake() {
      isWoken = true;
      if (!isRunning) {
        isRunning = true;
        if (runningLoopCount++ == 0) {
          simulator.incrementCounter("worker.wake_ups");
        }
        long newLogBytes = logBytes.getAsLong() - chargedLogBytes;
        chargedLogBytes += newLogBytes;
        process.schedule(
            newLogBytes * costs.get().logByteNanos() + drawWakeDelayNanos(), this::pollWorker);
      }
    }

    private void pollWorker() {
      isWoken = false;
      HandlerRun run = worker.poll();
      reportAbandonedRuns();
      if (run == null) {
        simulator.incrementCounter("worker.rounds");
        isRunning = false;
        if (isWoken) {
          wake();
        } else {
          durationsByCompletedRun.clear();
        }
        runningLoopCount--;
        return;
      }
      runListener.accept(run, worker.getPartitionId());
      if (simulator.drawChance(settings.detachProbability())) {
        runDetached(run);
      } else {
        continueWith(
            () -> {
              run.execute();
              continueWith(
                  () -> {
                    worker.complete(run);
                    resumePolling(costs.get().runNanos());
                  });
            });
      }
    }

    /** Executes {@code run} before or after detaching it, and completes it after both. */
    private void runDetached(HandlerRun run) {
      simulator.incrementCounter("worker.runs_detached");
      boolean executesFirst = simulator.drawChance(0.5);
      if (executesFirst) {
        run.execute();
      }
      worker.detach(run);
      detachNanosByRun.put(run, simulator.getNowNanos());
      process.schedule(
          simulator.drawNanos(MIN_DELAY_MILLIS, settings.maxDetachedMillis()),
          () -> {
            if (!executesFirst) {
              run.execute();
            }
            scheduleStep(
                () -> {
                  Long detachNanos = detachNanosByRun.remove(run);
                  if (detachNanos != null) {
                    durationsByCompletedRun.put(
                        run, Duration.ofNanos(simulator.getNowNanos() - detachNanos));
                  }
                  worker.complete(run);
                });
          });
      resumePolling(/* runNanos= */ 0);
    }

    private void reportAbandonedRuns() {
      var completedRuns = durationsByCompletedRun.entrySet().iterator();
      while (completedRuns.hasNext()) {
        var entry = completedRuns.next();
        if (entry.getKey().isAbandoned()) {
          abandonmentListener.accept(entry.getKey(), entry.getValue());
          completedRuns.remove();
        }
      }

      var entries = detachNanosByRun.entrySet().iterator();
      while (entries.hasNext()) {
        var entry = entries.next();
        if (entry.getKey().isAbandoned()) {
          abandonmentListener.accept(
              entry.getKey(), Duration.ofNanos(simulator.getNowNanos() - entry.getValue()));
          entries.remove();
        }
      }
    }

    private void resumePolling(long runNanos) {
      process.schedule(1_000 + runNanos, this::pollWorker);
    }

    private void continueWith(Runnable step) {
      if (simulator.drawChance(PREEMPTION_PROBABILITY)) {
        process.schedule(simulator.drawNanos(MIN_DELAY_MILLIS, 0.2), step);
      } else {
        step.run();
      }
    }

    private void scheduleStep(Runnable step) {
      process.schedule(drawWakeDelayNanos(), step);
    }

    private long drawWakeDelayNanos() {
      return simulator.drawNanos(MIN_DELAY_MILLIS, settings.maxWakeDelayMillis());
    }
  }
}
