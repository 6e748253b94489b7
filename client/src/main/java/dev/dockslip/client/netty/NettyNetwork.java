package dev.dockslip.client.netty;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens and accepts TCP connections on one {@link NettyEventLoop}, which closes them when it ends.
 */
public final class NettyNetwork implements Network {
  /** Short, because a new attempt recovers from a lost SYN sooner than TCP's backoff does. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private static final int MAX_PORT = 65_535;
  private static final int MAX_ACCEPTED_CONNECTION_COUNT = 16_384;

  private final NettyEventLoop eventLoop;
  private final Supplier<@Nullable TlsContexts> tls;
  private final Map<String, HostConnector> connectors = new HashMap<>();

  /** Creates a network without TLS. */
  public NettyNetwork(NettyEventLoop eventLoop) {
    this(eventLoop, () -> null);
  }

  /** Creates a network all of whose connections use {@code tls}. */
  public NettyNetwork(NettyEventLoop eventLoop, TlsContexts tls) {
    this(eventLoop, () -> tls);
  }

  /** Creates a network that asks {@code tls} for each new connection's contexts; null is no TLS. */
  public NettyNetwork(NettyEventLoop eventLoop, Supplier<@Nullable TlsContexts> tls) {
    this.eventLoop = eventLoop;
    this.tls = tls;
  }

  /**
   * {@inheritDoc}
   *
   * @throws IllegalArgumentException if {@code address} is not of the form {@code host:port}
   */
  @Override
  public Connection connect(String address, ConnectionListener listener) {
    InetSocketAddress remoteAddress = parseAddress(address);
    NettyConnection connection = new NettyConnection(eventLoop, listener, address);
    HostConnector connector =
        connectors.computeIfAbsent(
            address,
            unused -> new HostConnector(remoteAddress.getHostString(), remoteAddress.getPort()));
    Future<Channel> connecting =
        connector.connect(
            new Bootstrap()
                .group(eventLoop.getGroup())
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS));
    var unused =
        connecting.addListener(
            result -> {
              if (!connecting.isSuccess()) {
                connection.closeAfterFailure(connecting.cause());
                return;
              }
              Channel channel = connecting.getNow();
              SocketAddress connectedAddress = channel.remoteAddress();
              connection.setNoResponseHandler(() -> connector.reportFailure(connectedAddress));
              channel
                  .pipeline()
                  .addLast(
                      createInitializer(
                          (contexts, opened) ->
                              TlsSession.startConnecting(contexts, opened, remoteAddress),
                          connection::attachChannel));
            });
    return connection;
  }

  /**
   * Binds to {@code address} ({@code host:port}; port 0 selects a free one), and passes the frames
   * of every accepted connection to {@code listener}. Blocks, so it cannot be called on the loop.
   *
   * @throws IOException if the address cannot be bound
   */
  public Acceptor listen(String address, ConnectionListener listener) throws IOException {
    return bindListener(
        address,
        channel ->
            new NettyConnection(eventLoop, listener, String.valueOf(channel.remoteAddress()))
                .attachChannel(channel));
  }

  /** Like {@link #listen}, for any number of clients: their buffers share {@code budget}. */
  public Acceptor listenForClients(String address, ConnectionListener listener, BufferBudget budget)
      throws IOException {
    return bindListener(
        address,
        channel ->
            new NettyConnection(eventLoop, listener, String.valueOf(channel.remoteAddress()))
                .attachClientChannel(channel, budget));
  }

  /**
   * Like {@link #listen}, for another protocol: {@code attachment} sets up each accepted channel.
   */
  public Acceptor bindListener(String address, Consumer<Channel> attachment) throws IOException {
    InetSocketAddress unresolved = parseAddress(address);
    ChannelGroup connections = new DefaultChannelGroup(eventLoop.getGroup().next());
    Consumer<Channel> admission =
        channel -> {
          if (connections.size() < MAX_ACCEPTED_CONNECTION_COUNT) {
            connections.add(channel);
            attachment.accept(channel);
          } else {
            var unused = channel.close();
          }
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop.getGroup())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(TlsSession::startAccepting, admission))
            .bind(unresolved.getHostString(), unresolved.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    return new Acceptor(binding.channel(), connections);
  }

  /**
   * Parses {@code host:port}, with an IPv6 host in brackets, and does not resolve the host.
   *
   * @throws IllegalArgumentException if {@code address} has another form
   */
  public static InetSocketAddress parseAddress(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String port = address.substring(separatorIndex + 1);
    if (separatorIndex < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > MAX_PORT) {
      throw new IllegalArgumentException(
          "address '" + address + "' must have the form host:port, with a port up to " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, separatorIndex), Integer.parseInt(port));
  }

  /** Every channel, opened or accepted, is set up here. */
  private ChannelInitializer<Channel> createInitializer(
      BiConsumer<TlsContexts, Channel> tlsStarter, Consumer<Channel> attachment) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        TlsContexts contexts = tls.get();
        if (contexts != null) {
          tlsStarter.accept(contexts, channel);
        }
        attachment.accept(channel);
      }
    };
  }

  /** A listening socket. */
  public static final class Acceptor implements AutoCloseable {
    private static final int CLOSE_TIMEOUT_MILLIS = 1000;

    private final Channel channel;
    private final ChannelGroup connections;

    private Acceptor(Channel channel, ChannelGroup connections) {
      this.channel = channel;
      this.connections = connections;
    }

    /**
     * Closes the accepted connections with TLS's close_notify, which the end of the loop omits.
     * Cannot be called on the loop.
     */
    public void closeConnections() {
      if (!connections.isEmpty()) {
        connections.close().awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
      }
    }

    public int getPort() {
      return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    /** Stops accepting, and leaves accepted connections open. Cannot be called on the loop. */
    @Override
    public void close() {
      if (channel.isOpen()) {
        var unused = channel.close().awaitUninterruptibly();
      }
    }
  }
}
