package dev.dockslip.server.startup;

import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates an {@link AotCache} by running {@link AotTraining} in another JVM. */
public final class AotCacheBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AotCacheBuilder.class);

  /** By then, the node's own replay and most of its compilation are over. */
  private static final Duration BACKGROUND_DELAY = Duration.ofMinutes(2);

  /** The training gets no other variable, so the node's settings and agents do not apply to it. */
  private static final List<String> INHERITED_VARIABLES =
      List.of("PATH", "LANG", "LC_ALL", "LD_LIBRARY_PATH", "DOCKSLIP_NATIVE_DIRECTORY");

  private AotCacheBuilder() {}

  /**
   * Creates the cache that {@link AotCacheSelector} has found missing, later and at low priority.
   */
  public static void startIfRequested() {
    String directory = System.getProperty(AotCacheSelector.MISSING_CACHE_PROPERTY);
    if (directory == null) {
      return;
    }
    Thread.ofPlatform()
        .name("aot-cache")
        .daemon()
        .start(
            () -> {
              try {
                // The key must describe the jars of this process, not those of a later upgrade.
                Optional<AotCache> cache = AotCache.forCurrentJvm(Path.of(directory));
                Thread.sleep(BACKGROUND_DELAY);
                if (cache.isPresent()) {
                  createIfMissing(cache.get(), List.of("nice", "-n", "19"));
                  LOGGER.info("Created the AOT cache in {} for the next start", directory);
                }
              } catch (IOException | InterruptedException | UncheckedIOException failure) {
                LOGGER.warn("Cannot create the AOT cache; the next start tries again", failure);
              }
            });
  }

  /**
   * Like {@link #prepareJvmOptions}, for the benchmark's and the fault scenarios' nodes. They share
   * one cache per class path in the source tree, and start like nodes that have run before.
   */
  public static List<String> prepareLocalClusterOptions(String module) {
    String home = System.getProperty("dockslip.home");
    return home == null
        ? List.of()
        : prepareJvmOptions(Path.of(home, "target", "aot-cache", module));
  }

  /**
   * Returns the options with which a JVM like this one uses the cache in {@code directory}, after
   * creating that if it is missing. They are empty if the class path permits no cache.
   */
  static List<String> prepareJvmOptions(Path directory) {
    try {
      Optional<AotCache> cache = AotCache.forCurrentJvm(directory);
      if (cache.isEmpty()) {
        return List.of();
      }
      createIfMissing(cache.get(), List.of());
      return cache.get().findJvmOption().stream().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A lock file makes concurrent processes wait for one training. */
  private static synchronized void createIfMissing(AotCache cache, List<String> commandPrefix)
      throws IOException {
    Path directory = Files.createDirectories(cache.getDirectory());
    try (FileChannel lockFile =
            FileChannel.open(
                directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      if (cache.findJvmOption().isPresent()) {
        return;
      }
      Path workDirectory = directory.resolve("training");
      Path logFile = directory.resolve("training.log");
      Files.deleteIfExists(logFile);
      deleteRecursively(workDirectory);
      Path newFile = Files.createDirectory(workDirectory).resolve("cache");
      try (ChildProcess training =
          ChildProcess.start(createCommand(commandPrefix, newFile), Map.of(), logFile)) {
        int exitStatus = training.awaitExit();
        if (exitStatus != 0 || !Files.exists(newFile)) {
          throw new IOException(
              "the training exited with status %d; see %s".formatted(exitStatus, logFile));
        }
        cache.installFile(newFile);
      } finally {
        deleteRecursively(workDirectory);
      }
    }
  }

  private static List<String> createCommand(List<String> prefix, Path newFile) {
    List<String> command = new ArrayList<>(List.of("env", "-i"));
    for (String name : INHERITED_VARIABLES) {
      String value = System.getenv(name);
      if (value != null) {
        command.add(name + "=" + value);
      }
    }
    command.addAll(prefix);
    command.addAll(
        JavaCommand.create(
            List.of(
                "-Xmx384m",
                "-XX:TieredStopAtLevel=1",
                // Method profiles should shorten the JIT compiler's warm-up, but have shown no
                // gain.
                // Record them again once a loaded restart shows one; see journal/startup.md.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTRecordTraining",
                "-XX:AOTCacheOutput=" + newFile),
            List.of(),
            AotTraining.class.getName(),
            List.of(newFile.resolveSibling("cluster").toString())));
    return command;
  }

  private static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
