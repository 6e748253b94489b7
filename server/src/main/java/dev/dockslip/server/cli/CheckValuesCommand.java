package dev.dockslip.server.cli;

import dev.dockslip.server.application.ValueClasses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Needs no cluster, so it can run before an upgrade. */
@Command(
    name = "check-values",
    description = "List the classes of a jar whose JSON the upgrade to format 4 affects.")
final class CheckValuesCommand implements Callable<Integer> {
  private static final int FINDING_EXIT_CODE = 3;

  @Option(names = "--app", required = true, paramLabel = "JAR", description = "The application.")
  Path jar = Path.of("");

  @Mixin OutputFormat output = new OutputFormat();

  @Override
  public Integer call() throws IOException {
    ValueClasses.Report report;
    try {
      report = ValueClasses.checkApplication(jar);
    } catch (IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "--app " + jar + " cannot be examined: " + failure, failure);
    }
    List<String> lines = new ArrayList<>();
    report.findings().forEach(finding -> lines.add(finding.className() + ": " + finding.detail()));
    lines.add(
        "%d of %d classes are affected"
            .formatted(
                report.findings().stream().map(ValueClasses.Finding::className).distinct().count(),
                report.classCount()));
    output.printResult(report, lines);
    return report.findings().isEmpty() ? 0 : FINDING_EXIT_CODE;
  }
}
