package dev.dockslip.verification.chaos;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ListenAddresses;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.startup.HeapPopulator;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.fault.Gate;
import dev.dockslip.verification.chaos.fault.TcpProxy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node for {@link ExternalCommand}. */
@Command(
    name = "node",
    description = {
      "Run one node of the test application until it is terminated.",
      "It forwards its address to the node's loopback listeners without authentication, so use it on a private test network only."
    })
final class NodeCommand implements Callable<Integer> {
  private static final String CLUSTER_ID = "00000000-0000-0000-0000-0000000c4a05";
  private static final int PEER_PORT_OFFSET = 1;
  private static final int LISTEN_PORT_OFFSET = 2;
  private static final int HTTP_PORT_OFFSET = 4;
  private static final int HTTP_PROXY_PORT_OFFSET = 5;

  @Option(
      names = "--id",
      required = true,
      description = "This node's position in --addresses, from 1.")
  private int nodeId;

  @Option(
      names = "--addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The client address of every node. A node also uses the next five ports.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--services-address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "That of 'chaos external'.")
  private String servicesAddress = "";

  @Option(names = "--data-directory", required = true, description = "The node's log and state.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--bootstrap",
      description = "Found the cluster. Give this on each node's first start only.")
  private boolean bootstraps;

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "A further setting of the node.")
  private Map<String, String> extraSettings = new TreeMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeId < 1 || nodeId > addresses.size()) {
      throw new IllegalArgumentException(
          "--id " + nodeId + " must be from 1 to " + addresses.size());
    }
    HeapPopulator.startIfRequested();
    ServerConfiguration configuration = ServerConfiguration.parse(createSettings(), Path.of(""));
    if (bootstraps) {
      DockslipServer.bootstrap(configuration);
    }
    Placement.Member member = requireNonNull(configuration.placement().findMember(nodeId));
    ListenAddresses listenAddresses = configuration.listenAddresses();
    try (DockslipServer _ =
            DockslipServer.start(
                configuration,
                configuration
                    .application()
                    .loadApplication(ApplicationClassLoader.createForClassPath()));
        TcpProxy _ = startProxy(member.clientAddress(), listenAddresses.client());
        TcpProxy _ = startProxy(member.peerAddress(), listenAddresses.peer());
        TcpProxy _ =
            startProxy(getHttpProxyAddress(member.clientAddress()), listenAddresses.http())) {
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Returns the address that the node at {@code clientAddress} forwards to its HTTP listener. */
  static String getHttpProxyAddress(String clientAddress) {
    InetSocketAddress address = NettyNetwork.parseAddress(clientAddress);
    return address.getHostString() + ":" + (address.getPort() + HTTP_PROXY_PORT_OFFSET);
  }

  private Map<String, String> createSettings() {
    Map<String, String> settings = new TreeMap<>();
    for (int id = 1; id <= addresses.size(); id++) {
      InetSocketAddress address = NettyNetwork.parseAddress(addresses.get(id - 1));
      settings.put("member." + id + ".client-address", addresses.get(id - 1));
      settings.put(
          "member." + id + ".peer-address",
          address.getHostString() + ":" + (address.getPort() + PEER_PORT_OFFSET));
    }
    int port = NettyNetwork.parseAddress(addresses.get(nodeId - 1)).getPort();
    settings.put("listen.client", LoopbackPorts.HOST + ":" + (port + LISTEN_PORT_OFFSET));
    settings.put(
        "listen.peer", LoopbackPorts.HOST + ":" + (port + LISTEN_PORT_OFFSET + PEER_PORT_OFFSET));
    settings.put("listen.http", LoopbackPorts.HOST + ":" + (port + HTTP_PORT_OFFSET));
    settings.put("cluster.id", CLUSTER_ID);
    settings.put("node.id", Integer.toString(nodeId));
    settings.put("node.data-directory", dataDirectory.toString());
    settings.put("application.provider", ChaosApplication.class.getName());
    settings.put(
        "application.property." + ChaosApplication.SERVICES_URL_PROPERTY,
        "http://" + servicesAddress);
    settings.putAll(extraSettings);
    return settings;
  }

  static TcpProxy startProxy(String address, String target) throws IOException {
    return new TcpProxy(
        TcpProxy.resolveAddress(address),
        TcpProxy.resolveAddress(target),
        new Gate(),
        new Gate(),
        Thread.ofVirtual().factory());
  }
}
