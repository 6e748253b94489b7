package dev.dockslip.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.JavaCommand;
import java.util.List;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class JsonLogProviderTest {
  /** Logs as the tracing exporter does. */
  static final class Library {
    private Library() {}

    public static void main(String[] arguments) {
      JsonLogProvider.install();
      Logger.getLogger("exporter").warning("the collector answered 404");
    }
  }

  @Test
  void javaUtilLoggingBecomesOneJsonLine() throws Exception {
    List<String> command =
        JavaCommand.create(List.of("-Xmx64m"), List.of(), Library.class.getName(), List.of());
    Process process = new ProcessBuilder(command).start();

    assertThat(
            process
                .errorReader()
                .lines()
                .filter(line -> line.contains("exporter") || line.contains("404")))
        .singleElement()
        .asString()
        .startsWith("{")
        .contains("the collector answered 404");
    assertThat(process.waitFor()).isZero();
  }
}
