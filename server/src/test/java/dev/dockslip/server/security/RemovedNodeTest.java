package dev.dockslip.server.security;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.setup.SetupDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedNodeTest {
  @Test
  void certificateOfARemovedNodeDoesNotReplaceAToken(@TempDir Path directory) throws IOException {
    SetupDirectory setup = new SetupDirectory(directory);
    setup.createCluster(
        new SetupDirectory.Nodes(
            Collections.nCopies(4, LoopbackPorts.HOST),
            LoopbackPorts.reserveRange(12),
            List.of(),
            List.of()),
        directory.resolve("data"),
        Map.of("cluster.partitions", "1", "log.retention", "8MiB", "limits.min-free-disk", "0"));
    ServerConfiguration spare = ServerConfiguration.load(setup.getNodeFile(4));
    String address = spare.placement().members().getFirst().clientAddress();
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(
                    ScriptedApplication.SERVICE_URL_PROPERTY,
                    "http://" + spare.listenAddresses().http()));
    List<DockslipServer> servers = new ArrayList<>();
    try (NettyEventLoop eventLoop = new NettyEventLoop("test")) {
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        ServerConfiguration configuration = ServerConfiguration.load(setup.getNodeFile(nodeId));
        DockslipServer.bootstrap(configuration);
        servers.add(DockslipServer.start(configuration, application));
      }
      waitUntil("the nodes are ready", () -> servers.stream().allMatch(DockslipServer::isReady));
      NettyNetwork network = NodeSecurity.load(spare).createClientNetwork(eventLoop);
      assertThat(sendPing(eventLoop, network, address)).isEqualTo(new Response.Done());

      try (DockslipClient admin =
          DockslipClient.connect(
              ClientConfiguration.load(directory.resolve("clients/admin.properties")))) {
        awaitResult(admin.getClusterAdmin().setMemberState(4, MemberState.DRAINING));
        awaitResult(admin.getClusterAdmin().setMemberState(4, MemberState.REMOVED));
      }

      waitUntil(
          "node 1 refuses the certificate",
          () -> sendPing(eventLoop, network, address).toString().contains("node 4 was removed"));
    } finally {
      servers.parallelStream().forEach(DockslipServer::close);
    }
  }

  private static Message sendPing(NettyEventLoop eventLoop, NettyNetwork network, String address) {
    CompletableFuture<Message> answer = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            Message message = FrameCodec.decode(frame).message();
            if (message instanceof Response.Done || message instanceof Response.Failure) {
              answer.complete(message);
              connection.close();
            }
          }

          @Override
          public void onClose(Connection connection) {
            answer.completeExceptionally(new IOException("closed without an answer"));
          }
        };
    byte[] ping = FrameCodec.encode(new Frame(1, new Request.Ping(0)));
    eventLoop.execute(() -> network.connect(address, listener).send(ping));
    return awaitResult(answer);
  }
}
