package dev.dockslip.server;

import dev.dockslip.engine.replication.CpuSample;
import dev.dockslip.protocol.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reads how much of the time this process's CPUs have been idle, from Linux's {@code /proc}. Unlike
 * in the JDK's load figures, time that a hypervisor has withheld is not idle.
 */
final class IdleCpuSampler {
  private static final Duration INTERVAL = Duration.ofMillis(400);
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

  // The columns of a CPU's line. Those after the stolen time repeat parts of the others.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private long lastIdleTicks;
  private long lastStolenTicks;
  private long lastTotalTicks;

  IdleCpuSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /**
   * Samples on {@code executor}, and calls {@code listener} on {@code eventLoop}, until a close.
   */
  void startSampling(Executor executor, EventLoop eventLoop, Consumer<CpuSample> listener) {
    executor.execute(
        () -> {
          takeSample().ifPresent(sample -> eventLoop.execute(() -> listener.accept(sample)));
          eventLoop.schedule(
              INTERVAL.toNanos(), () -> startSampling(executor, eventLoop, listener));
        });
  }

  /** Returns the use since the previous call, or nothing if the system does not tell. */
  Optional<CpuSample> takeSample() {
    BitSet allowedCpus;
    List<String> lines;
    try {
      allowedCpus = readAllowedCpus();
      lines = Files.readAllLines(procDirectory.resolve("stat"));
    } catch (IOException _) {
      return Optional.empty();
    }
    long idleTicks = 0;
    long stolenTicks = 0;
    long totalTicks = 0;
    for (String line : lines) {
      String[] columns = line.startsWith("cpu") ? line.split(" +", -1) : new String[0];
      if (columns.length > STEAL_COLUMN
          && !columns[0].equals("cpu")
          && allowedCpus.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
        idleTicks += Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]);
        stolenTicks += Long.parseLong(columns[STEAL_COLUMN]);
        for (int column = 1; column <= STEAL_COLUMN; column++) {
          totalTicks += Long.parseLong(columns[column]);
        }
      }
    }
    long newIdleTicks = idleTicks - lastIdleTicks;
    long newTotalTicks = totalTicks - lastTotalTicks;
    long newStolenTicks = stolenTicks - lastStolenTicks;
    lastIdleTicks = idleTicks;
    lastStolenTicks = stolenTicks;
    lastTotalTicks = totalTicks;
    return newTotalTicks <= 0
        ? Optional.empty()
        : Optional.of(
            new CpuSample(
                Math.clamp(100 * newIdleTicks / newTotalTicks, 0, 100),
                Math.clamp(100 * newStolenTicks / newTotalTicks, 0, 100)));
  }

  private BitSet readAllowedCpus() throws IOException {
    BitSet cpus = new BitSet();
    for (String line : Files.readAllLines(procDirectory.resolve("self/status"))) {
      if (line.startsWith(AFFINITY_FIELD)) {
        for (String range : line.substring(AFFINITY_FIELD.length()).strip().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return cpus;
  }
}
