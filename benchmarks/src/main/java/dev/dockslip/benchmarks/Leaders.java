package dev.dockslip.benchmarks;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds the process that owns a key, in order to kill it. */
public final class Leaders {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Leaders() {}

  /** Waits until a node reports that it leads the partition of {@code key}. All must be running. */
  public static LocalNode findLeader(LocalCluster cluster, String key) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try (NettyEventLoop loop = new NettyEventLoop("leader-lookup")) {
      while (System.nanoTime() - deadlineNanos < 0) {
        for (LocalNode node : cluster.getNodes()) {
          Response.Metadata metadata = fetchMetadata(loop, node);
          int partition = metadata.placement().findPartition(key).id();
          if (metadata.leaders().stream()
              .anyMatch(
                  leader -> leader.partition() == partition && leader.leaderId() == node.getId())) {
            return node;
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    throw new IllegalStateException(
        "key " + key + " had no leader for " + TIMEOUT.toSeconds() + " s");
  }

  private static Response.Metadata fetchMetadata(NettyEventLoop loop, LocalNode node) {
    CompletableFuture<Response.Metadata> result = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            if (FrameCodec.decode(frame).message() instanceof Response.Metadata metadata) {
              result.complete(metadata);
              connection.close();
            }
          }

          @Override
          public void onClose(Connection connection) {
            result.completeExceptionally(
                new IOException("node " + node.getId() + " closed the connection"));
          }
        };
    byte[] request = FrameCodec.encode(new Frame(1, new Request.GetMetadata()));
    loop.execute(
        () -> new NettyNetwork(loop).connect(node.getClientAddress(), listener).send(request));
    return result.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
