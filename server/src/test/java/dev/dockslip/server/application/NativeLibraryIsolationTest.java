package dev.dockslip.server.application;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.JavaCommand;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jpountz.util.Native;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class NativeLibraryIsolationTest {
  private static final String LIBRARY_NAME = "liblz4-java.so";

  /** Loads LZ4 as an application and then as the server, and prints who has mapped a file. */
  static final class Loader {
    public static void main(String[] arguments) throws Exception {
      Path jar = Path.of(Native.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      ApplicationClassLoader.createForJars(new ApplicationJars(List.of(jar)))
          .loadClass(Native.class.getName())
          .getMethod("load")
          .invoke(null);
      Path mappings = Path.of("/proc/self/maps");
      System.out.println("application " + Files.readString(mappings).contains(arguments[0]));
      Native.load();
      System.out.println("server " + Files.readString(mappings).contains(arguments[0]));
    }
  }

  @Test
  void applicationDoesNotLoadTheServersBinary(@TempDir Path directory) throws Exception {
    Path library = directory.resolve(LIBRARY_NAME);
    try (InputStream input =
        Native.class.getResourceAsStream(
            "linux/" + System.getProperty("os.arch") + "/" + LIBRARY_NAME)) {
      Files.copy(input, library);
    }
    ProcessBuilder builder =
        new ProcessBuilder(
                JavaCommand.create(
                    List.of(), List.of(), Loader.class.getName(), List.of(library.toString())))
            .redirectErrorStream(true);
    builder.environment().put("LD_LIBRARY_PATH", directory.toString());
    builder.environment().put("DOCKSLIP_NATIVE_DIRECTORY", directory.toString());

    assertThat(builder.start().getInputStream())
        .asString(UTF_8)
        .contains("application false", "server true");
  }
}
