import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.security.LoopbackSecurity;
import dev.dockslip.server.security.NodeSecurity;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Prints the CPU time of sending and receiving one frame between two peers on one event loop.
 *
 * <p>java -cp 'target/launcher/server/*' experiments/tls/TlsCost.java [NODE_FILE]. NODE_FILE comes
 * from 'dockslip init 127.0.0.1'; without it there is no TLS. -Dio.netty.handler.ssl.noOpenSsl=true
 * selects the JDK's provider.
 */
class TlsCost implements ConnectionListener {
  private int remainingCount;
  private long startCpuNanos;
  private CompletableFuture<Long> cpuNanos;

  void main(String[] arguments) throws Exception {
    NodeSecurity security =
        arguments.length == 0
            ? new LoopbackSecurity()
            : NodeSecurity.load(ServerConfiguration.load(Path.of(arguments[0])));
    try (NettyEventLoop loop = new NettyEventLoop("benchmark")) {
      NettyNetwork network = security.createPeerNetwork(loop);
      String address = "127.0.0.1:" + network.listen("127.0.0.1:0", this).getPort();
      for (int frameBytes : new int[] {256, 4096, 65_536}) {
        int frameCount = frameBytes > 4096 ? 10_000 : 60_000;
        long measuredNanos = 0;
        // The earlier rounds warm up.
        for (int round = 0; round < 3; round++) {
          cpuNanos = new CompletableFuture<>();
          loop.execute(
              () -> {
                remainingCount = frameCount;
                startCpuNanos = readCpuNanos();
                network.connect(address, this).send(new byte[frameBytes]);
              });
          measuredNanos = cpuNanos.join();
        }
        System.out.printf("%d B: %.1f us  ", frameBytes, measuredNanos / 1e3 / frameCount);
      }
      System.out.println();
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (--remainingCount > 0) {
      connection.send(frame);
    } else {
      connection.close();
      cpuNanos.complete(readCpuNanos() - startCpuNanos);
    }
  }

  @Override
  public void onClose(Connection connection) {}

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
