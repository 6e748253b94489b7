package dev.dockslip.verification.chaos.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledOnOs(OS.LINUX)
class ScenarioTest {
  @ParameterizedTest
  @EnumSource
  void keepsEveryPromiseInShortRun(
      Scenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    var settings =
        new RunSettings(directory.toRealPath(), 1, RunSettings.SHORT_RATE, /* isShort= */ true);

    Report report =
        scenario.runScenario(settings, LoopbackPorts.findFreeRange(Scenario.PORT_COUNT));

    assertThat(report.examples()).as("violations; the logs are in %s", directory).isEmpty();
    for (String figure :
        List.of("acknowledged_count", "read_count", "call_attempt_count", "fired_timer_count")) {
      assertThat(report.figures().get(figure)).as(figure).isPositive();
    }
  }
}
