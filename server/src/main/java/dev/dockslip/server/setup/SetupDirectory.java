package dev.dockslip.server.setup;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.client.netty.TlsContexts;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.security.CertificateAuthority;
import dev.dockslip.server.security.CertificateAuthority.CertifiedKey;
import dev.dockslip.server.security.NodeIdentity;
import dev.dockslip.server.security.TokenTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The files that an operator keeps for one cluster. No method replaces a file.
 *
 * <pre>
 * authority/  ca.crt, ca.key                              stays with the operator
 * node-ID/    node.properties, node.crt, node.key, ca.crt goes to that node
 * clients/    NAME.properties, ca.crt                     one file per token
 * </pre>
 */
public final class SetupDirectory {
  static final String CA_CERTIFICATE = "ca.crt";
  static final String NODE_CERTIFICATE = "node.crt";
  static final String NODE_KEY = "node.key";

  /** Enough to survive the loss of a zone, and few enough for every client to try at once. */
  private static final int MAX_SEED_COUNT = 6;

  /**
   * The nodes to write files for.
   *
   * @param hosts entries of the form {@code HOST[:PORT][/ZONE]}
   * @param zones assigned in turn to the hosts that name none
   * @param extraHostNames further names in every certificate, such as a load balancer's
   */
  public record Nodes(
      List<String> hosts, int basePort, List<String> zones, List<String> extraHostNames) {}

  private final Path directory;

  public SetupDirectory(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  public Path getNodeFile(int nodeId) {
    return directory.resolve("node-" + nodeId).resolve("node.properties");
  }

  public Path getClientFile(String tokenName) {
    return directory.resolve("clients").resolve(tokenName + ".properties");
  }

  /**
   * Writes a new cluster, with the tokens {@code admin}, {@code producer}, {@code consumer} and
   * {@code metrics}.
   *
   * @param dataDirectory the parent of each node's data directory, {@code node-ID}
   * @param extraSettings added to every node's file
   */
  public void createCluster(Nodes nodes, Path dataDirectory, Map<String, String> extraSettings)
      throws IOException {
    List<NodeAddress> addresses =
        NodeAddress.parseAll(nodes.hosts(), nodes.basePort(), nodes.zones(), List.of());
    String givenId = extraSettings.get("cluster.id");
    UUID clusterId = givenId == null ? UUID.randomUUID() : UUID.fromString(givenId);
    CertificateAuthority authority = CertificateAuthority.create(clusterId);
    PendingFiles files = new PendingFiles();
    files.addPublicFile(getAuthorityFile(CA_CERTIFICATE), authority.getRoot().formatCertificate());
    files.addPrivateFile(getAuthorityFile("ca.key"), authority.getRoot().formatPrivateKey());
    files.addPublicFile(
        directory.resolve("clients").resolve(CA_CERTIFICATE),
        authority.getRoot().formatCertificate());

    Map<String, String> shared = new TreeMap<>();
    shared.put("format-version", "1");
    shared.put("cluster.id", clusterId.toString());
    shared.put("security.ca-certificate", CA_CERTIFICATE);
    shared.put("security.certificate", NODE_CERTIFICATE);
    shared.put("security.key", NODE_KEY);
    shared.putAll(addToken(files, "admin", Set.of(Role.ADMIN), addresses));
    shared.putAll(addToken(files, "producer", Set.of(Role.PRODUCE), addresses));
    shared.putAll(addToken(files, "consumer", Set.of(Role.CONSUME), addresses));
    shared.putAll(addToken(files, "metrics", Set.of(Role.METRICS), addresses));
    for (int index = 0; index < addresses.size(); index++) {
      shared.putAll(addresses.get(index).toMemberSettings(index + 1));
    }
    for (int index = 0; index < addresses.size(); index++) {
      Map<String, String> settings =
          createNodeSettings(shared, index + 1, addresses.get(index), dataDirectory);
      settings.putAll(extraSettings);
      addNode(files, authority, index + 1, settings, nodes.extraHostNames());
    }
    files.writeAll();
  }

  /** Writes the files of nodes that join later, with the settings of node 1. Returns their ids. */
  public List<Integer> addNodes(Nodes nodes) throws IOException {
    NavigableMap<Integer, NodeAddress> existing = readAddresses();
    Map<String, String> shared = new TreeMap<>(SettingsFile.read(getNodeFile(existing.firstKey())));
    Path dataDirectory =
        Path.of(requireNonNull(shared.get("node.data-directory"))).resolveSibling("");
    shared.keySet().removeIf(name -> name.startsWith("member."));
    shared.put("cluster.seeds", joinSeeds(existing.values(), NodeAddress::getPeerAddress));
    CertificateAuthority authority = loadAuthority();
    PendingFiles files = new PendingFiles();
    List<Integer> nodeIds = new ArrayList<>();
    for (NodeAddress address :
        NodeAddress.parseAll(nodes.hosts(), nodes.basePort(), nodes.zones(), existing.values())) {
      int nodeId = existing.lastKey() + 1 + nodeIds.size();
      addNode(
          files,
          authority,
          nodeId,
          createNodeSettings(shared, nodeId, address, dataDirectory),
          nodes.extraHostNames());
      nodeIds.add(nodeId);
    }
    files.writeAll();
    return nodeIds;
  }

  /** Writes the client file of a new token, and returns the settings that make a node accept it. */
  public Map<String, String> createToken(String name, Set<Role> roles) throws IOException {
    if (!name.matches("[a-z][-a-z0-9]{0,62}")) {
      throw new IllegalArgumentException(
          "token name '"
              + name
              + "' must have up to 63 lower-case letters, digits and hyphens, and start with a letter");
    }
    PendingFiles files = new PendingFiles();
    Map<String, String> settings = addToken(files, name, roles, readAddresses().values());
    files.writeAll();
    return settings;
  }

  /**
   * Writes a new key and certificate of every node to {@code outputDirectory/node-ID}. Each keeps
   * the host names of the node's certificate in this directory.
   */
  public void renewCertificates(Path outputDirectory, List<String> extraHostNames)
      throws IOException {
    CertificateAuthority authority = loadAuthority();
    PendingFiles files = new PendingFiles();
    for (int nodeId : listNodeIds()) {
      Path nodeDirectory = outputDirectory.toAbsolutePath().resolve("node-" + nodeId);
      List<String> hostNames = new ArrayList<>(readCertifiedHosts(nodeId));
      hostNames.addAll(extraHostNames);
      addCertificate(files, authority, readNode(nodeId), nodeDirectory, hostNames);
    }
    files.writeAll();
  }

  private List<String> readCertifiedHosts(int nodeId) throws IOException {
    Path file = getNodeFile(nodeId).resolveSibling(NODE_CERTIFICATE);
    return Files.exists(file)
        ? CertificateAuthority.listHosts(TlsContexts.readCertificates(file).getFirst())
        : List.of();
  }

  private static Map<String, String> createNodeSettings(
      Map<String, String> shared, int nodeId, NodeAddress address, Path dataDirectory) {
    Map<String, String> settings = new TreeMap<>(shared);
    settings.put("node.id", Integer.toString(nodeId));
    settings.put("node.data-directory", dataDirectory.resolve("node-" + nodeId).toString());
    settings.putAll(address.toMemberSettings(nodeId));
    settings.putAll(address.toListenSettings());
    return settings;
  }

  private void addNode(
      PendingFiles files,
      CertificateAuthority authority,
      int nodeId,
      Map<String, String> settings,
      List<String> extraHostNames)
      throws IOException {
    Path nodeDirectory = requireNonNull(getNodeFile(nodeId).getParent());
    ServerConfiguration configuration = ServerConfiguration.parse(settings, nodeDirectory);
    // The application's properties may hold the credentials of services.
    files.addPrivateFile(getNodeFile(nodeId), SettingsFile.format(settings));
    files.addPublicFile(
        nodeDirectory.resolve(CA_CERTIFICATE), authority.getRoot().formatCertificate());
    addCertificate(files, authority, configuration, nodeDirectory, extraHostNames);
  }

  private static void addCertificate(
      PendingFiles files,
      CertificateAuthority authority,
      ServerConfiguration node,
      Path nodeDirectory,
      List<String> extraHostNames)
      throws IOException {
    Set<String> hosts = new LinkedHashSet<>();
    hosts.add(NettyNetwork.parseAddress(node.getMember().clientAddress()).getHostString());
    hosts.add(NettyNetwork.parseAddress(node.getMember().peerAddress()).getHostString());
    hosts.addAll(extraHostNames);
    CertifiedKey key =
        authority.issueCertificate(
            new NodeIdentity(node.placement().clusterId(), node.nodeId()), hosts);
    files.addPublicFile(nodeDirectory.resolve(NODE_CERTIFICATE), key.formatCertificate());
    files.addPrivateFile(nodeDirectory.resolve(NODE_KEY), key.formatPrivateKey());
  }

  private Map<String, String> addToken(
      PendingFiles files, String name, Set<Role> roles, Collection<NodeAddress> addresses) {
    String token = TokenTable.generateToken();
    files.addPrivateFile(
        getClientFile(name),
        SettingsFile.format(
            Map.of(
                "addresses", joinSeeds(addresses, NodeAddress::getClientAddress),
                "ca-certificate", CA_CERTIFICATE,
                "token", token)));
    String prefix = "security.token." + name;
    return Map.of(
        prefix + ".sha256",
        TokenTable.hashToken(token),
        prefix + ".roles",
        TokenTable.formatRoles(roles));
  }

  /** Returns addresses that are evenly spaced in the list sorted by zone. */
  private static String joinSeeds(
      Collection<NodeAddress> addresses, Function<NodeAddress, String> formatter) {
    List<NodeAddress> sorted =
        addresses.stream().sorted(Comparator.comparing(NodeAddress::zone)).toList();
    int seedCount = Math.min(MAX_SEED_COUNT, sorted.size());
    return IntStream.range(0, seedCount)
        .mapToObj(index -> formatter.apply(sorted.get(index * sorted.size() / seedCount)))
        .collect(Collectors.joining(","));
  }

  public NavigableMap<Integer, NodeAddress> readAddresses() throws IOException {
    NavigableMap<Integer, NodeAddress> addresses = new TreeMap<>();
    try (var nodeDirectories = Files.newDirectoryStream(directory, "node-[1-9]*")) {
      for (Path nodeDirectory : nodeDirectories) {
        ServerConfiguration node =
            ServerConfiguration.load(nodeDirectory.resolve("node.properties"), Map.of());
        var address = NettyNetwork.parseAddress(node.getMember().clientAddress());
        addresses.put(
            node.nodeId(),
            new NodeAddress(address.getHostString(), address.getPort(), node.getMember().zone()));
      }
    }
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          directory + " holds no node's files; expected the output of 'dockslip init'");
    }
    return addresses;
  }

  Set<Integer> listNodeIds() throws IOException {
    return readAddresses().keySet();
  }

  ServerConfiguration readNode(int nodeId) {
    return ServerConfiguration.load(getNodeFile(nodeId), Map.of());
  }

  private CertificateAuthority loadAuthority() throws IOException {
    return CertificateAuthority.load(getAuthorityFile(CA_CERTIFICATE), getAuthorityFile("ca.key"));
  }

  private Path getAuthorityFile(String name) {
    return directory.resolve("authority").resolve(name);
  }
}
