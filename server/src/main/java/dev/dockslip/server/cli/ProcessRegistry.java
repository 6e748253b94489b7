package dev.dockslip.server.cli;

import dev.dockslip.server.config.SettingsFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * The file in which {@code cluster up} lists its processes. Process ids are reused, so each of
 * these processes also has a random token in its command line, and no other one is signalled.
 */
final class ProcessRegistry {
  private static final String FILE_NAME = "processes.properties";
  private static final String PID_PREFIX = "pid.";
  private static final String TOKEN_SETTING = "token";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path file;
  private final String token = UUID.randomUUID().toString();
  private final Map<String, String> entries =
      new TreeMap<>(Map.of("format-version", "1", TOKEN_SETTING, token));

  ProcessRegistry(Path directory) {
    file = directory.resolve(FILE_NAME);
  }

  /** Returns the JVM option that every registered process must have. */
  String getJvmOption() {
    return "-Ddockslip.process-token=" + token;
  }

  void addProcess(String name, long pid) {
    entries.put(PID_PREFIX + name, Long.toString(pid));
    SettingsFile.write(file, entries);
  }

  /**
   * Sends SIGTERM, then SIGKILL, to the running processes of {@code directory}; returns their ids.
   */
  static List<Long> stopProcesses(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return List.of();
    }
    Map<String, String> entries = SettingsFile.read(file);
    String token = entries.getOrDefault(TOKEN_SETTING, "");
    if (token.isEmpty()) {
      throw new IllegalStateException(file + " has no " + TOKEN_SETTING);
    }
    // An exited process that nobody has reaped has no command line either.
    Predicate<ProcessHandle> isRunning =
        process -> process.info().commandLine().orElse("").contains(token);
    List<ProcessHandle> processes =
        entries.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(PID_PREFIX))
            .flatMap(entry -> ProcessHandle.of(Long.parseLong(entry.getValue())).stream())
            .filter(isRunning)
            .toList();
    processes.forEach(ProcessHandle::destroy);
    if (!awaitExit(processes, isRunning)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!awaitExit(processes, isRunning)) {
        throw new IllegalStateException(
            "cannot stop processes " + processes.stream().filter(isRunning).toList());
      }
    }
    return processes.stream().map(ProcessHandle::pid).toList();
  }

  private static boolean awaitExit(
      List<ProcessHandle> processes, Predicate<ProcessHandle> isRunning) {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (processes.stream().anyMatch(isRunning)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
