package dev.dockslip.benchmarks.load;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.EventSource;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phases of a benchmark, one after another. A phase ends once all its events have been
 * acknowledged and their emits consumed, so that no phase inherits a backlog.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final EventSource source;
  private final Violations violations;
  private final int maxRateInFlightCount;
  private final List<Sender> senders;
  private final ExecutorService senderThreads;
  private final EmitReader emitReader;
  private volatile @Nullable Phase currentPhase;
  private int sentCount;

  /** Connects. {@code maxRateInFlightCount} events are kept in flight at {@link Rate#MAX}. */
  public LoadGenerator(
      EventSource source,
      IntUnaryOperator senderIndexByKeyIndex,
      IntFunction<EventSubmitter> submitterFactory,
      Function<EmitRecorder, EmitReader> readerFactory,
      Violations violations,
      int senderCount,
      int maxRateInFlightCount) {
    this.source = source;
    this.violations = violations;
    this.maxRateInFlightCount = maxRateInFlightCount;
    senders =
        IntStream.range(0, senderCount)
            .mapToObj(
                index ->
                    new Sender(
                        submitterFactory.apply(index),
                        source,
                        keyIndex -> senderIndexByKeyIndex.applyAsInt(keyIndex) == index,
                        violations))
            .toList();
    senderThreads = createThreads("bench-sender-", senderCount);
    emitReader = readerFactory.apply(new PhaseRecorder());
  }

  /** Returns the number of events that the finished phases have sent. */
  public int getSentCount() {
    return sentCount;
  }

  /** Sends one event to each of the first {@code keyCount} keys that has had none. */
  public void preloadKeys(int keyCount) throws InterruptedException {
    Schedule schedule =
        new Schedule.ClosedLoop(maxRateInFlightCount, Long.MAX_VALUE, keyCount - sentCount);
    Phase phase =
        new Phase(sentCount, schedule, /* warmUpNanos= */ Long.MAX_VALUE, /* measuredNanos= */ 0);
    drainPhase(phase, startPhase(phase));
  }

  /**
   * Offers its keys' share of {@code rate} for {@code warmUp} and {@code duration} without a break,
   * and measures the latter.
   *
   * @param servers whose CPU time counts; empty if they are on other machines
   */
  public Observation measureRate(
      Rate rate, Duration warmUp, Duration duration, List<ServerProcess> servers)
      throws InterruptedException {
    long endNanos = warmUp.plus(duration).toNanos();
    int maxCount = Integer.MAX_VALUE - sentCount;
    Schedule schedule =
        rate.isMax()
            ? new Schedule.ClosedLoop(maxRateInFlightCount, endNanos, maxCount)
            : new Schedule.OpenLoop(
                Math.max(1, (int) Math.round(rate.eventsPerSecond() * source.getEventShare())),
                endNanos,
                maxCount);
    Phase phase = new Phase(sentCount, schedule, warmUp.toNanos(), duration.toNanos());
    List<Future<?>> sendings = startPhase(phase);
    Thread.sleep(warmUp);
    Meter meter = new Meter(phase, servers.stream().map(ServerProcess::process).toList());
    for (long remaining = duration.toNanos();
        remaining > 0;
        remaining = endNanos - phase.getElapsedNanos()) {
      meter.sampleBacklog();
      TimeUnit.NANOSECONDS.sleep(Math.min(remaining, POLL_INTERVAL.toNanos()));
    }
    Meter.Reading end = meter.takeReading();
    drainPhase(phase, sendings);
    source.awaitDueFirings();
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

  private final class PhaseRecorder implements EmitRecorder {
    @Override
    public void recordEmit(int sequence) {
      findPhase(sequence).ifPresent(phase -> phase.recordEmit(sequence));
    }

    @Override
    public void recordReminder(int sequence) {
      findPhase(sequence).ifPresent(phase -> phase.recordReminder(sequence));
    }

    @Override
    public void recordFiring(Duration lateness) {
      requireNonNull(currentPhase).recordFiring(lateness);
    }

    private Optional<Phase> findPhase(int sequence) {
      Phase phase = currentPhase;
      if (phase == null || sequence < phase.firstSequence) {
        violations.add("an emit of event " + sequence + " arrived outside its phase");
        return Optional.empty();
      }
      return Optional.of(phase);
    }
  }
}
