package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Mounts a directory of the same file system, as container runtimes do with their volumes. */
@EnabledOnOs(OS.LINUX)
final class BindMountTest {
  private static final String MOUNTED = "mounted";
  private static final String SCRIPT =
      """
      unshare --map-root-user --mount sh -c \
      'mount --bind "$0" "$0" && echo %s && exec "$1" -Xmx64m -cp "$2" "$3" "$0"' "$@"
      """
          .formatted(MOUNTED);

  /** Runs in the mount namespace. */
  static final class RenameCheck {
    private RenameCheck() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println("canRename=" + StoreRepair.canRename(Path.of(arguments[0])));
    }
  }

  @Test
  void storeOnABindMountIsRepairedInPlace(@TempDir Path directory) throws IOException {
    Path store = Files.createDirectory(directory.resolve("state"));
    assertThat(StoreRepair.canRename(store)).isTrue();

    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                SCRIPT,
                "sh",
                store.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                RenameCheck.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assumeTrue(output.lines().anyMatch(MOUNTED::equals), () -> "cannot mount: " + output);
    assertThat(output).contains("canRename=false");
  }
}
