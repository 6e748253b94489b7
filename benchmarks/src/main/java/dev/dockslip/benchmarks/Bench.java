package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.mock.MockProcess;
import dev.dockslip.server.cluster.CpuAffinity;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.startup.AotCacheBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One run of the benchmark: starts the cluster, measures each rate, and verifies the results. */
final class Bench {
  private final BenchOptions options;
  private final PrintWriter progress;
  private final Violations violations = new Violations();
  private final WorkloadRun workloadRun;

  Bench(BenchOptions options, PrintWriter progress) {
    this.options = options;
    this.progress = progress;
    workloadRun =
        switch (options.workloadKind) {
          case SMALL -> new SmallRun(options, progress, violations);
          case FLEET -> new FleetRun(options, progress, violations);
        };
  }

  List<BenchReport> run() throws IOException, InterruptedException {
    if (options.clientCores != null) {
      CpuAffinity.pinProcess(ProcessHandle.current().pid(), options.clientCores);
    }
    try (RunDirectory directory = new RunDirectory(options.dataDirectory, "bench-");
        MockProcess services = startServices(directory)) {
      List<RateResult> results;
      if (options.remote != null) {
        results =
            measureAndVerify(
                options.remote.requireConfiguration(options.remote.addresses), null, directory);
      } else {
        try (LocalCluster cluster = createCluster(directory, services.getUri())) {
          results = measureAndVerify(startNodes(cluster), cluster, directory);
          // A profiler writes its output when its JVM exits normally.
          cluster.getNodes().parallelStream().forEach(LocalNode::stop);
        }
      }
      if (violations.getCount() == 0) {
        directory.markSuccessful();
      }
      return BenchReport.createReports(
          options.getWorkloadName(),
          options.distribution.name().toLowerCase(Locale.ROOT),
          options.distribution == Distribution.HUB ? 1 : options.keyCount,
          options.seed,
          options.durationSeconds,
          results,
          violations);
    }
  }

  private MockProcess startServices(RunDirectory directory) throws IOException {
    InetSocketAddress address =
        options.remote == null
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
            : new InetSocketAddress(options.remote.serviceHost, options.remote.servicePort);
    return MockProcess.start(
        address,
        directory.getServiceLogDirectory(),
        options.seed,
        workloadRun.getServiceBehaviors());
  }

  private LocalCluster createCluster(RunDirectory directory, URI servicesUri) {
    progress.println("Starting the nodes in " + directory.getClusterDirectory());
    LocalClusterBuilder builder =
        LocalCluster.builder(directory.getClusterDirectory())
            .applicationProperty(FreightApplication.SERVICES_URL, servicesUri.toString())
            .jvmOptions(JavaCommand.readNodeOptions())
            .jvmOptions(AotCacheBuilder.prepareLocalClusterOptions("benchmarks"))
            .jvmOptions(options.serverJvmOptions);
    workloadRun.configureApplication(builder);
    options.serverSettings.forEach(builder::setting);
    Optional.ofNullable(options.serverCores).ifPresent(builder::cores);
    Optional.ofNullable(options.partitionCount).ifPresent(builder::partitionCount);
    Optional.ofNullable(options.basePort).ifPresent(builder::basePort);
    Optional.ofNullable(options.nodeCount).ifPresent(builder::nodeCount);
    return builder.create();
  }

  private ClientConfiguration startNodes(LocalCluster cluster)
      throws IOException, InterruptedException {
    if (options.usesTls) {
      return SecuredCluster.startNodes(cluster);
    }
    cluster.start();
    return new ClientConfiguration(cluster.getClientAddresses(), ClientSettings.DEFAULTS);
  }

  private List<RateResult> measureAndVerify(
      ClientConfiguration clientConfiguration,
      @Nullable LocalCluster cluster,
      RunDirectory directory)
      throws IOException, InterruptedException {
    return workloadRun.measureAndVerify(
        new MeasuredCluster(
            clientConfiguration, cluster, options.killSeconds, options.countsSystemCalls),
        directory);
  }
}
