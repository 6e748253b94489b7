package dev.dockslip.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.http.BatchSubmitter;
import dev.dockslip.benchmarks.http.SingleEventSubmitter;
import dev.dockslip.benchmarks.kafka.KafkaPipeline;
import dev.dockslip.benchmarks.load.EmitRecorder;
import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.load.IdempotentSubmitter;
import dev.dockslip.benchmarks.load.LatencyGoal;
import dev.dockslip.benchmarks.load.LoadGenerator;
import dev.dockslip.benchmarks.load.ManyProducersSubmitter;
import dev.dockslip.benchmarks.load.Measurement;
import dev.dockslip.benchmarks.load.Observation;
import dev.dockslip.benchmarks.load.ProducerSubmitter;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.load.Rendezvous;
import dev.dockslip.benchmarks.load.SubscriptionReader;
import dev.dockslip.benchmarks.load.TimerBurst;
import dev.dockslip.benchmarks.resources.ResourceMonitor;
import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.benchmarks.secondary.SecondaryLoads;
import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.ExpectedResults;
import dev.dockslip.benchmarks.verify.RunVerifier;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the small workload, through any interface, alone or as one of several generators. */
final class SmallRun implements WorkloadRun {
  private final BenchOptions options;
  private final PrintWriter progress;
  private final Violations violations;
  private final List<RateResult> results = new ArrayList<>();

  SmallRun(BenchOptions options, PrintWriter progress, Violations violations) {
    this.options = options;
    this.progress = progress;
    this.violations = violations;
  }

  @Override
  public Map<ServiceName, Behavior> getServiceBehaviors() {
    return Map.of(
        ServiceName.PAYMENTS,
        Behavior.HEALTHY.withLatencyMs(options.variation.getServiceLatencyMs()));
  }

  @Override
  public void configureApplication(LocalClusterBuilder builder) {
    builder.applicationProvider(WorkloadApplication.class);
  }

  @Override
  public List<RateResult> measureAndVerify(MeasuredCluster cluster, RunDirectory directory)
      throws IOException, InterruptedException {
    ClientConfiguration clientConfiguration = cluster.clientConfiguration();
    try (DockslipClient client = DockslipClient.connect(clientConfiguration)) {
      if (RunVerifier.readState(client.getStateReader(), 0).join().isPresent()) {
        throw new IllegalStateException(
            "key " + Workload.formatKey(0) + " already has state; a run needs an empty cluster");
      }
      Workload workload = createWorkload(client.getPlacement());
      Rendezvous rendezvous = new Rendezvous(client, options.getGeneratorId());
      rendezvous.checkEqualOptions(options.describeLoad());
      EmitChecker emitChecker = new EmitChecker(workload, violations);
      SecondaryLoads secondaryLoads =
          new SecondaryLoads(options.secondary, client, workload, emitChecker, violations);
      int sentCount;
      try (KafkaPipeline kafka =
              options.clientInterface == BenchOptions.ClientInterface.KAFKA
                  ? new KafkaPipeline(
                      directory.getKafkaDirectory(), clientConfiguration.addresses(), workload)
                  : null;
          LoadGenerator generator =
              new LoadGenerator(
                  workload,
                  assignSenders(client.getPlacement(), workload.getShard()),
                  senderIndex ->
                      createSubmitter(
                          clientConfiguration,
                          cluster.localCluster(),
                          kafka,
                          workload.getShard().index() * options.senderCount + senderIndex),
                  recorder -> {
                    Consumer<Progress> listener =
                        secondaryLoads.wrapListener(emit -> checkEmit(emit, emitChecker, recorder));
                    return kafka == null
                        ? new SubscriptionReader(
                            clientConfiguration,
                            WorkloadApplication.getOutput(workload.getShard().index()),
                            listener)
                        : kafka.createReader(listener);
                  },
                  violations,
                  options.senderCount,
                  options.inFlightCount);
          TimerBurst burst =
              options.burstTimerCount == null
                  ? null
                  : new TimerBurst(clientConfiguration, options.burstTimerCount, violations)) {
        progress.printf("Preloading %,d keys%n", workload.getKeyIndexes().length);
        generator.preloadKeys(workload.getPreloadCount());
        if (burst != null) {
          burst.setTimers(Duration.ofSeconds(options.warmUpSeconds));
        }
        var _ = rendezvous.exchangeValues("preloaded", Boolean.class, true);
        Optional<Restart> restart = cluster.scheduleRestart(options, progress, violations);
        for (Rate rate : options.rates) {
          results.add(
              measureRate(generator, secondaryLoads, rendezvous, rate, cluster.listServers()));
        }
        restart.ifPresent(each -> results.set(0, each.addFigures(results).getFirst()));
        if (burst != null) {
          progress.printf("Timer burst: drained in %,d ms%n", burst.awaitDrain().toMillis());
        }
        sentCount = generator.getSentCount();
      } catch (IllegalStateException failure) {
        // A lost acknowledgement or emit shows as a stall, and a crashed node as a failed reading.
        String cause = new ClusterObserver(client, cluster.localCluster()).describeFailure(failure);
        violations.addCause(cause);
        rendezvous.announceFailure(cause);
        return List.of();
      }
      progress.printf("Verifying %,d events%n", sentCount);
      RunVerifier.verifyRun(
          new ExpectedResults(workload, sentCount),
          emitChecker,
          directory.getServiceLogDirectory(),
          client.getStateReader(),
          violations);
      rendezvous.mergeViolations(violations);
      return results;
    }
  }

  /** Returns the sender index of each key index, such that a partition has one sender. */
  private IntUnaryOperator assignSenders(Placement placement, Shard shard) {
    return keyIndex ->
        placement.findPartition(Workload.formatKey(keyIndex)).id()
            / shard.count()
            % options.senderCount;
  }

  private static void checkEmit(Progress emit, EmitChecker checker, EmitRecorder recorder) {
    int sequence = checker.checkEmit(emit);
    if (sequence < 0) {
      return;
    }
    if (emit.marksReminder()) {
      recorder.recordReminder(sequence);
    } else {
      recorder.recordEmit(sequence);
    }
  }

  private Workload createWorkload(Placement placement) {
    Shard shard =
        options.remote == null
            ? Shard.ALL_KEYS
            : new Shard(
                options.remote.generatorIndex,
                options.remote.generatorCount,
                key -> placement.findPartition(key).id());
    return new Workload(
        options.distribution, options.keyCount, options.seed, options.variation, shard);
  }

  private EventSubmitter createSubmitter(
      ClientConfiguration clientConfiguration,
      @Nullable LocalCluster cluster,
      @Nullable KafkaPipeline kafka,
      int senderIndex) {
    List<URI> httpUrls =
        cluster == null
            ? requireNonNull(options.remote).httpUrls
            : cluster.getNodes().stream().map(LocalNode::getHttpUrl).toList();
    return switch (options.clientInterface) {
      case JAVA ->
          options.producersPerSender == 1
              ? new ProducerSubmitter(clientConfiguration, senderIndex)
              : new ManyProducersSubmitter(
                  clientConfiguration, senderIndex, options.producersPerSender);
      case JAVA_SINGLE -> new IdempotentSubmitter(clientConfiguration);
      case HTTP -> new SingleEventSubmitter(httpUrls);
      case KAFKA -> requireNonNull(kafka).createSubmitter();
      case NDJSON ->
          new BatchSubmitter(
              httpUrls, senderIndex, options.producersPerSender, options.batchesInFlight);
    };
  }

  private RateResult measureRate(
      LoadGenerator generator,
      SecondaryLoads secondaryLoads,
      Rendezvous rendezvous,
      Rate rate,
      List<ServerProcess> servers)
      throws InterruptedException {
    progress.printf(
        "Rate %s: %d s of warm-up, then %d s%n",
        rate, options.warmUpSeconds, options.durationSeconds);
    Duration warmUp = Duration.ofSeconds(options.warmUpSeconds);
    Duration duration = Duration.ofSeconds(options.durationSeconds);
    secondaryLoads.startLoads(rate, warmUp, duration);
    ResourceMonitor.Sampling sampling = ResourceMonitor.startSampling(servers, warmUp, duration);
    Observation observation = generator.measureRate(rate, warmUp, duration, servers);
    Measurement measurement =
        Measurement.mergeObservations(
            rate,
            LatencyGoal.OVERALL,
            rendezvous.exchangeValues("rate-" + results.size(), Observation.class, observation));
    return new RateResult(
        measurement,
        secondaryLoads.collectFigures(),
        sampling.awaitUsage(measurement.eventsPerSecond()));
  }
}
