package dev.dockslip.client.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyNetworkTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", failures::add);
  private final NettyNetwork network = new NettyNetwork(loop);
  private final RecordingListener accepting = new RecordingListener();
  private final RecordingListener connecting = new RecordingListener();

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void deliversFramesQueuedBeforeConnectingInOrder() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> frames = new ArrayList<>();
    for (int length : new int[] {0, 1, 300_000, 300_000, 7, Connection.MAX_FRAME_BYTES, 2}) {
      byte[] frame = new byte[length];
      random.nextBytes(frame);
      frames.add(frame);
    }
    String address = listen();
    loop.execute(() -> frames.forEach(network.connect(address, connecting)::send));

    for (byte[] frame : frames) {
      assertThat(Arrays.mismatch(accepting.frames.take(), frame)).isEqualTo(-1);
    }
  }

  @Test
  void reportsAFrameThatArrivesSlowly() throws Exception {
    int port = network.listen("127.0.0.1:0", accepting).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(1000).array());
      for (int count = 0; count < 500 && accepting.partialFrames.isEmpty(); count++) {
        socket.getOutputStream().write(0);
        Thread.sleep(20);
      }

      assertThat(accepting.partialFrames).isNotEmpty();
    }
  }

  @Test
  void flushesOnCloseAndReportsItOnceToEachSide() throws Exception {
    String address = listen();
    Connection connection = callOnLoop(() -> network.connect(address, connecting));
    loop.execute(() -> connection.send(new byte[] {1}));
    assertThat(accepting.frames.take()).containsExactly(1);

    boolean reportedInsideClose =
        callOnLoop(
            () -> {
              connection.send(new byte[] {2});
              connection.close();
              connection.close();
              return !connecting.closures.isEmpty();
            });

    assertThat(reportedInsideClose).isFalse();
    assertThat(accepting.frames.take()).containsExactly(2);
    assertThat(accepting.closures.take()).isNotNull();
    loop.close();
    assertThat(connecting.closures).containsExactly(connection);
    assertThat(accepting.closures).isEmpty();
  }

  @Test
  void closingTheLoopRunsQueuedTasksBeforeItClosesConnections() throws Exception {
    String address = listen();
    try (NettyEventLoop clientLoop = new NettyEventLoop("client", failures::add)) {
      ConnectionListener closing =
          new ConnectionListener() {
            @Override
            public void onFrame(Connection connection, byte[] frame) {
              clientLoop.execute(
                  () -> {
                    connection.send(new byte[] {2});
                    connection.close();
                  });
              clientLoop.close();
            }

            @Override
            public void onClose(Connection connection) {}
          };
      clientLoop.execute(
          () -> new NettyNetwork(clientLoop).connect(address, closing).send(new byte[] {1}));
      assertThat(accepting.frames.take()).containsExactly(1);
      Connection accepted = accepting.senders.take();
      loop.execute(() -> accepted.send(new byte[] {1}));

      assertThat(accepting.closures.take()).isSameAs(accepted);
      assertThat(accepting.frames).containsExactly(new byte[] {2});
    }
  }

  @Test
  void connectsFromAListenerThatHasClosedOtherConnections() throws Exception {
    String address = listen();
    List<Connection> oldConnections = new ArrayList<>();
    ConnectionListener reconnecting =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            oldConnections.forEach(Connection::close);
            oldConnections.forEach(
                unused -> network.connect(address, connecting).send(new byte[] {2}));
          }

          @Override
          public void onClose(Connection connection) {}
        };
    List<Connection> acceptedConnections = new ArrayList<>();
    NettyNetwork.Acceptor echo =
        network.listen(
            "127.0.0.1:0",
            new ConnectionListener() {
              @Override
              public void onFrame(Connection connection, byte[] frame) {
                // Answering all at once makes their events arrive in one batch.
                acceptedConnections.add(connection);
                if (acceptedConnections.size() == 3) {
                  acceptedConnections.forEach(accepted -> accepted.send(frame));
                }
              }

              @Override
              public void onClose(Connection connection) {}
            });
    loop.execute(
        () -> {
          for (int index = 0; index < 3; index++) {
            oldConnections.add(network.connect("127.0.0.1:" + echo.getPort(), reconnecting));
          }
          oldConnections.forEach(connection -> connection.send(new byte[] {1}));
        });

    for (int index = 0; index < 3; index++) {
      assertThat(accepting.frames.take()).containsExactly(2);
    }
    assertThat(connecting.closures).isEmpty();
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    NettyNetwork.Acceptor acceptor = network.listen("127.0.0.1:0", accepting);
    String address = "127.0.0.1:" + acceptor.getPort();
    acceptor.close();
    Connection connection = callOnLoop(() -> network.connect(address, connecting));

    assertThat(connecting.closures.take()).isSameAs(connection);
    assertThat(callOnLoop(connection::isWritable)).isFalse();
  }

  @Test
  void closesAConnectionThatAnnouncesAnOversizedFrame() throws Exception {
    int port = network.listen("127.0.0.1:0", accepting).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      new DataOutputStream(socket.getOutputStream()).writeInt(Connection.MAX_FRAME_BYTES + 1);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(accepting.frames).isEmpty();
    }
  }

  @Test
  void becomesUnwritableWhenThePeerDoesNotRead() throws Exception {
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Connection connection =
          callOnLoop(() -> network.connect("127.0.0.1:" + peer.getLocalPort(), connecting));
      int sentMebibytes = 0;
      while (sentMebibytes < 100 && callOnLoop(connection::isWritable)) {
        loop.execute(() -> connection.send(new byte[1 << 20]));
        sentMebibytes++;
      }

      assertThat(sentMebibytes).isBetween(8, 99);
    }
  }

  @Test
  void namesAnAddressThatIsInUseOrMalformed() throws IOException {
    String address = listen();

    assertThatThrownBy(() -> network.listen(address, accepting))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(address);
    for (String malformed : List.of("127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536")) {
      assertThatThrownBy(() -> NettyNetwork.parseAddress(malformed))
          .hasMessageContaining("'" + malformed + "' must have the form host:port");
    }
  }

  @Test
  void passesTaskFailuresToTheHandler() throws InterruptedException {
    loop.schedule(
        1,
        () -> {
          throw new IllegalStateException("scripted failure");
        });

    assertThat(failures.take()).hasMessage("scripted failure");
  }

  private String listen() throws IOException {
    return "127.0.0.1:" + network.listen("127.0.0.1:0", accepting).getPort();
  }

  private <T> T callOnLoop(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, loop).join();
  }

  private static final class RecordingListener implements ConnectionListener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> senders = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> closures = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> partialFrames = new LinkedBlockingQueue<>();

    @Override
    public void onPartialFrame(Connection connection) {
      partialFrames.add(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      senders.add(connection);
      frames.add(frame);
    }

    @Override
    public void onClose(Connection connection) {
      closures.add(connection);
    }
  }
}
