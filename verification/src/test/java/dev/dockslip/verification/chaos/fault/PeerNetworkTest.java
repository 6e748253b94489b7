package dev.dockslip.verification.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerNetworkTest {
  private static final int ROUND_TRIP_COUNT = 2000;

  private final PeerNetwork network = new PeerNetwork(LoopbackPorts.reserveRange(1));
  private final Socket source = new Socket();
  private final Socket target;

  PeerNetworkTest() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral(LoopbackPorts.HOST))) {
      String address = network.startProxy(1, 2, LoopbackPorts.HOST + ":" + listener.getLocalPort());
      source.connect(TcpProxy.resolveAddress(address));
      target = listener.accept();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    network.close();
    source.close();
    target.close();
  }

  /** An allocation stall of the recorder would otherwise cut every link, as an unrecorded fault. */
  @Test
  void forwardsWithoutAllocating() throws IOException {
    exchangeBytes();
    long initialByteCount = countAllocatedBytes();
    exchangeBytes();

    assertThat(initialByteCount)
        .as("bytes that the proxy's platform threads allocated")
        .isPositive();
    assertThat(countAllocatedBytes() - initialByteCount).isLessThan(ROUND_TRIP_COUNT * Long.BYTES);
  }

  @Test
  void forwardsEndOfStreamAfterLastByte() throws IOException {
    source.getOutputStream().write(7);
    source.close();

    assertThat(target.getInputStream().readAllBytes()).containsExactly(7);
  }

  @Test
  void closesConnectionsWithNetwork() throws IOException {
    exchangeBytes();
    network.close();

    assertThat(source.getInputStream().readAllBytes()).isEmpty();
    assertThat(target.getInputStream().readAllBytes()).isEmpty();
  }

  private void exchangeBytes() throws IOException {
    for (int count = 0; count < ROUND_TRIP_COUNT; count++) {
      source.getOutputStream().write(count);
      target.getOutputStream().write(target.getInputStream().read());
      assertThat(source.getInputStream().read()).isEqualTo(count % 256);
    }
  }

  private static long countAllocatedBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("peer-proxy"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
