package dev.dockslip.verification.chaos.fault;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.load.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Three node processes that run {@link ChaosApplication}, and the means to break them. */
public final class FaultyCluster implements AutoCloseable {
  public static final int NODE_COUNT = 3;

  /** Nodes that join take the ports of the proxies, so a run has either. */
  public static final int MAX_JOINING_NODE_COUNT = 2;

  /** The nodes' ports, and then one per proxy. */
  public static final int PORT_COUNT =
      NODE_COUNT * LocalNode.PORT_COUNT + NODE_COUNT * (NODE_COUNT - 1);

  /** A node that meets damaged data stops, and sets the data aside on its next start. */
  private static final int MAX_RESTART_COUNT = 3;

  private final PeerNetwork network;
  private final SystemCallFaults systemCalls;
  private final LocalCluster cluster;

  /**
   * The configuration of the nodes.
   *
   * @param usesProxies whether {@link #getNetwork} has an effect. Proxies add latency
   */
  public record Settings(
      int basePort,
      boolean usesProxies,
      List<String> jvmOptions,
      Map<String, String> nodeSettings) {}

  /** Creates a cluster in {@code directory}, and starts no node. */
  public FaultyCluster(Path directory, Settings settings, URI servicesUrl) throws IOException {
    systemCalls = new SystemCallFaults(directory, NODE_COUNT + MAX_JOINING_NODE_COUNT);
    network = new PeerNetwork(settings.basePort() + NODE_COUNT * LocalNode.PORT_COUNT);
    LocalClusterBuilder builder =
        LocalCluster.builder(directory)
            .nodeCount(NODE_COUNT)
            .basePort(settings.basePort())
            .jvmOptions(settings.jvmOptions())
            .environment(nodeId -> systemCalls.createEnvironment(getNode(nodeId)))
            .applicationProvider(ChaosApplication.class)
            .applicationProperty(ChaosApplication.SERVICES_URL_PROPERTY, servicesUrl.toString());
    settings.nodeSettings().forEach(builder::setting);
    if (settings.usesProxies()) {
      builder.peerAddressMapper(network::startProxy);
    }
    cluster = builder.create();
  }

  public PeerNetwork getNetwork() {
    return network;
  }

  public SystemCallFaults getSystemCalls() {
    return systemCalls;
  }

  public List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  public LocalNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  /** Configures a node that joins the cluster once it is started. */
  public LocalNode addNode() {
    return cluster.addNode("");
  }

  public List<LocalNode> getPeers(LocalNode node) {
    return getNodes().stream().filter(other -> other.getId() != node.getId()).toList();
  }

  public List<String> getClientAddresses() {
    return cluster.getClientAddresses();
  }

  /** Starts the nodes that were killed, and waits until all have caught up. */
  public void startNodes() {
    getNodes().stream().filter(node -> !node.isStarted()).forEach(LocalNode::start);
    awaitReady();
  }

  /**
   * Like {@link #startNodes}, but restarts {@code damagedNode} if it exits, as a supervisor does.
   */
  public void superviseNode(LocalNode damagedNode) {
    for (int restartCount = 0; ; restartCount++) {
      try {
        startNodes();
        return;
      } catch (IllegalStateException exception) {
        if (damagedNode.isAlive() || restartCount == MAX_RESTART_COUNT) {
          throw exception;
        }
        damagedNode.kill();
      }
    }
  }

  /** Waits until every running node has caught up. Fails if a node has exited by itself. */
  public void awaitReady() {
    cluster.awaitReady(Workload.PROGRESS_TIMEOUT);
  }

  /** Returns the leader and term of each partition, as {@code node} sees them. */
  public List<Response.Leader> readLeaders(LocalNode node) {
    return LeaderProbe.readLeaders(node.getClientAddress());
  }

  /** Returns the most memory that the current process of {@code node} has had resident. */
  public static long readPeakResidentBytes(LocalNode node) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + node.getPid() + "/status"))) {
      String line =
          lines.filter(candidate -> candidate.startsWith("VmHWM:")).findFirst().orElseThrow();
      return 1024 * Long.parseLong(line.replaceAll("\\D", ""));
    } catch (IOException exception) {
      throw new IllegalStateException("node " + node.getId() + " has exited", exception);
    }
  }

  @Override
  public void close() {
    cluster.close();
    network.close();
  }
}
