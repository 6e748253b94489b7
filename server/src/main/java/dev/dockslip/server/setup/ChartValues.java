package dev.dockslip.server.setup;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.security.NodeSecurity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The values that the Helm chart in {@code deploy/chart} takes from a setup directory. */
public final class ChartValues {
  /** JSON has the files in Base64, as a Kubernetes secret does. */
  record Node(
      int id,
      String host,
      String zone,
      boolean founder,
      int clientPort,
      int httpPort,
      int peerPort,
      Map<String, byte[]> files) {}

  private ChartValues() {}

  /**
   * Returns the values as JSON. They include the nodes' keys and the admin token, but not the
   * authority's key.
   *
   * @throws ConfigurationException if a node could not start with its files
   */
  public static String formatValues(SetupDirectory setup) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (int nodeId : setup.listNodeIds()) {
      nodes.add(readNode(setup, nodeId));
    }
    Path adminFile = setup.getClientFile("admin");
    var _ = ClientConfiguration.load(adminFile);
    Map<String, Object> values = new TreeMap<>();
    values.put("nodes", nodes);
    values.put("adminFiles", readFiles(adminFile, SetupDirectory.CA_CERTIFICATE));
    return new String(Json.encode(values), StandardCharsets.UTF_8);
  }

  private static Node readNode(SetupDirectory setup, int nodeId) throws IOException {
    ServerConfiguration node = setup.readNode(nodeId);
    var _ = NodeSecurity.load(node);
    return new Node(
        nodeId,
        NettyNetwork.parseAddress(node.getMember().clientAddress()).getHostString(),
        node.getMember().zone(),
        node.clusterSettings().seeds().isEmpty(),
        NettyNetwork.parseAddress(node.listenAddresses().client()).getPort(),
        NettyNetwork.parseAddress(node.listenAddresses().http()).getPort(),
        NettyNetwork.parseAddress(node.listenAddresses().peer()).getPort(),
        readFiles(
            setup.getNodeFile(nodeId),
            SetupDirectory.CA_CERTIFICATE,
            SetupDirectory.NODE_CERTIFICATE,
            SetupDirectory.NODE_KEY));
  }

  private static Map<String, byte[]> readFiles(Path propertiesFile, String... siblingNames)
      throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    files.put(propertiesFile.getFileName().toString(), Files.readAllBytes(propertiesFile));
    for (String name : siblingNames) {
      files.put(name, Files.readAllBytes(propertiesFile.resolveSibling(name)));
    }
    return files;
  }
}
