package dev.dockslip.benchmarks.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.Commands;
import dev.dockslip.benchmarks.RunDirectory;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/dockslip demo}. */
@Command(
    name = "dockslip demo",
    description =
        "Runs the freight example on three nodes, kills a leader, and verifies that every event, emit, timer and call took effect exactly once.")
public final class DemoCommand implements Callable<Integer> {
  @SnakeCaseJson
  private record Report(boolean verified, long seed, List<Comparison.Summary> counts) {}

  @Option(
      names = "--seed",
      description = "The seed of the trips and the services' faults (default: a new one).")
  private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(names = "--json", description = "Ends with the table as one JSON object.")
  private boolean printsJson;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this help.")
  boolean printsHelp;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(Commands.createCommandLine(new DemoCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    try (RunDirectory directory =
        new RunDirectory(Path.of(System.getProperty("java.io.tmpdir")), "dockslip-demo-")) {
      List<Comparison> comparisons = new Demo(seed, directory, output).run();
      List<Comparison.Summary> counts = comparisons.stream().map(Comparison::summarize).toList();
      boolean verified = counts.stream().allMatch(Comparison.Summary::matches);
      printTable(output, counts);
      comparisons.forEach(comparison -> comparison.findMismatch().ifPresent(output::println));
      output.println(
          verified ? "Verified: everything took effect exactly once." : "Verification FAILED.");
      if (printsJson) {
        output.println(
            new String(Codec.json(Report.class).encode(new Report(verified, seed, counts)), UTF_8));
      }
      if (!verified) {
        return 1;
      }
      directory.markSuccessful();
      return 0;
    }
  }

  private static void printTable(PrintWriter output, List<Comparison.Summary> counts) {
    output.printf("%n%-26s%10s%10s%n", "", "expected", "observed");
    for (Comparison.Summary count : counts) {
      output.printf(
          Locale.ROOT,
          "%-26s%,10d%,10d  %s%n",
          count.name(),
          count.expectedCount(),
          count.observedCount(),
          count.matches() ? "ok" : "MISMATCH");
    }
    output.println();
  }
}
