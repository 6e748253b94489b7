package dev.dockslip.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads and sets the cores of a running process. Needs Linux's {@code taskset}. */
public final class CpuAffinity {
  private record TasksetResult(boolean hasSucceeded, String output) {}

  private CpuAffinity() {}

  /** Returns the cores of the main thread of process {@code pid}, as in {@code 0-3,8}. */
  public static String readCores(long pid) {
    TasksetResult result = runTaskset("-pc", Long.toString(pid));
    if (!result.hasSucceeded()) {
      throw new IllegalStateException(
          "cannot read the cores of process " + pid + ": " + result.output());
    }
    return result.output().substring(result.output().lastIndexOf(':') + 1).strip();
  }

  /** Pins every thread of process {@code pid}. Later threads and child processes inherit that. */
  public static void pinProcess(long pid, String cores) {
    // With -a, taskset also fails if a thread exits meanwhile, and then skips the remaining ones.
    // Without it, only the main thread is pinned, so only a lasting cause makes it fail.
    while (!runTaskset("-apc", cores, Long.toString(pid)).hasSucceeded()) {
      TasksetResult result = runTaskset("-pc", cores, Long.toString(pid));
      if (!result.hasSucceeded()) {
        throw new IllegalStateException(
            "cannot pin process " + pid + " to cores '" + cores + "': " + result.output());
      }
    }
  }

  private static TasksetResult runTaskset(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder("taskset").redirectErrorStream(true);
    builder.command().addAll(List.of(arguments));
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      return new TasksetResult(process.onExit().join().exitValue() == 0, output);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot run taskset", exception);
    }
  }
}
