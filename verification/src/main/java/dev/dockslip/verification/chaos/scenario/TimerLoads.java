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
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Makes many timers due at once. */
final class TimerLoads {
  private static final String LOAD_NAME = "timers";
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
          context.cluster().startNodes();
          long recoveryUs = RunClock.getTimeUs();
          measurements.requireAtMost(
              "drain_ms",
              20_000,
              statistics -> (statistics.findFiringInterval(LOAD_NAME).endUs() - recoveryUs) / 1000);
          measurements.addFigure(
              "first_firing_ms",
              statistics ->
                  (statistics.findFiringInterval(LOAD_NAME).startUs() - recoveryUs) / 1000);
          addLatencyAfterCatchUp();
          // The live load has to outlast the storm. The checkers report timers that never fire.
          HistoryRecorder recorder = context.run().getRecorder();
          var _ =
              RunClock.waitUntil(
                  () -> !recorder.hasArmedTimer(firstKey), Workload.PROGRESS_TIMEOUT);
        });
    measurements.requireAtLeast(
        "overdue_timer_count",
        timerCount,
        statistics -> statistics.countAcknowledgedBefore(LOAD_NAME, outageStartUs));
    measurements.requireAtMost(
        "live_p99_ms",
        ScenarioContext.MAX_P99_MS,
        statistics ->
            statistics.computeP99Ms(Workload.LIVE_LOAD, statistics.findFiringInterval(LOAD_NAME)));
  }

  /** Separates the delay that timers cause from that of the inputs held during the outage. */
  private void addLatencyAfterCatchUp() {
    context.sleepScaled(5);
    context.awaitCatchUp();
    long startUs = RunClock.getTimeUs();
    long minEndUs = context.sleepScaled(1).endUs();
    measurements.addFigure(
        "live_p99_after_catch_up_ms",
        statistics ->
            statistics.computeP99Ms(
                Workload.LIVE_LOAD,
                new Interval(
                    startUs,
                    Math.max(minEndUs, statistics.findFiringInterval(LOAD_NAME).endUs()))));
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
