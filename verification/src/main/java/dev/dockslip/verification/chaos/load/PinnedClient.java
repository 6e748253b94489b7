package dev.dockslip.verification.chaos.load;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.Network;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A client that reaches one node only, until it is unpinned. It never hears of a new leader, so its
 * requests keep arriving at a node that is paused or cut off from its peers.
 */
public final class PinnedClient implements AutoCloseable {
  private final NettyEventLoop eventLoop = new NettyEventLoop("pinned-client");
  private final DockslipClient client;
  private volatile boolean isPinned = true;

  public PinnedClient(String nodeAddress, ClientSettings settings, long seed) {
    Network network = new NettyNetwork(eventLoop);
    Network restrictedNetwork =
        (address, listener) -> {
          Connection connection = network.connect(address, listener);
          if (isPinned && !address.equals(nodeAddress)) {
            connection.close();
          }
          return connection;
        };
    client =
        DockslipClient.connectAsync(
                List.of(nodeAddress),
                settings.withSilenceTimeout(settings.requestTimeout()),
                eventLoop,
                restrictedNetwork,
                new SplittableRandom(seed))
            .join();
  }

  public DockslipClient getClient() {
    return client;
  }

  public void unpin() {
    isPinned = false;
  }

  @Override
  public void close() {
    client.close();
    eventLoop.close();
  }
}
