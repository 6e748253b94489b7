package dev.dockslip.benchmarks.resources;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The counters of the servers' TCP connections at one time, from Linux's {@code ss}. */
final class SocketTable {
  /** The local address, peer address and owner in a line of {@code ss}. */
  private static final Pattern SOCKET = Pattern.compile("(\\S+)\\s+(\\S+)\\s+users:.*?pid=(\\d+)");

  private static final Pattern COUNTER = Pattern.compile(" ([a-z_]+):(\\d+)");

  /** One end of a TCP connection. */
  record Socket(String localAddress, String peerAddress) {
    Socket getOtherEnd() {
      return new Socket(/* localAddress= */ peerAddress, /* peerAddress= */ localAddress);
    }
  }

  /** A count of {@code socket} that is reported in {@code group}. */
  record SegmentCounter(Socket socket, String group) {}

  private record Entry(long pid, Map<String, Long> counters) {
    long getCounter(String name) {
      return counters.getOrDefault(name, 0L);
    }
  }

  private final List<Long> serverPids;
  private final Map<Socket, Entry> entries = new HashMap<>();

  private SocketTable(List<Long> serverPids, String table) {
    this.serverPids = serverPids;
    for (String line : table.lines().toList()) {
      Matcher socket = SOCKET.matcher(line);
      if (socket.find()) {
        entries.put(
            new Socket(unmapAddress(socket.group(1)), unmapAddress(socket.group(2))),
            new Entry(
                Long.parseLong(socket.group(3)),
                COUNTER
                    .matcher(line.substring(socket.end()))
                    .results()
                    .collect(
                        Collectors.toMap(
                            match -> match.group(1),
                            match -> Long.valueOf(match.group(2)),
                            (first, _) -> first))));
      }
    }
  }

  /** Returns an empty table if {@code ss}, which is part of iproute2, is not installed. */
  static SocketTable readTable(List<Long> serverPids) throws InterruptedException {
    try {
      return new SocketTable(
          serverPids,
          Tools.runTool("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"));
    } catch (IOException _) {
      return new SocketTable(serverPids, "");
    }
  }

  /** Returns the bytes received by each socket whose two ends both belong to the servers. */
  Map<Socket, Long> getPeerBytes() {
    Map<Socket, Long> bytes = new HashMap<>();
    entries.forEach(
        (socket, entry) -> {
          if (serverPids.contains(entry.pid()) && findRole(socket).equals("peer")) {
            bytes.put(socket, entry.getCounter("bytes_received"));
          }
        });
    return bytes;
  }

  /**
   * Returns the segments of the servers' sockets, each counted once. Groups are the role of the
   * other end, and its subsets with a payload.
   */
  Map<SegmentCounter, Long> getSegmentCounts() {
    Map<SegmentCounter, Long> counts = new HashMap<>();
    entries.forEach(
        (socket, entry) -> {
          if (!serverPids.contains(entry.pid())) {
            return;
          }
          String role = findRole(socket);
          boolean isPeer = role.equals("peer");
          counts.put(
              new SegmentCounter(socket, role),
              entry.getCounter("segs_out") + (isPeer ? 0 : entry.getCounter("segs_in")));
          counts.put(
              new SegmentCounter(socket, role + "_data_out"), entry.getCounter("data_segs_out"));
          if (!isPeer) {
            counts.put(
                new SegmentCounter(socket, role + "_data_in"), entry.getCounter("data_segs_in"));
          }
        });
    return counts;
  }

  /** Returns the role of the other end of {@code socket}. The clients run in this process. */
  private String findRole(Socket socket) {
    Entry otherEnd = entries.get(socket.getOtherEnd());
    if (otherEnd != null && serverPids.contains(otherEnd.pid())) {
      return "peer";
    }
    return otherEnd != null && otherEnd.pid() == ProcessHandle.current().pid()
        ? "client"
        : "service";
  }

  /** Converts an IPv4-mapped IPv6 address to IPv4, which the other end may use. */
  private static String unmapAddress(String address) {
    return address.replaceFirst("\\[::ffff:(.*)]", "$1");
  }
}
