package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Tests the client's transport from here, because the resolver interface needs Java 18. */
public class NameResolutionTest {
  private static final String SLOW_HOST = "slow.invalid";
  private static final String TWO_ADDRESS_HOST = "two-addresses.invalid";
  private static final CompletableFuture<Void> LOOKUP_START = new CompletableFuture<>();
  private static final CompletableFuture<Void> LOOKUP_END = new CompletableFuture<>();

  @Test
  void blockedLookupDelaysNoOtherConnection() throws IOException {
    Listener accepting = new Listener();
    Listener unresolved = new Listener();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      NettyNetwork network = new NettyNetwork(loop);
      int port = network.listen("127.0.0.1:0", accepting).getPort();
      try {
        loop.execute(() -> network.connect(SLOW_HOST + ":" + port, unresolved));
        awaitResult(LOOKUP_START);

        loop.execute(
            () -> network.connect("127.0.0.1:" + port, new Listener()).send(new byte[] {7}));

        assertThat(awaitResult(accepting.firstFrame)).containsExactly(7);
      } finally {
        LOOKUP_END.complete(null);
      }
      assertThat(awaitResult(unresolved.closedConnection).isWritable()).isFalse();
    }
  }

  @Test
  void connectsToTheSecondAddressIfTheFirstRefuses() throws IOException {
    Listener accepting = new Listener();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      NettyNetwork network = new NettyNetwork(loop);
      String address = TWO_ADDRESS_HOST + ":" + network.listen("127.0.0.1:0", accepting).getPort();

      loop.execute(() -> network.connect(address, new Listener()).send(new byte[] {7}));

      assertThat(awaitResult(accepting.firstFrame)).containsExactly(7);
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "binds a second loopback address")
  void reconnectsToTheSecondAddressIfTheFirstAcceptsButNeverResponds() throws IOException {
    Listener accepting = new Listener();
    Listener unresponsive = new Listener();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      NettyNetwork network = new NettyNetwork(loop);
      int port = network.listen("127.0.0.1:0", accepting).getPort();
      network.listen("127.0.0.2:" + port, unresponsive);
      String address = TWO_ADDRESS_HOST + ":" + port;
      Connection first =
          awaitResult(
              CompletableFuture.supplyAsync(() -> network.connect(address, new Listener()), loop));
      loop.execute(() -> first.send(new byte[] {1}));
      awaitResult(unresponsive.firstFrame);

      loop.execute(
          () -> {
            first.close();
            network.connect(address, new Listener()).send(new byte[] {2});
          });

      assertThat(awaitResult(accepting.firstFrame)).containsExactly(2);
    }
  }

  private static final class Listener implements ConnectionListener {
    final CompletableFuture<byte[]> firstFrame = new CompletableFuture<>();
    final CompletableFuture<Connection> closedConnection = new CompletableFuture<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      firstFrame.complete(frame);
    }

    @Override
    public void onClose(Connection connection) {
      closedConnection.complete(connection);
    }
  }

  /**
   * Resolves {@link #TWO_ADDRESS_HOST}, and blocks and then fails the look-up of {@link
   * #SLOW_HOST}, without asking a name server.
   */
  public static final class Provider extends InetAddressResolverProvider {
    @Override
    public InetAddressResolver get(Configuration configuration) {
      return new InetAddressResolver() {
        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
            throws UnknownHostException {
          if (host.equals(TWO_ADDRESS_HOST)) {
            return Stream.of("127.0.0.2", "127.0.0.1").map(InetAddress::ofLiteral);
          }
          if (!host.equals(SLOW_HOST)) {
            return configuration.builtinResolver().lookupByName(host, policy);
          }
          LOOKUP_START.complete(null);
          LOOKUP_END.join();
          throw new UnknownHostException(host);
        }

        @Override
        public String lookupByAddress(byte[] address) throws UnknownHostException {
          return configuration.builtinResolver().lookupByAddress(address);
        }
      };
    }

    @Override
    public String name() {
      return "test";
    }
  }
}
