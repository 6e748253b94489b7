package dev.dockslip.verification.chaos.fault;

import dev.dockslip.server.cluster.CpuAffinity;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.history.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Takes CPU time from a node. Each method returns the action that ends its fault. */
public final class CpuFaults {
  private static final Duration PAUSED_DURATION = Duration.ofMillis(75);
  private static final Duration RUNNING_DURATION = Duration.ofMillis(25);

  private static final int BUSY_PROCESS_COUNT = 2;

  private CpuFaults() {}

  /** Stops the node for most of each period, as a container's exhausted CPU quota does. */
  public static Runnable startThrottling(LocalNode node) {
    AtomicBoolean isActive = new AtomicBoolean(true);
    CompletableFuture<?> throttling =
        CompletableFuture.runAsync(
            () -> {
              while (isActive.get()) {
                node.pause();
                RunClock.sleepFor(PAUSED_DURATION);
                node.resume();
                RunClock.sleepFor(RUNNING_DURATION);
              }
            },
            Thread.ofPlatform().name("cpu-quota").daemon()::start);
    return () -> {
      isActive.set(false);
      throttling.join();
    };
  }

  /** Leaves the node one core, which busy processes share. Needs Linux's {@code taskset}. */
  public static Runnable pinToContendedCore(LocalNode node) {
    String cores = CpuAffinity.readCores(node.getPid());
    String core = cores.split("[,-]", -1)[0];
    List<Process> competitors =
        Stream.generate(() -> startBusyProcess(core)).limit(BUSY_PROCESS_COUNT).toList();
    CpuAffinity.pinProcess(node.getPid(), core);
    return () -> {
      competitors.forEach(Process::destroy);
      CpuAffinity.pinProcess(node.getPid(), cores);
    };
  }

  /** The process also ends with this JVM. */
  private static Process startBusyProcess(String core) {
    String script = "while kill -0 " + ProcessHandle.current().pid() + "; do :; done";
    try {
      return new ProcessBuilder("taskset", "--cpu-list", core, "sh", "-c", script).start();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot run taskset", exception);
    }
  }
}
