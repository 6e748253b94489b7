package dev.dockslip.server.cluster;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.RecoveryOptions;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * A cluster of real node processes on this machine.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.builder(directory).applicationJar(jar).start()) {
 *   List<String> addresses = cluster.getClientAddresses();
 *   cluster.getNode(2).kill();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  /** How long {@link #start} waits. It allows for the recovery of a full log on a busy machine. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int PROBE_TIMEOUT_MILLIS = 1000;

  private final Path directory;
  private final ClusterDirectory clusterDirectory;
  private final List<LocalNode> nodes;

  LocalCluster(LocalClusterBuilder options) {
    directory = options.directory;
    clusterDirectory = new ClusterDirectory(options);
    nodes = new CopyOnWriteArrayList<>(clusterDirectory.createNodes());
  }

  /**
   * Returns the options of a cluster in {@code directory}. If it holds a cluster already, that
   * one's node count, ports and settings are the defaults.
   */
  public static LocalClusterBuilder builder(Path directory) {
    return new LocalClusterBuilder(directory);
  }

  /** Returns the configuration of node 1, if {@code directory} holds a cluster. */
  public static Optional<ServerConfiguration> findConfiguration(Path directory) {
    return ClusterDirectory.findConfiguration(directory);
  }

  /** Returns the base port of the cluster whose node 1 has {@code configuration}. */
  public static int getBasePort(ServerConfiguration configuration) {
    return NettyNetwork.parseAddress(configuration.listenAddresses().client()).getPort();
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  /**
   * Configures a node with the next id, which joins the cluster when it is started. A later {@link
   * #builder} of the same directory knows only the founding nodes.
   */
  public synchronized LocalNode addNode(String zone) {
    LocalNode node = clusterDirectory.createJoiningNode(nodes, zone);
    nodes.add(node);
    return node;
  }

  /** Returns the node with {@code nodeId}, which starts at 1. */
  public LocalNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /** Returns the addresses that a client connects to. */
  public List<String> getClientAddresses() {
    return nodes.stream().map(LocalNode::getClientAddress).toList();
  }

  /**
   * Starts the nodes that are down, and waits until every partition serves. If that fails, all
   * nodes are killed.
   */
  public void start() {
    try {
      nodes.stream().filter(node -> !node.isAlive()).forEach(LocalNode::start);
      awaitReady(START_TIMEOUT);
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /**
   * Like {@link #start}, after a majority of the data directories was restored. It runs {@code
   * dockslip recover --yes} once all nodes respond.
   */
  public void startAndRecover() {
    try {
      nodes.stream().filter(node -> !node.isAlive()).forEach(LocalNode::start);
      long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
      RecoveryOptions options =
          new RecoveryOptions(
              Set.of(),
              /* sourceNodeId= */ 0,
              /* ignoresArchive= */ false,
              /* acceptsEmptyPartitions= */ false,
              InstantSource.system());
      try (DockslipClient client =
          DockslipClient.connect(
              getClientAddresses(), ClientSettings.DEFAULTS.withRequestTimeout(START_TIMEOUT))) {
        Response.RecoveryPlan plan =
            client.getClusterAdmin().recover(options, /* planId= */ 0).join();
        while (!plan.applied()) {
          if (System.nanoTime() - deadlineNanos >= 0) {
            throw new IllegalStateException("the recovery is refused: " + plan.refusals());
          }
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          try {
            plan = client.getClusterAdmin().recover(options, plan.id()).join();
          } catch (CompletionException failure) {
            // An earlier attempt may have gone to another node, whose lock lasts for seconds.
            if (!(failure.getCause() instanceof DockslipException refusal
                && refusal.getReason() == DockslipException.Reason.CONFLICT)) {
              throw failure;
            }
          }
        }
      }
      awaitReady(START_TIMEOUT);
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /**
   * Waits until every node that was started, and not stopped or killed since, reports that it is
   * ready. For an election timeout after a kill, the others may still count on the dead leader.
   *
   * @throws IllegalStateException if a node has exited by itself, or after {@code timeout}
   */
  public void awaitReady(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<LocalNode> startedNodes = nodes.stream().filter(LocalNode::isStarted).toList();
      startedNodes.forEach(LocalNode::checkAlive);
      List<Path> unreadyLogFiles =
          startedNodes.stream()
              .filter(node -> !probeReadiness(node))
              .map(LocalNode::getLogFile)
              .toList();
      if (unreadyLogFiles.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IllegalStateException(
            "the cluster is not ready after %d ms; see %s"
                .formatted(timeout.toMillis(), unreadyLogFiles));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static boolean probeReadiness(LocalNode node) {
    try {
      var connection =
          (HttpURLConnection)
              node.getHttpUrl()
                  .resolve(HttpServer.READINESS_PATH)
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      connection.setRequestMethod("HEAD");
      connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  /** Kills every node. The directory remains. */
  @Override
  public void close() {
    nodes.forEach(LocalNode::kill);
  }
}
