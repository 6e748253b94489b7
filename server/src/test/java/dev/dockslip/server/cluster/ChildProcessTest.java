package dev.dockslip.server.cluster;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.server.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildProcessTest {
  @TempDir Path directory;

  /** Starts and pauses a child, publishes its id as a file name, and waits to be killed. */
  static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path directory = Path.of(arguments[0]);
      ChildProcess child =
          ChildProcess.start(List.of("sleep", "600"), Map.of(), directory.resolve("child.log"));
      child.pause();
      SettingsFile.write(directory.resolve("child"), Map.of("pid", Long.toString(child.getPid())));
      Thread.currentThread().join();
    }
  }

  @Test
  void pausedChildEndsWhenItsOwnerIsKilled() {
    List<String> command =
        JavaCommand.create(
            List.of(), List.of(), Owner.class.getName(), List.of(directory.toString()));
    ProcessHandle child;
    try (ChildProcess _ = ChildProcess.start(command, Map.of(), directory.resolve("owner.log"))) {
      waitUntil("the child has started", () -> Files.exists(directory.resolve("child")));
      child =
          ProcessHandle.of(Long.parseLong(SettingsFile.read(directory.resolve("child")).get("pid")))
              .orElseThrow();
      assertThat(child.info().commandLine()).isPresent();
    }

    waitUntil("the child has exited", () -> child.info().commandLine().isEmpty());
  }

  @Test
  void reportsExitStatusAndEndOfLog() {
    ChildProcess child =
        ChildProcess.start(
            List.of("sh", "-c", "echo $REASON; exit 3"),
            Map.of("REASON", "disk full"),
            directory.resolve("log"));
    waitUntil("the child has exited", () -> !child.isAlive());

    assertThatThrownBy(() -> child.checkAlive("node 1"))
        .hasMessageContainingAll("node 1 exited with status 3", "disk full");
  }
}
