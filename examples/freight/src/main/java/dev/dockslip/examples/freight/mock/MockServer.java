package dev.dockslip.examples.freight.mock;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The three mock services in this process, on one port. */
public final class MockServer implements AutoCloseable {

  private static final int THREAD_COUNT = 2;
  private static final int MAX_BODY_BYTES = 1 << 20;

  private final Map<ServiceName, MockService> services;
  private final EventLoopGroup threads;
  private final URI uri;

  private MockServer(Map<ServiceName, MockService> services, InetSocketAddress address)
      throws IOException {
    this.services = services;
    threads = new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());
    MockHttpHandler handler = new MockHttpHandler(services);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpServerKeepAliveHandler(),
                            new HttpObjectAggregator(MAX_BODY_BYTES),
                            handler);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    uri =
        URI.create(
            "http://"
                + address.getAddress().getHostAddress()
                + ":"
                + ((InetSocketAddress) binding.channel().localAddress()).getPort());
  }

  /**
   * Starts the services on loopback. They continue the logs in {@code logDirectory}.
   *
   * @param port 0 selects a free port
   * @param seed determines which attempts, by order of arrival, get random faults
   * @param behaviors the initial behaviors; a service without one is healthy
   */
  public static MockServer start(
      int port, Path logDirectory, long seed, Map<ServiceName, Behavior> behaviors)
      throws IOException {
    return start(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        logDirectory,
        seed,
        behaviors);
  }

  /** Starts the services on any {@code address}. They authenticate nobody. */
  public static MockServer start(
      InetSocketAddress address, Path logDirectory, long seed, Map<ServiceName, Behavior> behaviors)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Map<ServiceName, MockService> services = new EnumMap<>(ServiceName.class);
    for (ServiceName name : ServiceName.values()) {
      MockService service = new MockService(name, logDirectory, random.split());
      service.setBehavior(behaviors.getOrDefault(name, Behavior.HEALTHY));
      services.put(name, service);
    }
    return new MockServer(services, address);
  }

  /** Returns the base URL, which is the application's {@code services.url}. */
  public URI getUri() {
    return uri;
  }

  /** Replaces the behavior of {@code service}, and releases its held responses. */
  public void setBehavior(ServiceName service, Behavior behavior) {
    requireNonNull(services.get(service)).setBehavior(behavior);
  }

  @Override
  public void close() throws IOException {
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    for (MockService service : services.values()) {
      service.close();
    }
  }
}
