package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.fleet.DockslipFleet;
import dev.dockslip.benchmarks.fleet.FleetSession;
import dev.dockslip.benchmarks.fleet.FleetSystem;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the fleet workload. */
final class FleetRun implements WorkloadRun {
  private final BenchOptions options;
  private final PrintWriter progress;
  private final Violations violations;
  private final FleetWorkload workload;

  FleetRun(BenchOptions options, PrintWriter progress, Violations violations) {
    this.options = options;
    this.progress = progress;
    this.violations = violations;
    workload =
        new FleetWorkload(
            options.distribution.computeWeights(options.keyCount, options.variation),
            options.fleetTimersPerKey,
            options.fleet.getNominalRate(options.rates),
            options.seed,
            options.fleet);
  }

  @Override
  public Map<ServiceName, Behavior> getServiceBehaviors() {
    return workload.getServiceBehaviors();
  }

  @Override
  public void configureApplication(LocalClusterBuilder builder) {
    builder
        .applicationProvider(FleetApplication.class)
        .applicationProperty(FleetApplication.RULES, workload.getRules().formatJson());
  }

  @Override
  public List<RateResult> measureAndVerify(MeasuredCluster cluster, RunDirectory directory)
      throws IOException, InterruptedException {
    progress.println("The application's rules are " + workload.getRules().formatJson());
    FleetSystem system =
        new DockslipFleet(cluster.clientConfiguration(), options.fleet, options.senderCount);
    try (FleetSession session =
        new FleetSession(
            workload, system, options.senderCount, options.inFlightCount, progress, violations)) {
      session.preloadKeys();
      Optional<NodeRestart> restart = cluster.scheduleRestart(options, progress);
      for (Rate rate : options.rates) {
        session.measureRate(
            rate,
            Duration.ofSeconds(options.warmUpSeconds),
            Duration.ofSeconds(options.durationSeconds),
            cluster.listServers());
      }
      restart.ifPresent(NodeRestart::awaitReady);
      List<RateResult> results = session.verifyRun(directory.getServiceLogDirectory());
      return restart.map(each -> each.addFigures(results)).orElse(results);
    } catch (IllegalStateException failure) {
      violations.add(String.valueOf(failure.getMessage()));
      return List.of();
    }
  }
}
