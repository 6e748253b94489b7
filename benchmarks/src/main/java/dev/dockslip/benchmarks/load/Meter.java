package dev.dockslip.benchmarks.load;

import java.util.List;
import java.util.stream.IntStream;

/** Follows the counters of a phase from the end of its warm-up. */
final class Meter {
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

  /** Returns the observations up to {@code end}, once the phase has drained. */
  Observation summarize(Reading end, long unsentCount) {
    double elapsedNanos = (double) (end.elapsedNanos() - start.elapsedNanos());
    long eventCount = end.acknowledgedCount() - start.acknowledgedCount();
    if (eventCount == 0
        || phase.commitMicrosByWindow.stream().allMatch(window -> window.getTotalCount() == 0)) {
      throw new IllegalStateException("no event was acknowledged or sent during the measurement");
    }
    double eventsPerSecond = eventCount * 1e9 / elapsedNanos;
    double cpuMicros = (end.serverCpuNanos() - start.serverCpuNanos()) / 1e3;
    return new Observation(
        eventsPerSecond,
        phase.commitMicrosByWindow.stream().map(Latencies::copyOf).toList(),
        Latencies.copyOf(phase.callFreeCommitMicros),
        IntStream.range(0, phase.callFreeMaxMicrosBySecond.length())
            .mapToObj(phase.callFreeMaxMicrosBySecond::get)
            .toList(),
        Latencies.copyOf(phase.hubCommitMicros),
        Latencies.copyOf(phase.emitMicros),
        Latencies.copyOf(phase.sendDelayMicros),
        Latencies.copyOf(phase.timerLatenessMicros),
        unsentCount,
        commitBacklog.isGrowing(eventsPerSecond) || emitBacklog.isGrowing(eventsPerSecond),
        serverProcesses.isEmpty() ? null : cpuMicros / eventCount,
        (end.generatorCpuNanos() - start.generatorCpuNanos()) / elapsedNanos);
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IllegalStateException("process " + process.pid() + " has exited"))
        .toNanos();
  }
}
