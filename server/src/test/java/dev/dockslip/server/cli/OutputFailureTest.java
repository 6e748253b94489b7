package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.JavaCommand;
import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OutputFailureTest {
  @Test
  void fullOutputDeviceFailsTheCommand() throws Exception {
    Process process = createCommand().redirectOutput(new File("/dev/full")).start();

    assertThat(process.errorReader().readAllAsString()).contains("cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void closedPipeIsNoFailure() throws Exception {
    Process process = createCommand().start();
    process.getInputStream().close();

    assertThat(process.waitFor()).isZero();
  }

  private static ProcessBuilder createCommand() {
    return new ProcessBuilder(
        JavaCommand.create(
            List.of("-Xmx128m"), List.of(), DockslipCommand.class.getName(), List.of("--version")));
  }
}
