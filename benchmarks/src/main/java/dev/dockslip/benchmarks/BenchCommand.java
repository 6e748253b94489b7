package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.overload.OverloadCommand;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = OverloadCommand.class,
    description =
        "Runs the freight workload on three nodes, and verifies every key's state, emits and calls.")
public final class BenchCommand implements Callable<Integer> {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean printsHelp;

  @Mixin private BenchOptions options = new BenchOptions();

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(Commands.createCommandLine(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.selectWorkload(spec.commandLine().getParseResult());
    options.validate();
    if (options.fleet.printsRules) {
      spec.commandLine().getOut().println(FleetRun.createWorkload(options).getRules().formatJson());
      return 0;
    }
    List<BenchReport> reports = new Bench(options, spec.commandLine().getErr()).run();
    for (BenchReport report : reports) {
      spec.commandLine()
          .getOut()
          .println(options.printsJson ? report.formatJson() : report.formatTable());
    }
    return reports.stream().allMatch(BenchReport::verified) ? 0 : 1;
  }
}
