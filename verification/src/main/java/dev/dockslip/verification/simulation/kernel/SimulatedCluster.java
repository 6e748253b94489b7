package dev.dockslip.verification.simulation.kernel;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A bootstrapped cluster of production nodes, each on a simulated host of its own. */
public final class SimulatedCluster {
  private final Simulator simulator;
  private final ClusterConfiguration configuration;
  private final Application application;
  private final ServiceTransport services;
  private final @Nullable SimulatedArchive archive;
  private final SimulatedNetwork network;
  private final Placement placement;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Queue<Consumer<SimulatedNode>> handlerRunListeners = new ArrayDeque<>();
  private Consumer<HandlerRun> handlerTimeoutListener = _ -> {};
  private ObjIntConsumer<HandlerRun> runStartListener = (_, _) -> {};

  /** Creates and starts the nodes, which send their calls to {@code services}. */
  public SimulatedCluster(
      Simulator simulator,
      ClusterConfiguration configuration,
      Application application,
      ServiceTransport services) {
    this(simulator, configuration, application, services, /* archive= */ null);
  }

  /** Like the other constructor, with nodes that upload to {@code archive} unless that is null. */
  public SimulatedCluster(
      Simulator simulator,
      ClusterConfiguration configuration,
      Application application,
      ServiceTransport services,
      @Nullable SimulatedArchive archive) {
    this(simulator, configuration, application, services, archive, /* clusterId= */ null);
    nodes.subList(0, configuration.nodeCount()).forEach(SimulatedNode::bootstrap);
    nodes.forEach(SimulatedNode::start);
  }

  private SimulatedCluster(
      Simulator simulator,
      ClusterConfiguration configuration,
      Application application,
      ServiceTransport services,
      @Nullable SimulatedArchive archive,
      @Nullable UUID clusterId) {
    this.simulator = simulator;
    this.archive = archive;
    this.configuration = configuration;
    this.application = application;
    this.services = services;
    this.network = new SimulatedNetwork(simulator, configuration.networkSettings());
    List<Placement.Member> members = new ArrayList<>();
    for (int id = 1; id <= configuration.nodeCount(); id++) {
      members.add(createMember(id));
    }
    Placement uniform =
        Placement.createUniform(
            clusterId != null
                ? clusterId
                : new UUID(simulator.getRandom().nextLong(), simulator.getRandom().nextLong()),
            members,
            configuration.partitionIds().size(),
            configuration.replicaCount());
    this.placement = replacePartitionIds(uniform, configuration.partitionIds());
    members.forEach(member -> nodes.add(new SimulatedNode(this, member)));
    for (int count = 0; count < configuration.joiningNodeCount(); count++) {
      nodes.add(new SimulatedNode(this, createMember(nodes.size() + 1)));
    }
  }

  /** Returns stopped, empty nodes with this cluster's id and archive, on a network of their own. */
  public SimulatedCluster createSuccessor(int nodeCount, int replicaCount) {
    return new SimulatedCluster(
        simulator,
        configuration.withFoundingNodes(nodeCount, replicaCount),
        application,
        services,
        archive,
        placement.clusterId());
  }

  /** Returns the nodes in order of id. */
  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Returns the running node that leads {@code partition} in the highest term, if there is one. */
  public Optional<SimulatedNode> findLeader(int partition) {
    return nodes.stream()
        .filter(node -> node.getLeadingTerm(partition) > 0)
        .max(Comparator.comparingLong(node -> node.getLeadingTerm(partition)));
  }

  /** Passes the next node that starts a handler run to {@code listener}, once, as its own event. */
  public void onNextHandlerRun(Consumer<SimulatedNode> listener) {
    handlerRunListeners.add(listener);
  }

  /** Passes each run that a leader abandons after the handler timeout to {@code listener}. */
  public void setHandlerTimeoutListener(Consumer<HandlerRun> listener) {
    handlerTimeoutListener = listener;
  }

  /** Passes each run to {@code listener} before it starts, with the id of its partition. */
  public void setRunStartListener(ObjIntConsumer<HandlerRun> listener) {
    runStartListener = listener;
  }

  /**
   * Starts an empty node on {@code host} that joins as {@code nodeId}. {@link #getNodes} omits it.
   */
  public SimulatedNode startReplacement(int nodeId, String host) {
    SimulatedNode node = new SimulatedNode(this, createMember(nodeId, host));
    node.start();
    return node;
  }

  /**
   * Returns a stopped node on {@code host} with the id and advertised addresses of {@code nodeId}.
   */
  public SimulatedNode createDuplicate(int nodeId, String host) {
    return new SimulatedNode(
        this, requireNonNull(placement.findMember(nodeId)), createMember(nodeId, host));
  }

  /** Returns a line for each node, with the status of its replicas. */
  public String describeNodes() {
    StringBuilder text = new StringBuilder();
    nodes.forEach(node -> text.append("\n" + node.getHost() + " " + node.getStatus()));
    return text.toString();
  }

  public List<String> getClientAddresses() {
    return placement.members().stream().map(Placement.Member::clientAddress).toList();
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public ClusterConfiguration getConfiguration() {
    return configuration;
  }

  public @Nullable SimulatedArchive getArchive() {
    return archive;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the newest placement of any running node, or else the founding one. */
  public Placement findNewestPlacement() {
    return nodes.stream()
        .flatMap(node -> node.findPlacement().stream())
        .reduce(placement, BinaryOperator.maxBy(Comparator.comparingLong(Placement::version)));
  }

  /** Returns the founding placement. */
  public Placement getPlacement() {
    return placement;
  }

  void notifyHandlerRun(SimulatedNode node, HandlerRun run, int partition) {
    runStartListener.accept(run, partition);
    Consumer<SimulatedNode> listener = handlerRunListeners.poll();
    if (listener != null) {
      simulator.schedule(0, () -> listener.accept(node));
    }
  }

  void notifyAbandonedRun(HandlerRun run, Duration duration) {
    if (duration.compareTo(configuration.nodeSettings().handlerTimeout()) >= 0) {
      handlerTimeoutListener.accept(run);
    }
  }

  Application getApplication() {
    return application;
  }

  ServiceTransport getServices() {
    return services;
  }

  private static Placement replacePartitionIds(Placement uniform, List<Integer> ids) {
    List<Placement.Partition> partitions = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      Placement.Partition partition = uniform.partitions().get(index);
      partitions.add(
          new Placement.Partition(ids.get(index), partition.firstHash(), partition.replicas()));
    }
    return new Placement(
        uniform.clusterId(),
        uniform.version(),
        uniform.formatVersion(),
        uniform.members(),
        partitions,
        uniform.controlGroup());
  }

  private static Placement.Member createMember(int id) {
    return createMember(id, "node" + id);
  }

  private static Placement.Member createMember(int id, String host) {
    return new Placement.Member(id, host + ":1", host + ":2");
  }
}
