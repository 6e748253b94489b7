package dev.dockslip.server.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks TCP ports on the loopback interface. */
public final class LoopbackPorts {
  public static final String HOST = "127.0.0.1";

  // Below the ephemeral range, where an outgoing connection could take a stopped node's port.
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 20_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT - portCount);
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(LoopbackPorts::isFree)) {
        return firstPort;
      }
    }
    throw new IllegalStateException(
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, FIRST_PORT, LAST_PORT));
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
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
