package dev.dockslip.verification.simulation;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The {@code bin/simulate} command. */
@CommandLine.Command(
    name = "simulate",
    description = "Runs a whole cluster under faults, deterministically, and checks every promise.",
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_SEED_COUNT = 50;
  private static final int MAX_PRINTED_VIOLATIONS_PER_SEED = 3;
  private static final int PROGRESS_INTERVAL_RUNS = 500;

  /** Records print arrays by identity, which differs between two runs of one seed. */
  private static final Pattern ARRAY_IDENTITY = Pattern.compile("\\[B@\\p{XDigit}+");

  @CommandLine.Spec private CommandLine.Model.@Nullable CommandSpec spec;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--runs", description = "The number of consecutive seeds, run on all cores.")
  private int runCount = 100;

  @Option(names = "--trace", description = "Run one seed, and print its frames, faults and logs.")
  private boolean isTracing;

  @Option(names = "--json", description = "End with a JSON object instead of the coverage table.")
  private boolean isJson;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  private final SortedMap<String, Long> counters = new TreeMap<>();
  private final SortedSet<Long> failedSeeds = new TreeSet<>();
  private long finishedRunCount;
  private long violationCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (runCount < 1) {
      throw new CommandLine.ParameterException(
          requireNonNull(spec).commandLine(), "--runs must be positive, but is " + runCount);
    }
    configureLogging();
    long startNanos = System.nanoTime();
    if (isTracing) {
      recordResult(Simulation.runSeed(firstSeed, line -> System.out.println(normalizeTrace(line))));
    } else {
      // The seeds start in order, so an interrupted command has covered a range.
      AtomicLong nextSeed = new AtomicLong(firstSeed);
      IntStream.range(0, Runtime.getRuntime().availableProcessors())
          .parallel()
          .forEach(_ -> runSeeds(nextSeed));
    }
    printSummary((System.nanoTime() - startNanos) / 1e9);
    return violationCount == 0 ? 0 : 1;
  }

  /** Returns {@code line} without what differs between two runs of one seed. */
  static String normalizeTrace(String line) {
    return ARRAY_IDENTITY.matcher(line).replaceAll("bytes");
  }

  private void runSeeds(AtomicLong nextSeed) {
    for (long seed = nextSeed.getAndIncrement();
        seed - firstSeed < runCount;
        seed = nextSeed.getAndIncrement()) {
      recordResult(runUntraced(seed));
    }
  }

  private static RunResult runUntraced(long seed) {
    try {
      return Simulation.runSeed(seed, null);
    } catch (RuntimeException exception) {
      throw new IllegalStateException("the simulator failed on seed " + seed, exception);
    }
  }

  /** Nodes log injected faults as errors, so their logs appear only in a trace. */
  private void configureLogging() {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTracing ? "info" : "off");
    System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
    System.setProperty("org.slf4j.simpleLogger.showDateTime", "false");
    System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
  }

  private synchronized void recordResult(RunResult result) {
    result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    violationCount += result.violations().size();
    if (!result.violations().isEmpty()
        && failedSeeds.add(result.seed())
        && failedSeeds.size() <= MAX_PRINTED_SEED_COUNT) {
      result.violations().stream()
          .limit(MAX_PRINTED_VIOLATIONS_PER_SEED)
          .forEach(
              violation ->
                  System.out.printf(
                      "seed %d: %s: %s%n",
                      result.seed(), violation.checker(), violation.description()));
    }
    if (++finishedRunCount % PROGRESS_INTERVAL_RUNS == 0) {
      System.out.printf(
          "%d of %d runs, %d failed%n", finishedRunCount, runCount, failedSeeds.size());
    }
  }

  private synchronized void printSummary(double elapsedSeconds) {
    if (!isJson) {
      counters.forEach((name, count) -> System.out.printf("%-44s %,14d%n", name, count));
    }
    System.out.printf(
        "%d runs in %.1f s: %d violations in %d seeds%n",
        finishedRunCount, elapsedSeconds, violationCount, failedSeeds.size());
    if (!failedSeeds.isEmpty()) {
      System.out.printf(
          "To reproduce and trace a failure: bin/simulate --seed %d --trace%n",
          failedSeeds.first());
    }
    if (isJson) {
      Map<String, Object> summary = new LinkedHashMap<>();
      summary.put("run_count", finishedRunCount);
      summary.put("violation_count", violationCount);
      summary.put("first_seed", firstSeed);
      summary.put("failed_seeds", failedSeeds);
      summary.put("coverage", counters);
      System.out.println(JsonMapper.shared().writeValueAsString(summary));
    }
  }
}
