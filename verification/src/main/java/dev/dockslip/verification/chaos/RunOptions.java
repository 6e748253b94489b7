package dev.dockslip.verification.chaos;

import dev.dockslip.verification.chaos.fault.DataDirectories;
import dev.dockslip.verification.chaos.run.Diagnostics;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The options of every command that checks a history, and the printing of its report. */
final class RunOptions {
  @Option(
      names = "--seed",
      description = "Selects the events and faults (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--rate",
      description = "Live events per second (default: 50000, or 1000 with --short).")
  private @Nullable Integer eventsPerSecond;

  @Option(names = "--short", description = "Run a small version that requires no speed.")
  private boolean isShort;

  @Option(
      names = "--all-interfaces",
      description = "Add the HTTP and Kafka clients of the interfaces scenario.")
  private boolean usesAllInterfaces;

  @Option(
      names = "--operator-commands",
      description = "Add the failing keys and the commands of the operator scenario.")
  private boolean usesOperatorCommands;

  @Option(
      names = "--directory",
      description =
          "Where the run creates its own directory, which is deleted if it passes (default: ${DEFAULT-VALUE}).")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--json", description = "Print the report as one JSON object.")
  private boolean isJson;

  @Option(
      names = "--keep-directory",
      description = "Keep the run's logs and timeline even if it passes.")
  private boolean keepsDirectory;

  RunSettings createSettings() throws IOException {
    int defaultRate = isShort ? RunSettings.SHORT_RATE : RunSettings.FULL_RATE;
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(parentDirectory).toRealPath(), "dockslip-chaos-");
    return new RunSettings(
        directory,
        seed,
        Objects.requireNonNullElse(eventsPerSecond, defaultRate),
        isShort,
        usesAllInterfaces,
        usesOperatorCommands);
  }

  /**
   * Prints {@code report}, deletes the directory of a run that passed, and returns the exit status.
   */
  int finishRun(String scenario, RunSettings settings, Report report) throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("scenario", scenario);
    fields.put("seed", settings.seed());
    fields.put("events_per_second", settings.eventsPerSecond());
    fields.putAll(report.figures());
    fields.put("violations", report.violationCounts());
    fields.put("violation_count", report.countViolations());
    if (report.countViolations() > 0) {
      System.err.println(Diagnostics.describeRun(settings.directory()));
    }
    report.examples().forEach(System.err::println);
    if (report.countViolations() == 0 && !keepsDirectory) {
      DataDirectories.deleteDirectory(settings.directory());
    } else {
      System.err.println("The logs and data of this run are in " + settings.directory());
    }
    if (isJson) {
      System.out.println(JsonMapper.shared().writeValueAsString(fields));
    } else {
      fields.forEach((name, value) -> System.out.printf("%-36s%s%n", name, value));
    }
    return report.countViolations() == 0 ? 0 : 1;
  }
}
