package dev.dockslip.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration files of a local cluster. The file of node 1 is written last, so its presence
 * shows that every node has been bootstrapped; from then on, a lost data directory is recovered.
 */
final class ClusterDirectory {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int MAX_NODE_COUNT = 200;
  private static final int MAX_PORT = 65_535;

  private final LocalClusterBuilder options;
  private final @Nullable ServerConfiguration existing;
  private final Map<String, String> sharedSettings = new TreeMap<>();

  ClusterDirectory(LocalClusterBuilder options) {
    this.options = options;
    existing = findConfiguration(options.directory).orElse(null);
    if (existing == null) {
      sharedSettings.put("format-version", "1");
      sharedSettings.put("cluster.id", UUID.randomUUID().toString());
    } else {
      sharedSettings.putAll(SettingsFile.read(getConfigurationFile(options.directory, 1)));
    }
    Set<String> applicationSettings = Set.of("application.jar", "application.provider");
    if (!Collections.disjoint(options.settings.keySet(), applicationSettings)) {
      sharedSettings.keySet().removeAll(applicationSettings);
    }
    sharedSettings.putAll(options.settings);
  }

  static Path getConfigurationFile(Path directory, int nodeId) {
    return directory.resolve("node-" + nodeId + ".properties");
  }

  static Optional<ServerConfiguration> findConfiguration(Path directory) {
    return Optional.of(getConfigurationFile(directory, 1))
        .filter(Files::exists)
        .map(ServerConfiguration::load);
  }

  /** Writes every node's configuration, after validating all of them, and returns the nodes. */
  List<LocalNode> createNodes() {
    int nodeCount = chooseNodeCount();
    int basePort = chooseBasePort(nodeCount * LocalNode.PORT_COUNT);
    List<LocalNode> nodes = new ArrayList<>();
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new LocalNode(options, id, basePort, nodeCount));
    }
    Map<LocalNode, Map<String, String>> settingsByNode = new LinkedHashMap<>();
    nodes.reversed().forEach(node -> settingsByNode.put(node, createSettings(node, nodes)));
    List<ServerConfiguration> configurations =
        settingsByNode.values().stream()
            .map(settings -> ServerConfiguration.parse(settings, options.directory))
            .toList();
    if (options.settings.containsKey("archive.uri")) {
      createArchiveDirectory(requireNonNull(configurations.getFirst().archive()));
    }
    if (existing == null) {
      options.founder.accept(configurations);
    } else {
      checkSamePartitions(existing.placement(), configurations.getFirst().placement());
    }
    settingsByNode.forEach(
        (node, settings) -> SettingsFile.write(node.getConfigurationFile(), settings));
    return List.copyOf(nodes);
  }

  /** Writes the configuration of a node that joins through {@code members}. */
  LocalNode createJoiningNode(List<LocalNode> members, String zone) {
    int id = members.size() + 1;
    int basePort =
        options.basePort != null
            ? options.basePort
            : LoopbackPorts.reserveRange(LocalNode.PORT_COUNT)
                - members.size() * LocalNode.PORT_COUNT;
    LocalNode node = new LocalNode(options, id, basePort, members.size() + 1);
    Map<String, String> settings =
        createSettings(node, Stream.concat(members.stream(), Stream.of(node)).toList());
    settings.put("cluster.seeds", requireNonNull(settings.get("member.1.peer-address")));
    if (!zone.isEmpty()) {
      settings.put("member." + id + ".zone", zone);
    }
    SettingsFile.write(node.getConfigurationFile(), settings);
    return node;
  }

  private int chooseNodeCount() {
    int defaultCount =
        existing == null ? DEFAULT_NODE_COUNT : existing.placement().members().size();
    int nodeCount = Objects.requireNonNullElse(options.nodeCount, defaultCount);
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new ConfigurationException(
          "node count %d must be from 1 to %d".formatted(nodeCount, MAX_NODE_COUNT));
    }
    if (existing != null && nodeCount != defaultCount) {
      throw new ConfigurationException(
          "%s holds a cluster of %d nodes, not %d"
              .formatted(options.directory, defaultCount, nodeCount));
    }
    return nodeCount;
  }

  private int chooseBasePort(int portCount) {
    if (options.basePort == null) {
      return existing == null
          ? LoopbackPorts.reserveRange(portCount)
          : LocalCluster.getBasePort(existing);
    }
    if (options.basePort < 1 || options.basePort > MAX_PORT - portCount) {
      throw new ConfigurationException(
          "base port %d must be from 1 to %d".formatted(options.basePort, MAX_PORT - portCount));
    }
    return options.basePort;
  }

  private Map<String, String> createSettings(LocalNode node, List<LocalNode> members) {
    Map<String, String> settings = new TreeMap<>(sharedSettings);
    settings.put("node.id", Integer.toString(node.getId()));
    settings.put(
        "node.data-directory", options.directory.relativize(node.getDataDirectory()).toString());
    settings.put("listen.peer", node.getPeerListenAddress());
    settings.put("listen.client", node.getClientListenAddress());
    settings.put("listen.http", node.getHttpListenAddress());
    for (LocalNode member : members) {
      String listenAddress = member.getPeerListenAddress();
      settings.put(
          "member." + member.getId() + ".peer-address",
          member.getId() == node.getId()
              ? listenAddress
              : options.peerAddressMapper.mapAddress(node.getId(), member.getId(), listenAddress));
      settings.put("member." + member.getId() + ".client-address", member.getClientAddress());
    }
    return settings;
  }

  private void checkSamePartitions(Placement stored, Placement requested) {
    if (!stored.clusterId().equals(requested.clusterId())
        || !stored.partitions().equals(requested.partitions())) {
      throw new ConfigurationException(
          "%s holds a cluster with cluster.id = %s, cluster.partitions = %d and cluster.replicas = %d, which cannot change"
              .formatted(
                  options.directory,
                  stored.clusterId(),
                  stored.partitions().size(),
                  stored.partitions().getFirst().replicas().size()));
    }
  }

  static void bootstrapNode(ServerConfiguration configuration) {
    try {
      DockslipServer.bootstrap(configuration);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot bootstrap " + configuration.dataDirectory() + ": " + exception, exception);
    }
  }

  private static void createArchiveDirectory(ArchiveSettings archive) {
    Path directory = archive.findDirectory();
    try {
      if (directory != null) {
        DurableFiles.createDirectories(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot create " + directory + ": " + exception, exception);
    }
  }
}
