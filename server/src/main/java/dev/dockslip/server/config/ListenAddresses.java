package dev.dockslip.server.config;

import dev.dockslip.client.netty.NettyNetwork;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Where a node listens, each as {@code host:port}. */
public record ListenAddresses(String peer, String client, String http) {
  public ListenAddresses {
    peer = resolveAddress("listen.peer", peer);
    client = resolveAddress("listen.client", client);
    http = resolveAddress("listen.http", http);
    if (peer.equals(client) || peer.equals(http) || client.equals(http)) {
      throw new ConfigurationException(
          "settings listen.peer = %s, listen.client = %s and listen.http = %s must differ"
              .formatted(peer, client, http));
    }
  }

  /** Throws {@link ConfigurationException} if another machine could connect. */
  void checkLoopback() {
    checkLoopback("listen.peer", peer);
    checkLoopback("listen.client", client);
    checkLoopback("listen.http", http);
  }

  private static void checkLoopback(String settingName, String address) {
    if (!InetAddress.ofLiteral(NettyNetwork.parseAddress(address).getHostString())
        .isLoopbackAddress()) {
      throw new ConfigurationException(
          ("setting %s = %s: expected a loopback address such as 127.0.0.1. Any other requires TLS and tokens,"
                  + " that is, the settings security.* that 'dockslip init' writes")
              .formatted(settingName, address));
    }
  }

  /** Returns a numeric address, so that the address that was checked is the one that is bound. */
  private static String resolveAddress(String settingName, String address) {
    InetSocketAddress unresolved = NettyNetwork.parseAddress(address);
    InetAddress host;
    try {
      host = InetAddress.getByName(unresolved.getHostString());
    } catch (UnknownHostException exception) {
      throw new ConfigurationException(
          "setting %s = %s: unknown host".formatted(settingName, address), exception);
    }
    return NetUtil.toSocketAddressString(host.getHostAddress(), unresolved.getPort());
  }
}
