package dev.dockslip.benchmarks.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("program:ss")
class LinuxCountersTest {
  @Test
  void countsEachByteBetweenTheProcessesOnce() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      client.getOutputStream().write(new byte[1_000]);
      server.getOutputStream().write(server.getInputStream().readNBytes(1_000), 0, 200);
      assertThat(client.getInputStream().readNBytes(200)).hasSize(200);

      var bytesBySocket = new LinuxCounters(List.of(ProcessHandle.current().pid())).readPeerBytes();

      String clientAddress = "127.0.0.1:" + client.getLocalPort();
      String serverAddress = "127.0.0.1:" + server.getLocalPort();
      assertThat(bytesBySocket)
          .containsEntry(new LinuxCounters.Socket(serverAddress, clientAddress), 1_000L)
          .containsEntry(new LinuxCounters.Socket(clientAddress, serverAddress), 200L);
    }
  }
}
