package dev.dockslip.benchmarks.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("program:ss")
class SocketTableTest {
  @Test
  void countsEachByteBetweenTheProcessesOnce() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      client.getOutputStream().write(new byte[1_000]);
      server.getOutputStream().write(server.getInputStream().readNBytes(1_000), 0, 200);
      assertThat(client.getInputStream().readNBytes(200)).hasSize(200);

      SocketTable table = SocketTable.readTable(List.of(ProcessHandle.current().pid()));

      String clientAddress = "127.0.0.1:" + client.getLocalPort();
      String serverAddress = "127.0.0.1:" + server.getLocalPort();
      assertThat(table.getPeerBytes())
          .containsEntry(new SocketTable.Socket(serverAddress, clientAddress), 1_000L)
          .containsEntry(new SocketTable.Socket(clientAddress, serverAddress), 200L);
      assertThat(table.getSegmentCounts())
          .containsEntry(
              new SocketTable.SegmentCounter(
                  new SocketTable.Socket(clientAddress, serverAddress), "peer_data_out"),
              1L);
    }
  }
}
