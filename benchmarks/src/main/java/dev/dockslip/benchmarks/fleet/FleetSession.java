package dev.dockslip.benchmarks.fleet;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.fleet.verify.FleetLedger;
import dev.dockslip.benchmarks.fleet.verify.FleetVerifier;
import dev.dockslip.benchmarks.load.LatencyGoal;
import dev.dockslip.benchmarks.load.LoadGenerator;
import dev.dockslip.benchmarks.load.Measurement;
import dev.dockslip.benchmarks.load.Observation;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.resources.ResourceMonitor;
import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.benchmarks.verify.Violations;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The load generator and the verification of one fleet run, on any {@link FleetSystem}. */
public final class FleetSession implements AutoCloseable {
  record Counts(Map<String, Long> byName) {}

  private final FleetWorkload workload;
  private final FleetSystem system;
  private final Violations violations;
  private final FleetLedger ledger;
  private final LoadGenerator generator;
  private final PrintWriter progress;
  private final List<RateResult> results = new ArrayList<>();

  /** Connects. {@code inFlightCount} events are kept in flight in the preload and at saturation. */
  public FleetSession(
      FleetWorkload workload,
      FleetSystem system,
      int senderCount,
      int inFlightCount,
      PrintWriter progress,
      Violations violations) {
    this.progress = progress;
    this.workload = workload;
    this.system = system;
    this.violations = violations;
    ledger = new FleetLedger(workload, InstantSource.system(), violations);
    generator =
        new LoadGenerator(
            new FleetEventSource(workload, ledger),
            slot -> slot % senderCount,
            system::createSubmitter,
            recorder -> system.createEmitReader(emit -> ledger.checkEmit(emit, recorder)),
            violations,
            senderCount,
            inFlightCount);
  }

  /** Books shipments, together with the other generators, until the run has {@code keyCount}. */
  public void preloadKeys(int keyCount) throws InterruptedException {
    progress.printf("Preloading %,d keys%n", keyCount);
    long startNanos = System.nanoTime();
    generator.preloadKeys(workload.getGeneratorId().countOwnNumbers(keyCount));
    var _ = system.exchangeValues("preloaded-" + keyCount, Boolean.class, true);
    printElapsedTime(startNanos);
  }

  /** Measures one rate, as {@link LoadGenerator#measureRate} does. */
  public void measureRate(
      Rate rate, Duration warmUp, Duration duration, List<ServerProcess> servers)
      throws InterruptedException {
    progress.printf(
        "Rate %s from %s: %d s of warm-up, then %d s%n",
        rate, Instant.now(), warmUp.toSeconds(), duration.toSeconds());
    ResourceMonitor.Sampling sampling = ResourceMonitor.startSampling(servers, warmUp, duration);
    Observation observation = generator.measureRate(rate, warmUp, duration, servers);
    Measurement measurement =
        Measurement.mergeObservations(
            rate,
            LatencyGoal.EVERY_WINDOW,
            system.exchangeValues("rate-" + results.size(), Observation.class, observation));
    progress.printf(
        "  not verified yet: %,d events/s, commit p50 %.1f ms, p99 by window %s ms%n",
        measurement.eventsPerSecond(),
        measurement.commitP50Ms(),
        measurement.commitP99MsByWindow());
    progress.printf(
        "  this generator's longest call-free latency by second: %s ms%n",
        observation.callFreeMaxMicrosBySecond().stream().map(micros -> micros / 1_000).toList());
    long eventCount = measurement.eventsPerSecond() * duration.toSeconds();
    double eventsPerFiring = (double) eventCount / Math.max(1, measurement.firedTimerCount());
    results.add(
        new RateResult(
            measurement,
            Map.of("events_per_firing", Math.round(eventsPerFiring * 10) / 10.0),
            sampling.awaitUsage(measurement.eventsPerSecond())));
  }

  /** Verifies the run, and returns its results, which count only if there is no violation. */
  public List<RateResult> verifyRun(Path serviceLogDirectory)
      throws IOException, InterruptedException {
    progress.printf("Verifying %,d events%n", generator.getSentCount());
    long startNanos = System.nanoTime();
    Map<String, Long> counts =
        new FleetVerifier(ledger, serviceLogDirectory, system::createShipmentReader, violations)
            .verifyRun(generator.getSentCount(), workload.getReadBackInterval());
    Map<String, Number> totals = new LinkedHashMap<>();
    for (Counts each : system.exchangeValues("counts", Counts.class, new Counts(counts))) {
      counts
          .keySet()
          .forEach(
              name ->
                  totals.merge(
                      name,
                      requireNonNull(each.byName().get(name)),
                      (left, right) -> left.longValue() + right.longValue()));
    }
    printElapsedTime(startNanos);
    return results.stream().map(result -> result.addFigures(totals)).toList();
  }

  private void printElapsedTime(long startNanos) {
    progress.printf(
        "  took %d s%n", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
  }

  @Override
  public void close() {
    generator.close();
  }
}
