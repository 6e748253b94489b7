package dev.dockslip.verification.chaos;

import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.run.RunSettings;
import dev.dockslip.verification.chaos.scenario.Scenario;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/chaos}. It has one subcommand per {@link Scenario}, and two for remote clusters. */
@Command(
    name = "chaos",
    description = "Run nodes under load and faults, and check every promise. See docs/testing.md.",
    subcommands = {ExternalCommand.class, NodeCommand.class})
public final class ChaosCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Command(description = "Run the ${COMMAND-NAME} scenario on a local cluster.")
  private static final class ScenarioCommand implements Callable<Integer> {
    private final Scenario scenario;

    @Mixin private RunOptions options = new RunOptions();

    @Option(
        names = "--base-port",
        description = "The first of " + Scenario.PORT_COUNT + " ports (default: free ones).")
    private @Nullable Integer basePort;

    ScenarioCommand(Scenario scenario) {
      this.scenario = scenario;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      RunSettings settings = options.createSettings();
      int firstPort = basePort != null ? basePort : LoopbackPorts.reserveRange(Scenario.PORT_COUNT);
      return options.finishRun(
          scenario.toString(), settings, scenario.runScenario(settings, firstPort));
    }
  }

  private ChaosCommand() {}

  public static void main(String[] arguments) {
    CommandLine commandLine = new CommandLine(new ChaosCommand());
    for (Scenario scenario : Scenario.values()) {
      commandLine.addSubcommand(scenario.toString(), new ScenarioCommand(scenario));
    }
    System.exit(commandLine.execute(arguments));
  }
}
