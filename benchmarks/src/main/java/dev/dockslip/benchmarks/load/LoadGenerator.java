package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.protocol.Placement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phases of a benchmark, one after another. A phase ends once all its events have been
 * acknowledged and their emits consumed, so that no phase inherits a backlog.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final Workload workload;
  private final EmitChecker emitChecker;
  private final Violations violations;
  private final int maxRateInFlightCount;
  private final List<Sender> senders;
  private final ExecutorService senderThreads;
  private final EmitReader emitReader;
  private volatile @Nullable Phase currentPhase;
  private int sentCount;

  /** Connects. {@code maxRateInFlightCount} events are kept in flight at {@link Rate#MAX}. */
  public LoadGenerator(
      Placement placement,
      IntFunction<EventSubmitter> submitterFactory,
      Function<Consumer<Progress>, EmitReader> readerFactory,
      Workload workload,
      EmitChecker emitChecker,
      Violations violations,
      int senderCount,
      int maxRateInFlightCount) {
    this.workload = workload;
    this.emitChecker = emitChecker;
    this.violations = violations;
    this.maxRateInFlightCount = maxRateInFlightCount;
    senders =
        IntStream.range(0, senderCount)
            .mapToObj(
                index ->
                    new Sender(
                        submitterFactory.apply(index),
                        placement,
                        workload,
                        violations,
                        index,
                        senderCount))
            .toList();
    senderThreads = createThreads("bench-sender-", senderCount);
    emitReader = readerFactory.apply(this::consumeEmit);
  }

  /** Returns the number of events that the finished phases have sent. */
  public int getSentCount() {
    return sentCount;
  }

  /** Sends one event to every key. */
  public void preloadKeys() throws InterruptedException {
    Schedule schedule =
        new Schedule.ClosedLoop(
            maxRateInFlightCount, Long.MAX_VALUE, workload.getKeyIndexes().length);
    Phase phase =
        new Phase(sentCount, schedule, /* warmUpNanos= */ Long.MAX_VALUE, /* measuredNanos= */ 0);
    drainPhase(phase, startPhase(phase));
  }

  /**
   * Offers its keys' share of {@code rate} for {@code warmUp} and {@code duration} without a break,
   * and measures the latter.
   *
   * @param serverProcesses whose CPU time counts; empty if they are on other machines
   */
  public Observation measureRate(
      Rate rate, Duration warmUp, Duration duration, List<ProcessHandle> serverProcesses)
      throws InterruptedException {
    long endNanos = warmUp.plus(duration).toNanos();
    int maxCount = Integer.MAX_VALUE - sentCount;
    Schedule schedule =
        rate.isMax()
            ? new Schedule.ClosedLoop(maxRateInFlightCount, endNanos, maxCount)
            : new Schedule.OpenLoop(
                Math.max(1, (int) Math.round(rate.eventsPerSecond() * workload.getEventShare())),
                endNanos,
                maxCount);
    Phase phase = new Phase(sentCount, schedule, warmUp.toNanos(), duration.toNanos());
    List<Future<?>> sendings = startPhase(phase);
    Thread.sleep(warmUp);
    Meter meter = new Meter(phase, serverProcesses);
    for (long remaining = duration.toNanos();
        remaining > 0;
        remaining = endNanos - phase.getElapsedNanos()) {
      meter.sampleBacklog();
      TimeUnit.NANOSECONDS.sleep(Math.min(remaining, POLL_INTERVAL.toNanos()));
    }
    Meter.Reading end = meter.takeReading();
    drainPhase(phase, sendings);
    return meter.summarize(
        end, rate.isMax() ? 0 : schedule.getDueCount(endNanos) - phase.acknowledgedCount.sum());
  }

  private List<Future<?>> startPhase(Phase phase) {
    currentPhase = phase;
    return senders.stream()
        .<Future<?>>map(sender -> senderThreads.submit(() -> sender.sendEvents(phase)))
        .toList();
  }

  private void drainPhase(Phase phase, List<Future<?>> sendings) throws InterruptedException {
    long progressCount = 0;
    long progressNanos = phase.getElapsedNanos();
    while (true) {
      checkRunning(emitReader.getTermination());
      sendings.forEach(LoadGenerator::checkRunning);
      long acknowledgedCount = phase.acknowledgedCount.sum();
      long emitCount = phase.emitCount.sum();
      if (phase.schedule.isFinalCount(acknowledgedCount)
          && emitCount >= acknowledgedCount
          && phase.pendingReminderCount.sum() <= 0) {
        sentCount += (int) acknowledgedCount;
        return;
      }
      if (acknowledgedCount + emitCount > progressCount) {
        progressCount = acknowledgedCount + emitCount;
        progressNanos = phase.getElapsedNanos();
      } else if (phase.getElapsedNanos() - progressNanos > STALL_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "no progress for %d s, after %d acknowledgements and %d emits of this phase"
                .formatted(STALL_TIMEOUT.toSeconds(), acknowledgedCount, emitCount));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void consumeEmit(Progress emit) {
    Phase phase = currentPhase;
    int sequence = emitChecker.checkEmit(emit);
    if (phase != null && sequence >= phase.firstSequence) {
      if (emit.marksReminder()) {
        phase.recordReminder(sequence);
      } else {
        phase.recordEmit(sequence);
      }
    } else if (sequence >= 0) {
      violations.add("emit " + emit + " arrived outside its phase");
    }
  }

  private static void checkRunning(Future<?> task) {
    if (task.state() == Future.State.FAILED) {
      throw new IllegalStateException(
          "the load failed: " + task.exceptionNow(), task.exceptionNow());
    }
  }

  static ExecutorService createThreads(String namePrefix, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }

  /** Disconnects, and waits until no thread uses the emit checker any more. */
  @Override
  public void close() {
    senders.forEach(Sender::close);
    senderThreads.shutdownNow();
    emitReader.close();
  }
}
