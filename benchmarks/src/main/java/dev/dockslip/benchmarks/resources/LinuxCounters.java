package dev.dockslip.benchmarks.resources;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the kernel's counters of a set of processes. Other systems have none. */
record LinuxCounters(List<Long> pids) {
  private static final long MICROS_PER_CLOCK_TICK = 10_000;

  /** The name, user time and system time in a thread's {@code stat} file. */
  private static final Pattern THREAD_STAT =
      Pattern.compile("\\((.*)\\)(?: \\S+){11} (\\d+) (\\d+)");

  /** The local address, peer address and owner in a line of {@code ss}. */
  private static final Pattern SOCKET = Pattern.compile("(\\S+)\\s+(\\S+)\\s+users:.*?pid=(\\d+)");

  private static final Pattern RECEIVED_BYTES = Pattern.compile("bytes_received:(\\d+)");

  /** A thread, and its name without numbers. */
  record ThreadId(String id, String group) {}

  /** One end of a TCP connection. */
  record Socket(String localAddress, String peerAddress) {}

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
    Map<ThreadId, Long> micros = new HashMap<>();
    for (long pid : pids) {
      for (File task :
          requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
        Matcher stat = THREAD_STAT.matcher(readIfPresent(task.toPath().resolve("stat")));
        if (stat.find()) {
          long ticks = Long.parseLong(stat.group(2)) + Long.parseLong(stat.group(3));
          String group = stat.group(1).replaceAll("[-#]\\d+|[-#]$", "");
          micros.put(new ThreadId(task.getName(), group), ticks * MICROS_PER_CLOCK_TICK);
        }
      }
    }
    return micros;
  }

  /** Returns the bytes received by each socket whose two ends both belong to the processes. */
  Map<Socket, Long> readPeerBytes() throws InterruptedException {
    String table;
    try {
      table = Tools.runTool("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline");
    } catch (IOException _) {
      // ss is part of Linux's iproute2.
      return Map.of();
    }
    Map<Socket, Long> bytes = new HashMap<>();
    for (String line : table.lines().toList()) {
      Matcher socket = SOCKET.matcher(line);
      if (socket.find() && pids.contains(Long.valueOf(socket.group(3)))) {
        Matcher received = RECEIVED_BYTES.matcher(line);
        bytes.put(
            new Socket(unmapAddress(socket.group(1)), unmapAddress(socket.group(2))),
            received.find() ? Long.parseLong(received.group(1)) : 0);
      }
    }
    bytes
        .keySet()
        .removeIf(
            socket ->
                !bytes.containsKey(
                    new Socket(
                        /* localAddress= */ socket.peerAddress(),
                        /* peerAddress= */ socket.localAddress())));
    return bytes;
  }

  /** Converts an IPv4-mapped IPv6 address to IPv4, which the other end may use. */
  private static String unmapAddress(String address) {
    return address.replaceFirst("\\[::ffff:(.*)]", "$1");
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
