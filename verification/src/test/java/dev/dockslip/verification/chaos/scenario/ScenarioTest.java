package dev.dockslip.verification.chaos.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.fault.DataDirectories;
import dev.dockslip.verification.chaos.run.Diagnostics;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The module's POM runs this class after all others, because its runs occupy every core. */
@EnabledOnOs(OS.LINUX)
class ScenarioTest {
  /** A short run mostly waits for elections and timers, so two fit on two cores. */
  private static final int CONCURRENT_RUN_COUNT =
      Math.max(2, Runtime.getRuntime().availableProcessors() / 4);

  /** Leaves CPU time on two cores for Kafka and HTTP, or for calls with a timeout of 150 ms. */
  private static final int REDUCED_RATE = 200;

  @AutoClose
  private final ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_RUN_COUNT);

  @TestFactory
  List<DynamicTest> keepsEveryPromiseInShortRuns() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    // The last scenarios take longest, so they start first.
    for (Scenario scenario : List.of(Scenario.values()).reversed()) {
      Path directory = Files.createTempDirectory("dockslip-" + scenario + "-").toRealPath();
      var settings =
          new RunSettings(
              directory,
              1,
              scenario == Scenario.INTERFACES || scenario == Scenario.OPERATOR
                  ? REDUCED_RATE
                  : RunSettings.SHORT_RATE,
              /* isShort= */ true,
              /* usesAllInterfaces= */ false,
              /* usesOperatorCommands= */ false);
      int basePort = LoopbackPorts.reserveRange(Scenario.PORT_COUNT);
      Future<Report> report = executor.submit(() -> scenario.runScenario(settings, basePort));
      tests.add(dynamicTest(scenario.toString(), () -> checkReport(report.get(), directory)));
    }
    return tests;
  }

  private static void checkReport(Report report, Path directory) throws IOException {
    if (report.countViolations() > 0) {
      fail(
          "violations %s:%n%s%n%n%s",
          report.violationCounts(),
          String.join("\n", report.examples()),
          Diagnostics.describeRun(directory));
    }
    for (String figure :
        List.of("acknowledged_count", "read_count", "call_attempt_count", "fired_timer_count")) {
      assertThat(report.figures().get(figure)).as(figure).isPositive();
    }
    DataDirectories.deleteDirectory(directory);
  }
}
