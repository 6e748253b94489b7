package dev.dockslip.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.http.BatchSubmitter;
import dev.dockslip.benchmarks.http.SingleEventSubmitter;
import dev.dockslip.benchmarks.kafka.KafkaPipeline;
import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.load.IdempotentSubmitter;
import dev.dockslip.benchmarks.load.LoadGenerator;
import dev.dockslip.benchmarks.load.ManyProducersSubmitter;
import dev.dockslip.benchmarks.load.Measurement;
import dev.dockslip.benchmarks.load.Observation;
import dev.dockslip.benchmarks.load.ProducerSubmitter;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.Rendezvous;
import dev.dockslip.benchmarks.load.SubscriptionReader;
import dev.dockslip.benchmarks.load.TimerBurst;
import dev.dockslip.benchmarks.secondary.SecondaryLoads;
import dev.dockslip.benchmarks.verify.EmitChecker;
import dev.dockslip.benchmarks.verify.ExpectedResults;
import dev.dockslip.benchmarks.verify.RunVerifier;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Shard;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockProcess;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of the benchmark: starts the cluster, measures each rate, and verifies the results. */
final class Bench {
  private static final int DOWNTIME_SECONDS = 5;

  private record Result(
      Measurement measurement,
      Map<String, Number> secondaryFigures,
      @Nullable ServerFootprint footprint) {}

  record Verdict(int generatorIndex, long violationCount, List<String> descriptions) {}

  private final BenchOptions options;
  private final PrintWriter progress;

  private final Violations violations = new Violations();
  private final List<Result> results = new ArrayList<>();
  private int keyCount;

  Bench(BenchOptions options, PrintWriter progress) {
    this.options = options;
    this.progress = progress;
  }

  List<BenchReport> run() throws IOException, InterruptedException {
    if (options.clientCores != null) {
      // Later threads and the mock service inherit the affinity.
      Tools.runTool(
          "taskset",
          "--all-tasks",
          "--cpu-list",
          "--pid",
          options.clientCores,
          Long.toString(ProcessHandle.current().pid()));
    }
    try (RunDirectory directory = new RunDirectory(options.dataDirectory, "bench-");
        MockProcess services = startServices(directory)) {
      if (options.remote != null) {
        measureAndVerify(
            options.remote.requireConfiguration(options.remote.addresses), null, directory);
      } else {
        try (LocalCluster cluster = startCluster(directory, services.getUri())) {
          measureAndVerify(
              new ClientConfiguration(cluster.getClientAddresses(), ClientSettings.DEFAULTS),
              cluster,
              directory);
          // A profiler writes its output when its JVM exits normally.
          cluster.getNodes().parallelStream().forEach(LocalNode::stop);
        }
      }
      if (violations.getCount() > 0) {
        return List.of(createReport(null, Map.of(), null));
      }
      directory.markSuccessful();
    }
    return results.stream()
        .map(
            result ->
                createReport(result.measurement(), result.secondaryFigures(), result.footprint()))
        .toList();
  }

  private MockProcess startServices(RunDirectory directory) throws IOException {
    InetSocketAddress address =
        options.remote == null
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
            : new InetSocketAddress(options.remote.serviceHost, options.remote.servicePort);
    Behavior behavior = Behavior.HEALTHY.withLatencyMs(options.variation.getServiceLatencyMs());
    return MockProcess.start(
        address,
        directory.getServiceLogDirectory(),
        options.seed,
        Map.of(ServiceName.PAYMENTS, behavior));
  }

  private LocalCluster startCluster(RunDirectory directory, URI servicesUri) {
    progress.println("Starting three nodes in " + directory.getClusterDirectory());
    LocalClusterBuilder builder =
        LocalCluster.builder(directory.getClusterDirectory())
            .applicationProvider(WorkloadApplication.class)
            .applicationProperty(FreightApplication.SERVICES_URL, servicesUri.toString())
            .jvmOptions(JavaCommand.readNodeOptions())
            .jvmOptions(options.serverJvmOptions);
    options.serverSettings.forEach(builder::setting);
    Optional.ofNullable(options.serverCores).ifPresent(builder::cores);
    Optional.ofNullable(options.partitionCount).ifPresent(builder::partitionCount);
    Optional.ofNullable(options.basePort).ifPresent(builder::basePort);
    return builder.start();
  }

  private void measureAndVerify(
      ClientConfiguration clientConfiguration,
      @Nullable LocalCluster cluster,
      RunDirectory directory)
      throws IOException, InterruptedException {
    try (DockslipClient client = DockslipClient.connect(clientConfiguration)) {
      if (RunVerifier.readState(client.getStateReader(), 0).join().isPresent()) {
        throw new IllegalStateException(
            "key " + Workload.formatKey(0) + " already has state; a run needs an empty cluster");
      }
      Workload workload = createWorkload(client.getPlacement());
      keyCount = workload.getKeyCount();
      Rendezvous rendezvous = new Rendezvous(client, workload.getShard());
      List<String> loads =
          rendezvous.exchangeValues("options", String.class, options.describeLoad());
      if (loads.stream().distinct().count() > 1) {
        throw new IllegalStateException("the generators have different options: " + loads);
      }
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
                  client.getPlacement(),
                  senderIndex ->
                      createSubmitter(
                          clientConfiguration,
                          cluster,
                          kafka,
                          workload.getShard().index() * options.senderCount + senderIndex),
                  listener ->
                      kafka == null
                          ? new SubscriptionReader(
                              clientConfiguration,
                              workload.getShard(),
                              secondaryLoads.wrapListener(listener))
                          : kafka.createReader(secondaryLoads.wrapListener(listener)),
                  workload,
                  emitChecker,
                  violations,
                  options.senderCount,
                  options.inFlightCount);
          TimerBurst burst =
              options.burstTimerCount == null
                  ? null
                  : new TimerBurst(clientConfiguration, options.burstTimerCount, violations)) {
        progress.printf("Preloading %,d keys%n", workload.getKeyIndexes().length);
        generator.preloadKeys();
        if (burst != null) {
          burst.setTimers(Duration.ofSeconds(options.warmUpSeconds));
        }
        var _ = rendezvous.exchangeValues("preloaded", Boolean.class, true);
        CompletableFuture<Void> restart = scheduleRestart(cluster);
        for (Rate rate : options.rates) {
          results.add(measureRate(generator, secondaryLoads, rendezvous, rate, cluster));
        }
        restart.join();
        if (burst != null) {
          progress.printf("Timer burst: drained in %,d ms%n", burst.awaitDrain().toMillis());
        }
        sentCount = generator.getSentCount();
      } catch (IllegalStateException failure) {
        // A lost acknowledgement or emit shows as a stall, and a crashed node as a failed reading.
        violations.add(String.valueOf(failure.getMessage()));
        return;
      }
      progress.printf("Verifying %,d events%n", sentCount);
      RunVerifier.verifyRun(
          new ExpectedResults(workload, sentCount),
          emitChecker,
          directory.getServiceLogDirectory(),
          client.getStateReader(),
          violations);
      mergeViolations(rendezvous, workload.getShard());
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

  /**
   * Adds the other generators' violations, so that no generator reports figures of a failed run.
   */
  private void mergeViolations(Rendezvous rendezvous, Shard shard) throws InterruptedException {
    var own = new Verdict(shard.index(), violations.getCount(), violations.getDescriptions());
    rendezvous.exchangeValues("verified", Verdict.class, own).stream()
        .filter(verdict -> verdict.generatorIndex() != shard.index())
        .forEach(verdict -> violations.addAll(verdict.violationCount(), verdict.descriptions()));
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

  private Result measureRate(
      LoadGenerator generator,
      SecondaryLoads secondaryLoads,
      Rendezvous rendezvous,
      Rate rate,
      @Nullable LocalCluster cluster)
      throws IOException, InterruptedException {
    progress.printf(
        "Rate %s: %d s of warm-up, then %d s%n",
        rate, options.warmUpSeconds, options.durationSeconds);
    List<ProcessHandle> serverProcesses =
        cluster == null || options.killSeconds != null
            ? List.of()
            : cluster.getNodes().stream().map(Bench::findProcess).toList();
    Duration warmUp = Duration.ofSeconds(options.warmUpSeconds);
    Duration duration = Duration.ofSeconds(options.durationSeconds);
    secondaryLoads.startLoads(rate, warmUp, duration);
    Observation observation = generator.measureRate(rate, warmUp, duration, serverProcesses);
    Measurement measurement =
        Measurement.mergeObservations(
            rate,
            rendezvous.exchangeValues("rate-" + results.size(), Observation.class, observation));
    return new Result(
        measurement,
        secondaryLoads.collectFigures(),
        cluster == null || options.killSeconds != null ? null : ServerFootprint.measure(cluster));
  }

  private CompletableFuture<Void> scheduleRestart(@Nullable LocalCluster cluster) {
    if (cluster == null || options.killSeconds == null) {
      return CompletableFuture.completedFuture(null);
    }
    LocalNode node = cluster.getNodes().getFirst();
    return CompletableFuture.runAsync(
            node::kill, CompletableFuture.delayedExecutor(options.killSeconds, TimeUnit.SECONDS))
        .thenRunAsync(
            () -> {
              long startNanos = System.nanoTime();
              node.start();
              cluster.awaitReady(LocalCluster.START_TIMEOUT);
              progress.printf(
                  "Restarted node %d: ready after %d ms%n",
                  node.getId(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            },
            CompletableFuture.delayedExecutor(DOWNTIME_SECONDS, TimeUnit.SECONDS));
  }

  private static ProcessHandle findProcess(LocalNode node) {
    node.checkAlive();
    return ProcessHandle.of(node.getPid()).orElseThrow();
  }

  private BenchReport createReport(
      @Nullable Measurement measurement,
      Map<String, Number> secondaryFigures,
      @Nullable ServerFootprint footprint) {
    return new BenchReport(
        violations.getCount() == 0,
        options.distribution.name().toLowerCase(Locale.ROOT),
        keyCount,
        options.seed,
        options.durationSeconds,
        measurement,
        secondaryFigures,
        footprint,
        violations.getCount(),
        violations.getDescriptions());
  }
}
