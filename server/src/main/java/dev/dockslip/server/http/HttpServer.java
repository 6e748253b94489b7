package dev.dockslip.server.http;

import dev.dockslip.client.netty.BufferBudget;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.client.netty.OutputAccounting;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.List;

/** An HTTP listener. Its connections and routes run on one event loop, and end with that loop. */
public final class HttpServer implements AutoCloseable {
  public static final String READINESS_PATH = "/health/ready";

  /** Lower than the Java clients' share, because a parsed request is larger than its body. */
  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 32;

  /** A budget closes connections at twice its size, so incomplete heads hold 1/32 of the heap. */
  private static final int HEAP_BYTES_PER_HEAD_BYTE = 64;

  private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  private static final int HEAP_BYTES_PER_OBJECT_BYTE = 6;

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  private final RouteTable routes;
  private final BufferBudget budget = BufferBudget.ofHeapFraction(HEAP_BYTES_PER_BUFFER_BYTE);

  /**
   * Separate, because a head arrives before its token is checked, and must not crowd out requests.
   */
  private final BufferBudget headBudget =
      new BufferBudget(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_HEAD_BYTE, System::nanoTime);

  /** Separate, because the objects of one batch of small lines can exceed {@link #budget}. */
  private final BufferBudget objectBudget =
      new BufferBudget(
          Math.max(
              BodyHandler.MAX_OBJECT_BYTES,
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_OBJECT_BYTE),
          System::nanoTime);

  private final DecodingQueue decodingQueue = new DecodingQueue();
  private final NettyNetwork.Acceptor listener;

  /** Listens on {@code address}. */
  public HttpServer(NettyNetwork network, String address, List<Route> routes, Authorizer authorizer)
      throws IOException {
    this.routes = new RouteTable(routes, authorizer);
    listener = network.bindListener(address, this::initializeChannel);
  }

  /** Stops accepting connections, and closes the open ones. */
  @Override
  public void close() {
    listener.close();
    listener.closeConnections();
  }

  private void initializeChannel(Channel channel) {
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            new OutputAccounting(budget.openTransfer(channel)),
            // HttpServerCodec would close a connection whose client pipelines deeply.
            new HttpResponseEncoder(),
            new BudgetedRequestDecoder(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                    .setMaxHeaderSize(MAX_HEADER_BYTES)
                    .setMaxChunkSize(MAX_CHUNK_BYTES),
                headBudget.openTransfer(channel)),
            new HttpConnection(channel, routes, budget, objectBudget, decodingQueue));
  }
}
