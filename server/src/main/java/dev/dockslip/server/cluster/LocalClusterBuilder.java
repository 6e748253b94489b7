package dev.dockslip.server.cluster;

import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.server.config.ServerConfiguration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The options of a {@link LocalCluster}. Node ids start at 1. */
public final class LocalClusterBuilder {
  /** Chooses the address that one node connects to in order to reach another. */
  @FunctionalInterface
  public interface PeerAddressMapper {
    String mapAddress(int sourceNodeId, int targetNodeId, String listenAddress);
  }

  /** Chooses the address that clients are given for a node. */
  @FunctionalInterface
  public interface ClientAddressMapper {
    String mapAddress(int nodeId, String listenAddress);
  }

  final Path directory;
  final Map<String, String> settings = new TreeMap<>();

  final List<String> jvmOptions = new ArrayList<>();
  @Nullable Integer nodeCount;
  @Nullable Integer basePort;
  @Nullable String cores;
  boolean isDetached;
  Consumer<List<ServerConfiguration>> founder =
      configurations -> configurations.forEach(ClusterDirectory::bootstrapNode);
  IntFunction<List<String>> commandPrefix = _ -> List.of();
  IntFunction<Map<String, String>> environment = _ -> Map.of();
  PeerAddressMapper peerAddressMapper = (_, _, listenAddress) -> listenAddress;
  ClientAddressMapper clientAddressMapper = (_, listenAddress) -> listenAddress;

  LocalClusterBuilder(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** Sets the number of nodes. The default is 3. */
  public LocalClusterBuilder nodeCount(int nodeCount) {
    this.nodeCount = nodeCount;
    return this;
  }

  /** Sets the number of partitions. The default is four per node, and at least 12. */
  public LocalClusterBuilder partitionCount(int partitionCount) {
    return setting("cluster.partitions", Integer.toString(partitionCount));
  }

  /** Sets the replicas of each partition. The default is 3, or the node count if that is less. */
  public LocalClusterBuilder replicaCount(int replicaCount) {
    return setting("cluster.replicas", Integer.toString(replicaCount));
  }

  /**
   * Sets the first port. Each node takes three: client, HTTP and peer. By default, a new cluster
   * takes free ports and an existing one keeps its ports.
   */
  public LocalClusterBuilder basePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  /** Runs the application in {@code jar}. */
  public LocalClusterBuilder applicationJar(Path jar) {
    return setting("application.jar", jar.toAbsolutePath().toString());
  }

  /** Runs the application of {@code providerClass}, which is on the nodes' class path. */
  public LocalClusterBuilder applicationProvider(
      Class<? extends ApplicationProvider> providerClass) {
    return setting("application.provider", providerClass.getName());
  }

  /** Adds a property for {@link ApplicationProvider#createApplication}. */
  public LocalClusterBuilder applicationProperty(String name, String value) {
    return setting("application.property." + name, value);
  }

  /** Sets one setting of every node's configuration file. */
  public LocalClusterBuilder setting(String name, String value) {
    settings.put(name, value);
    return this;
  }

  /**
   * Adds JVM options, as {@link JavaCommand#create} describes them. Without {@link
   * JavaCommand#readNodeOptions}, nodes start quickly with a small heap that grows.
   */
  public LocalClusterBuilder jvmOptions(List<String> options) {
    jvmOptions.addAll(options);
    return this;
  }

  /**
   * Pins all nodes to {@code cores}, a list for {@code taskset} such as {@code 0-7}. The nodes take
   * several lists in turn, as in {@code 0-1/2-3/4-5}.
   */
  public LocalClusterBuilder cores(String cores) {
    this.cores = cores;
    return this;
  }

  /**
   * Prefixes a node's command. {@code commandPrefix} is called at every start with the node's id.
   * The prefix must replace itself with the JVM, so that signals reach the node.
   */
  public LocalClusterBuilder commandPrefix(IntFunction<List<String>> commandPrefix) {
    this.commandPrefix = commandPrefix;
    return this;
  }

  /**
   * Adds environment variables. {@code environment} is called at every start with the node's id.
   */
  public LocalClusterBuilder environment(IntFunction<Map<String, String>> environment) {
    this.environment = environment;
    return this;
  }

  /**
   * Routes peer traffic, such as through proxies. Called once per ordered pair of distinct nodes.
   */
  public LocalClusterBuilder peerAddressMapper(PeerAddressMapper mapper) {
    this.peerAddressMapper = mapper;
    return this;
  }

  /** Routes client traffic, such as through proxies. Called once per node. */
  public LocalClusterBuilder clientAddressMapper(ClientAddressMapper mapper) {
    this.clientAddressMapper = mapper;
    return this;
  }

  /** Replaces the bootstrap of a new cluster's data directories, as a restore does. */
  public LocalClusterBuilder founder(Consumer<List<ServerConfiguration>> founder) {
    this.founder = founder;
    return this;
  }

  /** Lets the nodes outlive this JVM. */
  public LocalClusterBuilder detached() {
    this.isDetached = true;
    return this;
  }

  /** Writes the configuration files, founds the cluster if it is new, and starts no node. */
  public LocalCluster create() {
    return new LocalCluster(this);
  }

  /** Creates the cluster, starts every node and waits until every partition serves. */
  public LocalCluster start() {
    LocalCluster cluster = create();
    cluster.start();
    return cluster;
  }
}
