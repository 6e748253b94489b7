package dev.dockslip.server.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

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
  private static final Duration START_TIMEOUT = Duration.ofSeconds(120);

  private final Path directory;
  private final List<LocalNode> nodes = new ArrayList<>();

  LocalCluster(LocalClusterBuilder options) {
    directory = options.directory;
  }

  /** Returns the options of a cluster in {@code directory}, which is empty or holds a cluster. */
  public static LocalClusterBuilder builder(Path directory) {
    return new LocalClusterBuilder(directory);
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the node with {@code nodeId}, which starts at 1. */
  public LocalNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /** Returns the addresses that a client connects to. */
  public List<String> getClientAddresses() {
    return nodes.stream().map(LocalNode::getClientAddress).toList();
  }

  /** Starts the nodes that are down, and waits until every partition serves. */
  public void start() {
    nodes.stream().filter(node -> !node.isAlive()).forEach(LocalNode::start);
    awaitReady(START_TIMEOUT);
  }

  /** Waits until every running node is ready. No node may be paused. */
  public void awaitReady(Duration timeout) {
    throw new UnsupportedOperationException("the server is not wired yet");
  }

  /** Kills every node. The directory remains. */
  @Override
  public void close() {
    nodes.forEach(LocalNode::kill);
  }
}
