package dev.dockslip.server.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, and its current process. Thread-safe. */
public final class LocalNode {
  /** The consecutive ports that a node takes. */
  public static final int PORT_COUNT = 3;

  /** The share of the machine's memory to which the heaps of all nodes may grow together. */
  private static final double TOTAL_HEAP_PERCENTAGE = 50;

  private final LocalClusterBuilder options;
  private final int id;
  private final int firstPort;
  private final int nodeCount;
  private final String clientAddress;
  private @Nullable ChildProcess process;
  private boolean isStarted;

  LocalNode(LocalClusterBuilder options, int id, int basePort, int nodeCount) {
    this.options = options;
    this.id = id;
    this.nodeCount = nodeCount;
    this.firstPort = basePort + (id - 1) * PORT_COUNT;
    this.clientAddress = options.clientAddressMapper.mapAddress(id, getClientListenAddress());
  }

  public int getId() {
    return id;
  }

  /** Returns the address that clients are given. */
  public String getClientAddress() {
    return clientAddress;
  }

  public URI getHttpUrl() {
    return URI.create("http://" + getHttpListenAddress());
  }

  public String getHttpListenAddress() {
    return LoopbackPorts.HOST + ":" + (firstPort + 1);
  }

  public String getClientListenAddress() {
    return LoopbackPorts.HOST + ":" + firstPort;
  }

  public String getPeerListenAddress() {
    return LoopbackPorts.HOST + ":" + (firstPort + 2);
  }

  /**
   * Returns the directory with the node's log and state. It may be deleted while the node is down.
   */
  public Path getDataDirectory() {
    return options.directory.resolve("node-" + id);
  }

  public Path getConfigurationFile() {
    return ClusterDirectory.getConfigurationFile(options.directory, id);
  }

  /** Returns the file with the output of all the node's processes. */
  public Path getLogFile() {
    return options.directory.resolve("node-" + id + ".log");
  }

  /** Returns the id of the most recently started process. */
  public long getPid() {
    return getProcess().getPid();
  }

  /** Returns whether the node's process exists, even if it is paused. */
  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Starts the node's process, and does not wait until it serves. */
  public synchronized void start() {
    if (isAlive()) {
      throw new IllegalStateException("node " + id + " is already running as process " + getPid());
    }
    for (int port = firstPort; port < firstPort + PORT_COUNT; port++) {
      LoopbackPorts.checkFree(port, "node " + id);
    }
    List<String> command = new ArrayList<>(options.commandPrefix.apply(id));
    if (options.cores != null) {
      String[] coreLists = options.cores.split("/", -1);
      command.addAll(List.of("taskset", "--cpu-list", coreLists[(id - 1) % coreLists.length]));
    }
    List<String> jvmOptions = new ArrayList<>(options.jvmOptions);
    // See jvm-node.options.
    jvmOptions.addAll(
        0, List.of("-XX:-ExitOnOutOfMemoryError", "-XX:+ExplicitGCInvokesConcurrent"));
    jvmOptions.addFirst("-XX:MaxRAMPercentage=" + TOTAL_HEAP_PERCENTAGE / nodeCount);
    command.addAll(
        JavaCommand.create(
            jvmOptions,
            List.of(),
            "dev.dockslip.server.cli.DockslipCommand",
            List.of("server", "--config", getConfigurationFile().toString())));
    Map<String, String> environment = options.environment.apply(id);
    process =
        options.isDetached
            ? ChildProcess.startDetached(command, environment, getLogFile())
            : ChildProcess.start(command, environment, getLogFile());
    isStarted = true;
  }

  /** Shuts the node down with SIGTERM, if it is running, and waits until it has exited. */
  public synchronized void stop() {
    isStarted = false;
    if (process != null) {
      process.stop();
    }
  }

  /** Kills the node with SIGKILL, if it is running, and waits until it has exited. */
  public synchronized void kill() {
    isStarted = false;
    if (process != null) {
      process.kill();
    }
  }

  /** Kills the node if it is running, and starts it again. */
  public synchronized void restart() {
    kill();
    start();
  }

  /** Freezes the node with SIGSTOP. */
  public void pause() {
    getProcess().pause();
  }

  /** Continues a paused node. */
  public void resume() {
    getProcess().resume();
  }

  /** Throws {@link IllegalStateException}, with the end of the log, if the process has exited. */
  public void checkAlive() {
    getProcess().checkAlive("node " + id);
  }

  /** Returns whether the node was started, and not stopped or killed since. */
  public synchronized boolean isStarted() {
    return isStarted;
  }

  private synchronized ChildProcess getProcess() {
    if (process == null) {
      throw new IllegalStateException("node " + id + " has not been started");
    }
    return process;
  }
}
