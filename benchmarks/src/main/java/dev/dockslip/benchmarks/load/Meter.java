package dev.dockslip.benchmarks.load;

import java.util.List;
import org.HdrHistogram.Histogram;

/** Follows the counters of a phase from the end of its warm-up, and computes its figures. */
final class Meter {
  private static final double MAX_SUSTAINED_P99_MS = 100;

  /** The counters at one moment. */
  record Reading(
      long elapsedNanos, long acknowledgedCount, long serverCpuNanos, long generatorCpuNanos) {}

  private final Phase phase;
  private final List<ProcessHandle> serverProcesses;
  private final Backlog commitBacklog = new Backlog();
  private final Backlog emitBacklog = new Backlog();
  private final Reading start;

  Meter(Phase phase, List<ProcessHandle> serverProcesses) {
    this.phase = phase;
    this.serverProcesses = serverProcesses;
    start = takeReading();
  }

  Reading takeReading() {
    long serverCpuNanos = serverProcesses.stream().mapToLong(Meter::readCpuNanos).sum();
    return new Reading(
        phase.getElapsedNanos(),
        phase.acknowledgedCount.sum(),
        serverCpuNanos,
        readCpuNanos(ProcessHandle.current()));
  }

  void sampleBacklog() {
    long dueCount = phase.schedule.getDueCount(phase.getElapsedNanos());
    commitBacklog.addSample(dueCount - phase.acknowledgedCount.sum());
    emitBacklog.addSample(dueCount - phase.emitCount.sum());
  }

  /** Computes the figures up to {@code end}, once the phase has drained. */
  Measurement summarize(Rate rate, Reading end, long unsentCount) {
    double elapsedNanos = (double) (end.elapsedNanos() - start.elapsedNanos());
    long eventCount = end.acknowledgedCount() - start.acknowledgedCount();
    double eventsPerSecond = eventCount * 1e9 / elapsedNanos;
    Histogram commitMicros = Phase.createHistogram();
    phase.commitMicrosByWindow.forEach(commitMicros::add);
    if (eventCount == 0 || commitMicros.getTotalCount() == 0) {
      throw new IllegalStateException(
          "at rate " + rate + ", no event was acknowledged or sent during the measurement");
    }
    double commitP99Ms = getMillis(commitMicros, 99);
    boolean isBacklogGrowing =
        commitBacklog.isGrowing(eventsPerSecond) || emitBacklog.isGrowing(eventsPerSecond);
    double cpuMicros = (end.serverCpuNanos() - start.serverCpuNanos()) / 1e3;
    return new Measurement(
        rate.toString(),
        Math.round(eventsPerSecond),
        getMillis(commitMicros, 50),
        commitP99Ms,
        getMillis(commitMicros, 99.9),
        getMillis(commitMicros, 100),
        phase.commitMicrosByWindow.stream()
            .mapToDouble(window -> getMillis(window, 99))
            .max()
            .orElseThrow(),
        getMillis(phase.callFreeCommitMicros, 50),
        getMillis(phase.callFreeCommitMicros, 99),
        getMillis(phase.emitMicros, 50),
        getMillis(phase.emitMicros, 99),
        getMillis(phase.sendDelayMicros, 99),
        unsentCount,
        isBacklogGrowing,
        !rate.isMax()
            && unsentCount == 0
            && !isBacklogGrowing
            && commitP99Ms <= MAX_SUSTAINED_P99_MS,
        serverProcesses.isEmpty() ? null : roundToHundredths(cpuMicros / eventCount),
        roundToHundredths((end.generatorCpuNanos() - start.generatorCpuNanos()) / elapsedNanos));
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IllegalStateException("process " + process.pid() + " has exited"))
        .toNanos();
  }

  private static double getMillis(Histogram micros, double percentile) {
    return roundToHundredths(micros.getValueAtPercentile(percentile) / 1e3);
  }

  private static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
