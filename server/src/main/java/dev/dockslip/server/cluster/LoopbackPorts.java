package dev.dockslip.server.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Reserves and checks TCP ports on the loopback interface. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  // Below the ephemeral range, where an outgoing connection could take a stopped node's port.
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 16_384;
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** Keeps the reserving sockets reachable, since the garbage collector would close them. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private LoopbackPorts() {}

  /**
   * Returns the first of {@code portCount} consecutive ports that are free now. Until this JVM
   * exits, no other call in any process returns them, even while nothing listens on them, as when a
   * node restarts. A port's reservation is a UDP socket with its number.
   */
  public static synchronized int reserveRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT - portCount);
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(LoopbackPorts::tryReserve)) {
        return firstPort;
      }
    }
    throw new IllegalStateException(
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, FIRST_PORT, LAST_PORT));
  }

  static synchronized boolean tryReserve(int port) {
    try {
      return isFree(port) && RESERVATIONS.add(new DatagramSocket(createAddress(port)));
    } catch (SocketException _) {
      return false;
    }
  }

  /** Throws {@link IllegalStateException} if {@code port}, which {@code user} needs, is taken. */
  public static void checkFree(int port, String user) {
    if (!isFree(port)) {
      throw new IllegalStateException(
          "port %d, which %s needs, is in use; choose another base port".formatted(port, user));
    }
  }

  /** Returns whether a listener could bind to {@code port} now. */
  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(createAddress(port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }
}
