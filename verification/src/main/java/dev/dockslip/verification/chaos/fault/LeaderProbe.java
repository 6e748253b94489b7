package dev.dockslip.verification.chaos.fault;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks a node for its partitions' leaders and terms, through the client protocol. */
final class LeaderProbe {
  private static final long REQUEST_ID = 1;
  private static final long TIMEOUT_SECONDS = 30;

  private LeaderProbe() {}

  static List<Response.Leader> readLeaders(String clientAddress) {
    CompletableFuture<Response.Metadata> result = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            if (FrameCodec.decode(frame).message() instanceof Response.Metadata metadata) {
              result.complete(metadata);
            }
          }

          @Override
          public void onClose(Connection connection) {
            result.completeExceptionally(
                new IOException("the connection to " + clientAddress + " closed"));
          }
        };
    try (NettyEventLoop eventLoop = new NettyEventLoop("leader-probe")) {
      byte[] request = FrameCodec.encode(new Frame(REQUEST_ID, new Request.GetMetadata()));
      eventLoop.execute(
          () -> new NettyNetwork(eventLoop).connect(clientAddress, listener).send(request));
      return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join().leaders();
    }
  }
}
