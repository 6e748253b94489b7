package dev.dockslip.verification.chaos.fault;

import dev.dockslip.client.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Forwards TCP connections. A closed {@link Gate} delays bytes and the end of the stream without
 * any signal to the endpoints, like a network that drops packets which TCP later retransmits.
 */
public final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private final ServerSocket listener;
  private final InetSocketAddress target;
  private final Gate requestGate;
  private final Gate responseGate;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Forwards from {@code listenAddress} to {@code target}. */
  public TcpProxy(
      InetSocketAddress listenAddress,
      InetSocketAddress target,
      Gate requestGate,
      Gate responseGate)
      throws IOException {
    this.target = target;
    this.requestGate = requestGate;
    this.responseGate = responseGate;
    listener = new ServerSocket();
    listener.bind(listenAddress);
    threads.execute(this::acceptConnections);
  }

  /** Resolves {@code host:port}. */
  public static InetSocketAddress resolveAddress(String address) {
    InetSocketAddress unresolved = NettyNetwork.parseAddress(address);
    return new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
  }

  /** Closes the listener and all connections: interrupting a virtual thread closes its socket. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void acceptConnections() {
    try (listener) {
      while (true) {
        Socket source = listener.accept();
        threads.execute(() -> forwardConnection(source));
      }
    } catch (IOException | RejectedExecutionException _) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source;
        Socket destination = new Socket()) {
      requestGate.awaitOpen();
      responseGate.awaitOpen();
      destination.connect(target);
      source.setTcpNoDelay(true);
      destination.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> copyStream(destination, source, responseGate));
      copyStream(source, destination, requestGate);
    } catch (IOException | InterruptedException _) {
      // The target is down or the proxy was closed; the source sees its connection end.
    }
  }

  private static void copyStream(Socket source, Socket destination, Gate gate) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        destination) {
      int length;
      do {
        length = source.getInputStream().read(buffer);
        gate.awaitOpen();
        destination.getOutputStream().write(buffer, 0, Math.max(0, length));
      } while (length >= 0);
    } catch (IOException | InterruptedException _) {
      // An endpoint or the proxy closed the connection; the other endpoint sees it end.
    }
  }
}
