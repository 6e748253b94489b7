package dev.dockslip.benchmarks.resources;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the kernel's counters of a set of processes. Other systems have none. */
record LinuxCounters(List<Long> pids) {
  private static final long MICROS_PER_CLOCK_TICK = 10_000;

  /** The name, user time and system time in a thread's {@code stat} file. */
  private static final Pattern THREAD_STAT =
      Pattern.compile("\\((.*)\\)(?: \\S+){11} (\\d+) (\\d+)");

  private static final Pattern CONTEXT_SWITCHES =
      Pattern.compile("voluntary_ctxt_switches:\\s+(\\d+)");

  /** A thread, and its name without numbers. */
  record ThreadId(String id, String group) {}

  /** Returns {@code field} of {@code /proc/PID/io}, by process id. */
  Map<Long, Long> readIoBytes(String field) {
    Pattern pattern = Pattern.compile("(?m)^" + field + ": (\\d+)");
    Map<Long, Long> bytes = new HashMap<>();
    for (long pid : pids) {
      Matcher matcher = pattern.matcher(readIfPresent(Path.of("/proc/" + pid + "/io")));
      if (matcher.find()) {
        bytes.put(pid, Long.parseLong(matcher.group(1)));
      }
    }
    return bytes;
  }

  Map<ThreadId, Long> readThreadCpuMicros() {
    return readThreadCounters(
        (_, stat) ->
            (Long.parseLong(stat.group(2)) + Long.parseLong(stat.group(3)))
                * MICROS_PER_CLOCK_TICK);
  }

  /** Returns the sum of each thread's voluntary and involuntary context switches. */
  Map<ThreadId, Long> readContextSwitches() {
    return readThreadCounters(
        (directory, _) ->
            CONTEXT_SWITCHES
                .matcher(readIfPresent(directory.resolve("status")))
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum());
  }

  /** Applies {@code reader} to each thread's directory and the match of its {@code stat} file. */
  private Map<ThreadId, Long> readThreadCounters(ToLongBiFunction<Path, Matcher> reader) {
    Map<ThreadId, Long> counters = new HashMap<>();
    for (long pid : pids) {
      for (File task :
          requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
        Matcher stat = THREAD_STAT.matcher(readIfPresent(task.toPath().resolve("stat")));
        if (stat.find()) {
          String group = stat.group(1).replaceAll("[-#]\\d+|[-#]$", "");
          counters.put(
              new ThreadId(task.getName(), group), reader.applyAsLong(task.toPath(), stat));
        }
      }
    }
    return counters;
  }

  /** Returns an empty string for a file that does not exist, as after its thread has ended. */
  private static String readIfPresent(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException _) {
      return "";
    }
  }
}
