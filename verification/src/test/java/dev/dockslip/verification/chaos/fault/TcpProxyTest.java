package dev.dockslip.verification.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpProxyTest {
  /** More than the socket buffers between the sender and the receiver hold. */
  private static final int STREAM_BYTES = 32 << 20;

  /** Small reads make the receiver slower than the proxy, whose send buffer then fills. */
  private static final int READ_BYTES = 64;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void forwardsEveryByteToSlowReceiver(boolean usesVirtualThreads) throws Exception {
    byte[] sentBytes = new byte[STREAM_BYTES];
    new Random(1).nextBytes(sentBytes);
    InetAddress host = InetAddress.ofLiteral(LoopbackPorts.HOST);
    var proxyAddress = new InetSocketAddress(host, LoopbackPorts.reserveRange(1));
    ThreadFactory threadFactory =
        (usesVirtualThreads ? Thread.ofVirtual() : Thread.ofPlatform()).factory();
    try (var listener = new ServerSocket(0, 1, host);
        var _ =
            new TcpProxy(
                proxyAddress,
                new InetSocketAddress(host, listener.getLocalPort()),
                new Gate(),
                new Gate(),
                threadFactory);
        var receiver = new Socket(host, proxyAddress.getPort())) {
      var sendTask =
          new FutureTask<>(
              () -> {
                try (Socket sender = listener.accept()) {
                  sender.getOutputStream().write(sentBytes);
                }
                return sentBytes.length;
              });
      Thread.ofPlatform().start(sendTask);

      byte[] receivedBytes = new byte[STREAM_BYTES];
      InputStream input = receiver.getInputStream();
      int receivedByteCount = 0;
      for (int offset = 0; offset < STREAM_BYTES; offset += READ_BYTES) {
        receivedByteCount += input.readNBytes(receivedBytes, offset, READ_BYTES);
      }

      assertThat(receivedByteCount).isEqualTo(sendTask.get());
      assertThat(Arrays.mismatch(receivedBytes, sentBytes)).isEqualTo(-1);
    }
  }
}
