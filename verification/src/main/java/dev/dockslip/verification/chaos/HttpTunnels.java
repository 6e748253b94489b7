package dev.dockslip.verification.chaos;

import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.fault.TcpProxy;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/**
 * Forwards loopback ports of this machine to the HTTP listeners of {@link NodeCommand} processes. A
 * node without tokens answers only requests that name a loopback host.
 */
final class HttpTunnels implements AutoCloseable {
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final List<URI> urls = new ArrayList<>();

  HttpTunnels(List<String> clientAddresses) throws IOException {
    for (String clientAddress : clientAddresses) {
      String address = LoopbackPorts.HOST + ":" + LoopbackPorts.reserveRange(1);
      proxies.add(NodeCommand.startProxy(address, NodeCommand.getHttpProxyAddress(clientAddress)));
      urls.add(URI.create("http://" + address));
    }
  }

  List<URI> getUrls() {
    return urls;
  }

  @Override
  public void close() {
    proxies.forEach(TcpProxy::close);
  }
}
