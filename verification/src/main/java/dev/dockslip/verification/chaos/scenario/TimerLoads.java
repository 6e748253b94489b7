package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.EventMix;
import dev.dockslip.verification.chaos.load.EventMixes;
import dev.dockslip.verification.chaos.load.Load;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Measurements;
import dev.dockslip.verification.chaos.run.Statistics;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Makes many timers due at once. */
final class TimerLoads {
  private static final String LOAD_NAME = "timers";
  private static final String PROBE_NAME = "probe";
  private static final int PROBE_EVENTS_PER_SECOND = 200;
  private static final long PROBE_WARM_UP_US = 3_000_000;
  private static final int NO_TEXTS = Integer.MAX_VALUE;
  private static final int TEXT_INTERVAL = 200;
  private static final int MAX_TEXTS_PER_SECOND = 1000;

  private final ScenarioContext context;
  private final Measurements measurements;

  TimerLoads(ScenarioContext context) {
    this.context = context;
    measurements = context.getMeasurements();
  }

  void runHealthyScenario() {
    Interval healthy = context.sleepScaled(20);
    measurements.requireAtMost(
        "timer_lateness_p99_ms", 99, statistics -> statistics.computeTimerLatenessP99Ms(healthy));

    int timerCount = context.chooseBySize(500_000, 3000);
    int firstKey = context.workload().allocateKeys(timerCount);
    long dueTimeUs = setTimers(firstKey, timerCount, Duration.ZERO, NO_TEXTS).startUs();
    RunClock.sleepUntil(dueTimeUs);
    context.sleepScaled(5);
    // Only the live load can show that the cluster was responsive while a timer was late.
    HistoryRecorder recorder = context.run().getRecorder();
    var _ = RunClock.waitUntil(() -> !recorder.hasArmedTimer(firstKey), Workload.PROGRESS_TIMEOUT);
    measurements.requireZero("late_timer_count", Statistics::countLateTimers);
    measurements.requireAtLeast(
        "burst_timer_count",
        timerCount,
        statistics -> statistics.countAcknowledgedBefore(LOAD_NAME, dueTimeUs));
    measurements.requireAtMost(
        "burst_ms",
        5000,
        statistics -> (statistics.findFiringInterval(LOAD_NAME).endUs() - dueTimeUs) / 1000);
  }

  void runStormScenario() {
    context
        .run()
        .getServices()
        .setBehavior(
            ServiceName.TEXTS,
            CheckedRun.NORMAL_SERVICE.withMaxRatePerSecond(MAX_TEXTS_PER_SECOND));
    int timerCount = context.chooseBySize(2_000_000, 3000);
    // The storm's keys come last, so that no other timer is taken for one of them.
    EventMix probeMix = createProbeMix();
    Runnable probe = () -> startProbe(probeMix);
    int firstKey = context.workload().allocateKeys(timerCount);
    Interval dueTimes =
        setTimers(
            firstKey, timerCount, Duration.ofSeconds(context.chooseBySize(5, 1)), TEXT_INTERVAL);
    long outageStartUs = dueTimes.startUs() - 500_000;
    RunClock.sleepUntil(outageStartUs);
    context.injectFault(
        timerCount + " timers become overdue while all nodes are down",
        () -> {
          context.cluster().getNodes().parallelStream().forEach(LocalNode::kill);
          RunClock.sleepUntil(dueTimes.endUs());
          long startUs = RunClock.getTimeUs();
          context.cluster().getNodes().forEach(LocalNode::start);
          var probeStart = CompletableFuture.runAsync(probe, Thread.ofPlatform()::start);
          context.cluster().awaitReady();
          requireRecovery(startUs, /* readyUs= */ RunClock.getTimeUs());
          probeStart.join();
          context.sleepScaled(5);
          context.awaitCatchUp();
          // The live load has to outlast the storm. The checkers report timers that never fire.
          HistoryRecorder recorder = context.run().getRecorder();
          var _ =
              RunClock.waitUntil(
                  () -> !recorder.hasArmedTimer(firstKey), Workload.PROGRESS_TIMEOUT);
          context.sleepScaled(1);
        });
    measurements.requireAtLeast(
        "overdue_timer_count",
        timerCount,
        statistics -> statistics.countAcknowledgedBefore(LOAD_NAME, outageStartUs));
  }

  private EventMix createProbeMix() {
    int keyCount = context.chooseBySize(10_000, 100);
    int firstKey = context.workload().allocateKeys(keyCount);
    return EventMixes.createStandard(
        IntStream.range(firstKey, firstKey + keyCount).toArray(), Duration.ofSeconds(1));
  }

  /** Starts a producer that has held no input during the outage, as soon as it can connect. */
  private void startProbe(EventMix mix) {
    Workload workload = context.workload();
    workload.startLoad(workload.openClient(), Load.of(PROBE_NAME, mix, PROBE_EVENTS_PER_SECOND));
  }

  /** No limit counts from the first firing, so deferring the storm gains nothing. */
  private void requireRecovery(long startUs, long readyUs) {
    ToLongFunction<Statistics> firstAcknowledgementUs =
        statistics -> statistics.findFirstAcknowledgementUs(startUs);
    ToLongFunction<Statistics> drainEndUs =
        statistics -> statistics.findFiringInterval(LOAD_NAME).endUs();
    ToLongFunction<Statistics> resendEndUs =
        statistics ->
            statistics.findBacklogEndUs(Workload.LIVE_LOAD, startUs, ScenarioContext.MAX_P99_MS);
    ToLongFunction<Statistics> catchUpEndUs =
        statistics ->
            Math.max(drainEndUs.applyAsLong(statistics), resendEndUs.applyAsLong(statistics));

    requireWithin("first_acknowledgement_ms", 6000, startUs, firstAcknowledgementUs);
    measurements.addFigure("ready_ms", _ -> (readyUs - startUs) / 1000);
    measurements.addFigure(
        "first_firing_ms",
        statistics -> (statistics.findFiringInterval(LOAD_NAME).startUs() - readyUs) / 1000);
    requireWithin("drain_ms", 20_000, readyUs, drainEndUs);
    requireWithin("resend_ms", 20_000, readyUs, resendEndUs);
    requireWithin("catch_up_ms", 45_000, startUs, catchUpEndUs);
    requireP99(
        "live_p99_ms", ScenarioContext.MAX_P99_MS, Workload.LIVE_LOAD, resendEndUs, drainEndUs);
    requireP99(
        "probe_p99_ms",
        250,
        PROBE_NAME,
        statistics -> firstAcknowledgementUs.applyAsLong(statistics) + PROBE_WARM_UP_US,
        catchUpEndUs);
  }

  private void requireWithin(
      String name, long maxMs, long startUs, ToLongFunction<Statistics> endUs) {
    measurements.requireAtMost(
        name, maxMs, statistics -> (endUs.applyAsLong(statistics) - startUs) / 1000);
  }

  /** The window lasts at least a second, also if {@code endUs} precedes {@code startUs}. */
  private void requireP99(
      String name,
      long maxMs,
      String load,
      ToLongFunction<Statistics> startUs,
      ToLongFunction<Statistics> endUs) {
    measurements.requireAtMost(
        name,
        maxMs,
        statistics -> {
          long firstUs = startUs.applyAsLong(statistics);
          long lastUs = Math.max(firstUs + 1_000_000, endUs.applyAsLong(statistics));
          return statistics.computeP99Ms(load, new Interval(firstUs, lastUs));
        });
  }

  /** Sets one timer on each of {@code timerCount} keys, and returns their due times. */
  private Interval setTimers(int firstKey, int timerCount, Duration spread, int textInterval) {
    int timersPerSecond = context.chooseBySize(100_000, 3000);
    Duration margin = Duration.ofSeconds(context.chooseBySize(8, 2));
    long firstDueTimeUs =
        RunClock.computeDeadlineUs(margin.plusSeconds(timerCount / timersPerSecond));
    Interval dueTimes =
        new Interval(firstDueTimeUs, firstDueTimeUs + TimeUnit.MICROSECONDS.convert(spread));
    Workload workload = context.workload();
    EventMix mix = EventMixes.createTimers(firstKey, dueTimes, textInterval);
    workload.startLoad(
        workload.openClient(), Load.of(LOAD_NAME, mix, timersPerSecond).withEventCount(timerCount));
    return dueTimes;
  }
}
