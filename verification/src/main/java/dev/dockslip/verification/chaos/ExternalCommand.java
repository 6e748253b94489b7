package dev.dockslip.verification.chaos;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.server.cli.ClientOptions;
import dev.dockslip.verification.chaos.fault.TcpProxy;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.EventMix;
import dev.dockslip.verification.chaos.load.EventMixes;
import dev.dockslip.verification.chaos.load.Load;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Measurements;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

  private static final String TIMER_LOAD = "timers";
  private static final int TIMERS_PER_SECOND = 50_000;
  private static final int TIMERS_PER_TEXT = 200;
  private static final long TIMER_SPREAD_US = 5_000_000;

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
      description = "Where the mock services listen. --operator-commands also uses the next port.")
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

  @Option(
      names = "--timers-due-at",
      paramLabel = "SECONDS",
      description =
          "Also sets 2 million timers (3000 with --short) that are due in the 5 s from this time of the run. Stop all nodes just before, so that they become overdue.")
  private @Nullable Integer timersDueSeconds;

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
              settings.usesOperatorCommands(),
              workload -> {
                LOGGER.info("The load runs for {} s", durationSeconds);
                if (timersDueSeconds != null) {
                  setTimers(
                      run,
                      workload,
                      RunClock.computeDeadlineUs(Duration.ofSeconds(timersDueSeconds)));
                }
                RunClock.sleepFor(Duration.ofSeconds(durationSeconds));
              });
    }
    return options.finishRun("external", settings, report);
  }

  private static void setTimers(CheckedRun run, Workload workload, long firstDueTimeUs) {
    int timerCount = run.getSettings().chooseBySize(2_000_000, 3000);
    Interval dueTimes = new Interval(firstDueTimeUs, firstDueTimeUs + TIMER_SPREAD_US);
    EventMix mix =
        EventMixes.createTimers(workload.allocateKeys(timerCount), dueTimes, TIMERS_PER_TEXT);
    workload.startLoad(
        workload.openClient(),
        Load.of(TIMER_LOAD, mix, TIMERS_PER_SECOND).withEventCount(timerCount));
    LOGGER.info(
        "{} timers are due from {}", timerCount, Instant.ofEpochMilli(firstDueTimeUs / 1000));
    Measurements measurements = run.getMeasurements();
    measurements.addFigure(
        "armed_timer_count",
        statistics -> statistics.countAcknowledgedBefore(TIMER_LOAD, firstDueTimeUs));
    measurements.addFigure(
        "first_firing_after_due_ms",
        statistics ->
            (statistics.findFiringInterval(TIMER_LOAD).startUs() - firstDueTimeUs) / 1000);
    measurements.addFigure(
        "last_firing_after_due_ms",
        statistics -> (statistics.findFiringInterval(TIMER_LOAD).endUs() - firstDueTimeUs) / 1000);
  }
}
