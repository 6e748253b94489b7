package dev.dockslip.benchmarks.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the system calls of processes with Linux's {@code perf stat}. */
final class SystemCallCounter {
  /** The reported group of each tracepoint. */
  private static final Map<String, String> GROUPS =
      Map.of(
          "raw_syscalls:sys_enter", "total",
          "syscalls:sys_enter_read", "read",
          "syscalls:sys_enter_recvfrom", "read",
          "syscalls:sys_enter_write", "write",
          "syscalls:sys_enter_writev", "write",
          "syscalls:sys_enter_sendto", "write",
          "syscalls:sys_enter_fsync", "fsync",
          "syscalls:sys_enter_fdatasync", "fsync",
          "syscalls:sys_enter_futex", "futex");

  private final Process process;

  /** Starts to count for {@code duration}, also in threads that start later. */
  SystemCallCounter(List<Long> pids, Duration duration) throws IOException {
    process =
        new ProcessBuilder(
                "perf",
                "stat",
                "--field-separator=;",
                "--event=" + String.join(",", GROUPS.keySet()),
                "--pid=" + pids.stream().map(String::valueOf).collect(Collectors.joining(",")),
                "sleep",
                Long.toString(duration.toSeconds()))
            .redirectErrorStream(true)
            .start();
  }

  /** Waits for the end of the duration, and returns the counts by group. */
  Map<String, Long> awaitCounts() throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("perf stat failed: " + output.strip());
    }
    return parseCounts(output);
  }

  /** Parses lines whose first fields are the count, its unit and the tracepoint. */
  static Map<String, Long> parseCounts(String output) {
    Map<String, Long> counts = new TreeMap<>();
    for (String line : output.lines().toList()) {
      String[] fields = line.split(";", -1);
      String group = fields.length > 2 ? GROUPS.get(fields[2]) : null;
      if (group != null && fields[0].matches("\\d+")) {
        counts.merge(group, Long.parseLong(fields[0]), Long::sum);
      }
    }
    return counts;
  }
}
