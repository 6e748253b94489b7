package dev.dockslip.verification.chaos;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.server.cli.ClientOptions;
import dev.dockslip.verification.chaos.fault.TcpProxy;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Applies the workload to a cluster whose faults someone else injects. */
@Command(
    name = "external",
    description =
        "Load and check a new cluster of 'chaos node' processes, and serve its mock services.")
final class ExternalCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExternalCommand.class);

  @Mixin private RunOptions options = new RunOptions();
  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Option(
      names = "--addresses",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Client addresses of nodes (default: those of --client-config).")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--services-address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the mock services listen.")
  private String servicesAddress = "";

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "SECONDS",
      description = "How long the load runs. End all faults within this time.")
  private int durationSeconds;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "MS",
      description =
          "How far the nodes' clocks may differ from this machine's (default: ${DEFAULT-VALUE}).")
  private int clockToleranceMs = 100;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientConfiguration clientConfiguration = clientOptions.requireConfiguration(addresses);
    RunSettings settings = options.createSettings();
    Report report;
    if (settings.usesAllInterfaces() && clientConfiguration.settings().credentials() != null) {
      throw new IllegalArgumentException(
          "--all-interfaces needs 'chaos node' processes, and does not support the credentials of --client-config");
    }
    try (HttpTunnels tunnels =
            new HttpTunnels(
                settings.usesAllInterfaces() ? clientConfiguration.addresses() : List.of());
        CheckedRun run =
            new CheckedRun(
                settings,
                TcpProxy.resolveAddress(servicesAddress),
                Duration.ofMillis(clockToleranceMs))) {
      run.getRecorder().recordFault(Interval.ALL);
      report =
          run.checkCluster(
              clientConfiguration,
              tunnels.getUrls(),
              _ -> {
                LOGGER.info("The load runs for {} s", durationSeconds);
                RunClock.sleepFor(Duration.ofSeconds(durationSeconds));
              });
    }
    return options.finishRun("external", settings, report);
  }
}
