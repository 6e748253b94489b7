package dev.dockslip.benchmarks.fleet;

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
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The load generator and the verification of one fleet run, on any {@link FleetSystem}. */
public final class FleetSession implements AutoCloseable {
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

  /** Books a shipment in every slot. */
  public void preloadKeys() throws InterruptedException {
    progress.printf("Preloading %,d keys%n", workload.getKeyCount());
    long startNanos = System.nanoTime();
    generator.preloadKeys();
    printElapsedTime(startNanos);
  }

  /** Measures one rate, as {@link LoadGenerator#measureRate} does. */
  public void measureRate(
      Rate rate, Duration warmUp, Duration duration, List<ServerProcess> servers)
      throws InterruptedException {
    progress.printf(
        "Rate %s: %d s of warm-up, then %d s%n", rate, warmUp.toSeconds(), duration.toSeconds());
    ResourceMonitor.Sampling sampling = ResourceMonitor.startSampling(servers, warmUp, duration);
    Observation observation = generator.measureRate(rate, warmUp, duration, servers);
    Measurement measurement =
        Measurement.mergeObservations(rate, LatencyGoal.EVERY_WINDOW, List.of(observation));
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
    Map<String, Number> counts =
        new FleetVerifier(ledger, serviceLogDirectory, system::createShipmentReader, violations)
            .verifyRun(generator.getSentCount(), workload.getReadBackInterval());
    printElapsedTime(startNanos);
    return results.stream().map(result -> result.addFigures(counts)).toList();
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
