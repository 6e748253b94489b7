package dev.dockslip.server.startup;

import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.config.SettingsReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The short JVM that {@code bin/dockslip server} runs before the node's. The script ignores its
 * failure, because the node reports an invalid configuration itself.
 */
public final class AotCacheSelector {
  /** The system property with the directory in which the node should create a cache. */
  static final String MISSING_CACHE_PROPERTY = "dockslip.missing-aot-cache";

  private static final String CONFIG_OPTION = "--config";

  private AotCacheSelector() {}

  /** Prints at most one option for the JVM of the node whose command line is {@code arguments}. */
  public static void main(String[] arguments) throws IOException {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].equals(CONFIG_OPTION)) {
        printOption(arguments[index + 1]);
      } else if (arguments[index].startsWith(CONFIG_OPTION + "=")) {
        printOption(arguments[index].substring(CONFIG_OPTION.length() + 1));
      }
    }
  }

  private static void printOption(String configurationFile) throws IOException {
    Path file = Path.of(configurationFile).toAbsolutePath().normalize();
    Path directory =
        new SettingsReader(SettingsFile.readWithLineNumbers(file), System.getenv())
            .readRequired("node.data-directory", file::resolveSibling)
            .normalize()
            .resolve("aot-cache");
    Optional<AotCache> cache = AotCache.forCurrentJvm(directory);
    if (cache.isPresent()) {
      System.out.println(
          cache
              .get()
              .findJvmOption()
              .orElseGet(() -> "-D" + MISSING_CACHE_PROPERTY + "=" + directory));
    }
  }
}
