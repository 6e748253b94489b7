package dev.dockslip.benchmarks.resources;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples the servers' memory, disk space and counters during one measurement. */
public final class ResourceMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(10);

  /** A measurement in progress. */
  public interface Sampling {
    /** Waits for its end, and returns its figures, or null if it has no servers. */
    @Nullable ResourceUsage awaitUsage(long eventsPerSecond) throws InterruptedException;
  }

  private final List<ServerProcess> servers;
  private final LinuxCounters counters;
  private final CounterSet<Long> writtenBytes;
  private final CounterSet<Long> readBytes;
  private final CounterSet<LinuxCounters.ThreadId> cpuMicros;
  private final CounterSet<LinuxCounters.ThreadId> contextSwitches;
  private final CounterSet<SocketTable.Socket> peerBytes;
  private final CounterSet<SocketTable.SegmentCounter> segments;
  private final long[] rssMib;
  private final long[] maxRssMib;
  private final List<Long> diskMib = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private long sampledNanos;
  private Map<String, Long> systemCalls = Map.of();

  private ResourceMonitor(List<ServerProcess> servers) throws InterruptedException {
    this.servers = servers;
    counters = new LinuxCounters(servers.stream().map(server -> server.process().pid()).toList());
    writtenBytes = new CounterSet<>(counters.readIoBytes("write_bytes"));
    readBytes = new CounterSet<>(counters.readIoBytes("read_bytes"));
    cpuMicros = new CounterSet<>(counters.readThreadCpuMicros());
    contextSwitches = new CounterSet<>(counters.readContextSwitches());
    SocketTable sockets = SocketTable.readTable(counters.pids());
    peerBytes = new CounterSet<>(sockets.getPeerBytes());
    segments = new CounterSet<>(sockets.getSegmentCounts());
    rssMib = new long[servers.size()];
    maxRssMib = new long[servers.size()];
  }

  /** Samples {@code servers} on a new thread, for {@code duration} after {@code warmUp}. */
  public static Sampling startSampling(
      List<ServerProcess> servers, Duration warmUp, Duration duration) {
    if (servers.isEmpty()) {
      return _ -> null;
    }
    FutureTask<ResourceMonitor> task =
        new FutureTask<>(
            () -> {
              Thread.sleep(warmUp);
              ResourceMonitor monitor = new ResourceMonitor(servers);
              SystemCallCounter callCounter =
                  servers.getFirst().countsSystemCalls()
                      ? new SystemCallCounter(monitor.counters.pids(), duration)
                      : null;
              monitor.takeSamples(duration.toNanos());
              if (callCounter != null) {
                monitor.systemCalls = callCounter.awaitCounts();
              }
              return monitor;
            });
    Thread.ofPlatform().name("bench-resources").daemon().start(task);
    return eventsPerSecond -> {
      try {
        return task.get().computeUsage(eventsPerSecond);
      } catch (ExecutionException exception) {
        throw new IllegalStateException(
            "cannot sample the servers: " + exception.getCause(), exception);
      }
    };
  }

  private ResourceUsage computeUsage(long eventsPerSecond) {
    double eventCount = sampledNanos / 1e9 * eventsPerSecond;
    Map<String, Long> switches = contextSwitches.sumIncreases(LinuxCounters.ThreadId::group);
    switches.put("total", switches.values().stream().mapToLong(Long::longValue).sum());
    return new ResourceUsage(
        Arrays.stream(rssMib).sum(),
        diskMib.getLast(),
        Arrays.stream(maxRssMib).boxed().toList(),
        diskMib,
        writtenBytes.divideTotal(eventCount),
        readBytes.divideTotal(eventCount),
        peerBytes.divideTotal(eventCount),
        divideCounts(cpuMicros.sumIncreases(LinuxCounters.ThreadId::group), eventCount),
        divideCounts(switches, eventCount),
        divideCounts(segments.sumIncreases(SocketTable.SegmentCounter::group), eventCount),
        divideCounts(systemCalls, eventCount));
  }

  /** Returns the quotients with three decimals, without those that round to 0. */
  private static Map<String, Double> divideCounts(Map<String, Long> counts, double divisor) {
    Map<String, Double> quotients = new TreeMap<>();
    counts.forEach((name, count) -> quotients.put(name, Math.round(count / divisor * 1e3) / 1e3));
    quotients.values().removeIf(quotient -> quotient == 0);
    return quotients;
  }

  private void takeSamples(long durationNanos) throws IOException, InterruptedException {
    sampleFootprint();
    for (long dueNanos = 0; dueNanos < durationNanos; ) {
      dueNanos = Math.min(durationNanos, dueNanos + SAMPLE_INTERVAL.toNanos());
      TimeUnit.NANOSECONDS.sleep(startNanos + dueNanos - System.nanoTime());
      sampledNanos = System.nanoTime() - startNanos;
      writtenBytes.addSample(counters.readIoBytes("write_bytes"));
      readBytes.addSample(counters.readIoBytes("read_bytes"));
      cpuMicros.addSample(counters.readThreadCpuMicros());
      contextSwitches.addSample(counters.readContextSwitches());
      SocketTable sockets = SocketTable.readTable(counters.pids());
      peerBytes.addSample(sockets.getPeerBytes());
      segments.addSample(sockets.getSegmentCounts());
      sampleFootprint();
    }
  }

  private void sampleFootprint() throws IOException, InterruptedException {
    long diskBytes = 0;
    for (int index = 0; index < servers.size(); index++) {
      ServerProcess server = servers.get(index);
      String pid = Long.toString(server.process().pid());
      rssMib[index] = Long.parseLong(Tools.runTool("ps", "-o", "rss=", "-p", pid)) >> 10;
      maxRssMib[index] = Math.max(maxRssMib[index], rssMib[index]);
      diskBytes += sumFileSizes(server.dataDirectory().toFile());
    }
    diskMib.add(diskBytes >> 20);
  }

  /** Counts a file that the server deletes meanwhile as empty. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ResourceMonitor::sumFileSizes).sum();
  }
}
