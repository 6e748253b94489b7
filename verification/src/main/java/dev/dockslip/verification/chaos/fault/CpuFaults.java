package dev.dockslip.verification.chaos.fault;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Takes CPU time from a node. Each method returns the action that ends its fault. */
public final class CpuFaults {
  private static final Duration PAUSED_DURATION = Duration.ofMillis(75);
  private static final Duration RUNNING_DURATION = Duration.ofMillis(25);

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

  /** Leaves the node the first of its cores. Needs Linux's {@code taskset}. */
  public static Runnable pinToOneCore(LocalNode node) {
    String output = ShellCommand.runCommand("taskset", "--cpu-list", "--pid", node.getPid());
    String cores = output.substring(output.lastIndexOf(':') + 1).strip();
    setCores(node, cores.split("[,-]", -1)[0]);
    return () -> setCores(node, cores);
  }

  private static void setCores(LocalNode node, String cores) {
    ShellCommand.runCommand("taskset", "--all-tasks", "--cpu-list", "--pid", cores, node.getPid());
  }
}
