package dev.dockslip.server.config;

import dev.dockslip.client.netty.NettyNetwork;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Where a node listens, each as {@code host:port}. Only loopback addresses are allowed. */
public record ListenAddresses(String peer, String client, String http) {
  public ListenAddresses {
    peer = resolveLoopback("listen.peer", peer);
    client = resolveLoopback("listen.client", client);
    http = resolveLoopback("listen.http", http);
    if (peer.equals(client) || peer.equals(http) || client.equals(http)) {
      throw new ConfigurationException(
          "settings listen.peer = %s, listen.client = %s and listen.http = %s must differ"
              .formatted(peer, client, http));
    }
  }

  /** Returns a numeric address, so that the address that was checked is the one that is bound. */
  private static String resolveLoopback(String settingName, String address) {
    InetSocketAddress unresolved = NettyNetwork.parseAddress(address);
    InetAddress host;
    try {
      host = InetAddress.getByName(unresolved.getHostString());
    } catch (UnknownHostException exception) {
      throw new ConfigurationException(
          "setting %s = %s: unknown host".formatted(settingName, address), exception);
    }
    if (!host.isLoopbackAddress()) {
      throw new ConfigurationException(
          ("setting %s = %s: expected a loopback address such as 127.0.0.1. Connections have no TLS"
                  + " or authentication yet, so any other address would expose the cluster")
              .formatted(settingName, address));
    }
    return NetUtil.toSocketAddressString(host.getHostAddress(), unresolved.getPort());
  }
}
