package dev.dockslip.server;

import dev.dockslip.engine.replication.CpuSample;
import dev.dockslip.protocol.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Reads how much of the time this process's CPUs have been idle, from Linux's {@code /proc}. Unlike
 * in the JDK's load figures, time that a hypervisor has withheld is not idle. Neither is time
 * beyond a container's CPU limit.
 */
final class IdleCpuSampler {
  private static final Duration INTERVAL = Duration.ofMillis(400);
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

  // The columns of a CPU's line. Those after the stolen time repeat parts of the others.
  private static final int USER_COLUMN = 1;
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  /** The index in a process's status line, counted from the first field after the command. */
  private static final int OWN_USER_FIELD = 11;

  /** With more idle time, other processes have taken none that this one needed. */
  private static final int MAX_CONTENDED_IDLE_PERCENT = 10;

  /** CPU times in the kernel's ticks. {@code otherUser} excludes processes of a low priority. */
  private record Ticks(long total, long idle, long stolen, long otherUser) {
    Ticks subtract(Ticks earlier) {
      return new Ticks(
          total - earlier.total,
          idle - earlier.idle,
          stolen - earlier.stolen,
          otherUser - earlier.otherUser);
    }

    int convertToPercent(long ticks) {
      return Math.clamp(100 * ticks / total, 0, 100);
    }
  }

  private final Path procDirectory;
  private final DoubleSupplier processLoad;
  private Ticks lastTicks = new Ticks(0, 0, 0, 0);

  /**
   * {@code processLoad} returns the recently used fraction of the CPU limit, or a negative number.
   */
  IdleCpuSampler(Path procDirectory, DoubleSupplier processLoad) {
    this.procDirectory = procDirectory;
    this.processLoad = processLoad;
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
    Ticks ticks;
    try {
      ticks = readTicks(readAllowedCpus());
    } catch (IOException _) {
      return Optional.empty();
    }
    Ticks recent = ticks.subtract(lastTicks);
    lastTicks = ticks;
    if (recent.total <= 0) {
      return Optional.empty();
    }
    int idlePercent = recent.convertToPercent(recent.idle);
    long contendedTicks =
        idlePercent < MAX_CONTENDED_IDLE_PERCENT ? Math.max(0, recent.otherUser) : 0;
    int unusedPercent = Math.clamp(Math.round(100 * (1 - processLoad.getAsDouble())), 0, 100);
    return Optional.of(
        new CpuSample(
            Math.min(idlePercent, unusedPercent),
            recent.convertToPercent(recent.stolen + contendedTicks)));
  }

  private Ticks readTicks(BitSet allowedCpus) throws IOException {
    long userTicks = 0;
    long idleTicks = 0;
    long stolenTicks = 0;
    long totalTicks = 0;
    for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
      String[] columns = line.startsWith("cpu") ? line.split(" +", -1) : new String[0];
      if (columns.length > STEAL_COLUMN
          && !columns[0].equals("cpu")
          && allowedCpus.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
        userTicks += Long.parseLong(columns[USER_COLUMN]);
        idleTicks += Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]);
        stolenTicks += Long.parseLong(columns[STEAL_COLUMN]);
        for (int column = 1; column <= STEAL_COLUMN; column++) {
          totalTicks += Long.parseLong(columns[column]);
        }
      }
    }
    String status = Files.readString(procDirectory.resolve("self/stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return new Ticks(
        totalTicks, idleTicks, stolenTicks, userTicks - Long.parseLong(fields[OWN_USER_FIELD]));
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
