package dev.dockslip.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.server.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of docs/http.md in order. A comment in one is part of its output. */
@Timeout(120)
@Tag("program:curl")
@Tag("program:python3")
class HttpManualTest {
  private static final Path REPOSITORY = Path.of("..");

  @Test
  void examplesPrintWhatTheirCommentsShow(@TempDir Path directory) throws Exception {
    List<MatchResult> blocks =
        Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(REPOSITORY.resolve("docs/http.md")))
            .results()
            .toList();
    assertThat(blocks).isNotEmpty();

    try (MockServer services = MockServer.start(0, directory.resolve("services"), 1, Map.of());
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(1)
                .applicationProvider(FreightApplication.class)
                .applicationProperty(FreightApplication.SERVICES_URL, services.getUri().toString())
                .start()) {
      for (MatchResult block : blocks) {
        String script = block.group(1);
        ProcessBuilder command =
            new ProcessBuilder("bash", "-ec", script)
                .directory(REPOSITORY.toFile())
                .redirectErrorStream(true);
        command
            .environment()
            .putAll(
                Map.of(
                    "URL",
                    cluster.getNode(1).getHttpUrl().toString(),
                    "TMPDIR",
                    directory.toString(),
                    "no_proxy",
                    "127.0.0.1"));
        Process process = command.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output)
            .as(script)
            .containsSubsequence(
                script
                    .lines()
                    .filter(line -> line.startsWith("# "))
                    .map(line -> line.substring(2))
                    .toList());
      }
    }
  }
}
