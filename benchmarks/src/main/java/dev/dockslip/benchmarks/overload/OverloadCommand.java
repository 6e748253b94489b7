package dev.dockslip.benchmarks.overload;

import static dev.dockslip.benchmarks.load.OptionRanges.checkRange;

import dev.dockslip.benchmarks.RunDirectory;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.server.cluster.CpuAffinity;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** The entry point of {@code bin/bench overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Measures the capacity of three nodes, offers 2.5 times as much, and then half of it.")
public final class OverloadCommand implements Callable<Integer> {
  /** How the load reaches the cluster. */
  enum ClientInterface {
    JAVA,
    HTTP
  }

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean printsHelp;

  @Option(names = "--interface", description = "java, or http for a request per event.")
  ClientInterface clientInterface = ClientInterface.JAVA;

  @Option(names = "--handler-micros", description = "The time for which each handler computes.")
  int handlerMicros;

  @Option(names = "--partitions", description = "The number of partitions.")
  int partitionCount = 12;

  @Option(names = "--keys", description = "The number of keys.")
  int keyCount = 100_000;

  @Option(
      names = "--skew",
      description = "A key's index is a uniform fraction to this power, times the number of keys.")
  int skew = 2;

  @Option(names = "--clients", description = "The clients that share the load.")
  int clientCount = 6;

  @Option(names = "--callers", description = "Each client's concurrent HTTP requests.")
  int callerCount = 2048;

  @Option(names = "--warm-up", description = "The seconds before the capacity is measured.")
  int warmUpSeconds = 30;

  @Option(names = "--duration", description = "The seconds of overload.")
  int durationSeconds = 120;

  @Option(
      names = "--max-backlog",
      description = "The seconds of work from which the clients generate no further event.")
  int maxBacklogSeconds = 20;

  @Option(names = "--seed", description = "The seed of the events.")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(names = "--server-cores", description = "Pins the three nodes, as in 0-7.")
  @Nullable String serverCores;

  @Option(names = "--client-cores", description = "Pins the clients, as in 8-15.")
  @Nullable String clientCores;

  @Option(names = "--base-port", description = "The first of the nodes' ports.")
  @Nullable Integer basePort;

  @Option(names = "--server-jvm-option", description = "An option for the nodes' JVMs. Repeatable.")
  List<String> serverJvmOptions = new ArrayList<>();

  @Option(names = "--data-directory", description = "Holds the run's temporary directory.")
  Path dataDirectory = Path.of(System.getProperty("dockslip.home", "."), "target");

  @Option(names = "--json", description = "Prints a JSON object instead of the table.")
  boolean printsJson;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkRange("--handler-micros", handlerMicros, 0, 1_000_000);
    checkRange("--keys", keyCount, 1, 10_000_000);
    checkRange("--skew", skew, 1, 100);
    checkRange("--clients", clientCount, 1, 1000);
    checkRange("--callers", callerCount, 1, 100_000);
    checkRange("--warm-up", warmUpSeconds, 0, 3600);
    checkRange("--duration", durationSeconds, 1, 3600);
    checkRange("--max-backlog", maxBacklogSeconds, 1, 120);
    if (clientCores != null) {
      CpuAffinity.pinProcess(ProcessHandle.current().pid(), clientCores);
    }
    Violations violations = new Violations();
    try (RunDirectory directory = new RunDirectory(dataDirectory, "overload-");
        Probes probes = new Probes(violations);
        LocalCluster cluster = startCluster(directory, probes);
        OverloadRun run =
            new OverloadRun(this, cluster, probes, violations, spec.commandLine().getErr())) {
      OverloadReport report = run.measureAndVerify();
      spec.commandLine()
          .getOut()
          .println(
              printsJson ? JsonMapper.shared().writeValueAsString(report) : report.formatTable());
      if (report.verified()) {
        directory.markSuccessful();
      }
      return report.verified() ? 0 : 1;
    }
  }

  private LocalCluster startCluster(RunDirectory directory, Probes probes) {
    LocalClusterBuilder builder =
        LocalCluster.builder(directory.getClusterDirectory())
            .applicationProvider(OverloadApplication.class)
            .applicationProperty(
                OverloadApplication.HANDLER_MICROS, Integer.toString(handlerMicros))
            .applicationProperty(OverloadApplication.SERVICE_URL, probes.getServiceUri().toString())
            .partitionCount(partitionCount)
            .jvmOptions(JavaCommand.readNodeOptions())
            .jvmOptions(serverJvmOptions);
    Optional.ofNullable(serverCores).ifPresent(builder::cores);
    Optional.ofNullable(basePort).ifPresent(builder::basePort);
    return builder.start();
  }
}
