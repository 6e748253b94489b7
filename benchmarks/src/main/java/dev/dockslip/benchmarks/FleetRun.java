package dev.dockslip.benchmarks;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.fleet.DockslipFleet;
import dev.dockslip.benchmarks.fleet.FleetSession;
import dev.dockslip.benchmarks.fleet.FleetSystem;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.load.Rendezvous;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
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
    workload = createWorkload(options);
  }

  static FleetWorkload createWorkload(BenchOptions options) {
    return new FleetWorkload(
        options.distribution.computeWeights(options.keyCount, options.variation),
        options.fleetTimersPerKey,
        options.fleet.getNominalRate(options.rates),
        options.seed,
        options.fleet,
        options.getGeneratorId());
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
    try (DockslipClient client = DockslipClient.connect(cluster.clientConfiguration())) {
      checkCluster(client);
      Rendezvous rendezvous = new Rendezvous(client, workload.getGeneratorId());
      rendezvous.checkEqualOptions(options.describeLoad());
      ClusterObserver observer = new ClusterObserver(client, cluster.localCluster());
      FleetSystem system =
          new DockslipFleet(
              cluster.clientConfiguration(),
              options.fleet,
              options.senderCount,
              workload.getGeneratorId(),
              rendezvous);
      try (FleetSession session =
          new FleetSession(
              workload, system, options.senderCount, options.inFlightCount, progress, violations)) {
        preloadKeys(session, observer);
        Optional<Restart> restart = cluster.scheduleRestart(options, progress, violations);
        for (Rate rate : options.rates) {
          session.measureRate(
              rate,
              Duration.ofSeconds(options.warmUpSeconds),
              Duration.ofSeconds(options.durationSeconds),
              cluster.listServers());
        }
        if (restart.isPresent()) {
          restart.get().awaitRecovery();
        }
        List<RateResult> results = session.verifyRun(directory.getServiceLogDirectory());
        rendezvous.mergeViolations(violations);
        return restart.map(each -> each.addFigures(results)).orElse(results);
      } catch (IllegalStateException failure) {
        String cause = observer.describeFailure(failure);
        violations.addCause(cause);
        rendezvous.announceFailure(cause);
        return List.of();
      }
    }
  }

  private void checkCluster(DockslipClient client) {
    client.checkKeyType(FleetApplication.RULES_QUERY.name());
    Outcome outcome;
    try (Producer producer = client.openProducer(ProducerSettings.anonymous())) {
      outcome = producer.submit(FleetApplication.RULES_QUERY, FleetApplication.RULES, true).join();
    }
    FleetRules rules =
        outcome
            .decodeReply(Codec.json(FleetRules.class))
            .orElseThrow(() -> new IllegalStateException("the rules query ended as " + outcome));
    if (!rules.equals(workload.getRules())) {
      throw new IllegalStateException(
          "the nodes' property %s is %s, but these options need %s"
              .formatted(
                  FleetApplication.RULES, rules.formatJson(), workload.getRules().formatJson()));
    }
    String key = workload.formatKey(0);
    if (client
        .getStateReader()
        .readValue(FleetApplication.SHIPMENTS, key, FleetApplication.STATE)
        .join()
        .isPresent()) {
      throw new IllegalStateException(
          "key " + key + " already has state; a run needs an empty cluster");
    }
  }

  private void preloadKeys(FleetSession session, ClusterObserver observer)
      throws InterruptedException {
    int grownNodeCount = options.fleet.getGrownNodeCount();
    if (grownNodeCount > 0) {
      session.preloadKeys(options.fleet.getInitialKeyCount());
      progress.printf("Waiting for %d nodes%n", grownNodeCount);
      observer.awaitGrowth(grownNodeCount, Duration.ofSeconds(options.warmUpSeconds));
    }
    session.preloadKeys(options.keyCount);
  }
}
