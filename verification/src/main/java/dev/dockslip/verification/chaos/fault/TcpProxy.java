package dev.dockslip.verification.chaos.fault;

import dev.dockslip.client.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;

/**
 * Forwards TCP connections. A closed {@link Gate} delays bytes and the end of the stream without
 * any signal to the endpoints, like a network that drops packets which TCP later retransmits.
 */
public final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private final ServerSocketChannel listener;
  private final InetSocketAddress target;
  private final Gate requestGate;
  private final Gate responseGate;
  private final ExecutorService threads;

  /**
   * Forwards from {@code listenAddress} to {@code target}.
   *
   * @param threadFactory creates two threads per connection. Platform threads forward without
   *     allocating, so they continue while the collector stalls this JVM's allocations
   */
  public TcpProxy(
      InetSocketAddress listenAddress,
      InetSocketAddress target,
      Gate requestGate,
      Gate responseGate,
      ThreadFactory threadFactory)
      throws IOException {
    this.target = target;
    this.requestGate = requestGate;
    this.responseGate = responseGate;
    threads = Executors.newThreadPerTaskExecutor(threadFactory);
    listener = ServerSocketChannel.open();
    listener.bind(listenAddress);
    threads.execute(this::acceptConnections);
  }

  /** Resolves {@code host:port}. */
  public static InetSocketAddress resolveAddress(String address) {
    InetSocketAddress unresolved = NettyNetwork.parseAddress(address);
    return new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
  }

  /** Closes the listener and all connections: interrupting a thread closes its channel. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void acceptConnections() {
    try (listener) {
      while (true) {
        SocketChannel source = listener.accept();
        threads.execute(() -> forwardConnection(source));
      }
    } catch (IOException | RejectedExecutionException _) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(SocketChannel source) {
    try (source;
        SocketChannel destination = SocketChannel.open()) {
      requestGate.awaitOpen();
      responseGate.awaitOpen();
      destination.connect(target);
      source.setOption(StandardSocketOptions.TCP_NODELAY, true);
      destination.setOption(StandardSocketOptions.TCP_NODELAY, true);
      threads.execute(() -> copyStream(destination, source, responseGate));
      copyStream(source, destination, requestGate);
    } catch (IOException | InterruptedException | RejectedExecutionException _) {
      // The target is down or the proxy was closed; the source sees its connection end.
    }
  }

  private static void copyStream(SocketChannel source, SocketChannel destination, Gate gate) {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (source;
        destination) {
      int length;
      do {
        length = source.read(buffer.clear().limit(Math.min(BUFFER_BYTES, gate.getMaxChunkBytes())));
        gate.awaitPassage(buffer.position());
        // On a virtual thread, even a blocking channel writes only what its send buffer takes.
        buffer.flip();
        while (buffer.hasRemaining()) {
          destination.write(buffer);
        }
      } while (length >= 0);
    } catch (IOException | InterruptedException _) {
      // An endpoint or the proxy closed the connection; the other endpoint sees it end.
    }
  }
}
