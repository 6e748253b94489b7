package dev.dockslip.server.api;

import dev.dockslip.api.Application;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.server.http.Authorizer;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.metrics.NodeMetrics;
import dev.dockslip.server.security.NodeSecurity;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's HTTP API. It reaches partitions through a Java client of its own, so any node serves any
 * key. Connections, routes and that client share one event loop, apart from the node's.
 */
public final class HttpApi implements AutoCloseable {
  /** Lets this node learn of a timeline that has undone a split, before a new client asks it. */
  private static final Duration REPLACEMENT_DELAY = Duration.ofMillis(500);

  /** Long enough for a failover. */
  private static final ClientSettings CLIENT_SETTINGS =
      ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofSeconds(5));

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final NettyEventLoop eventLoop = new NettyEventLoop("http");
  private final NettyNetwork network;
  private final Authorizer authorizer;
  private volatile CompletableFuture<DockslipClient> connection = new CompletableFuture<>();
  private final List<Route> routes;

  /** Creates the routes. {@code isNodeReady} must not block. */
  public HttpApi(
      int nodeId,
      Supplier<@Nullable Application> application,
      BooleanSupplier isNodeReady,
      NodeMetrics metrics,
      NodeSecurity security)
      throws IOException {
    network = security.createHttpNetwork(eventLoop);
    authorizer = security.createHttpAuthorizer();
    ApiContext context = new ApiContext(application, this::getConnection);
    routes =
        Stream.of(
                new EventRoutes(context, eventLoop).createRoutes(),
                ConsoleRoutes.createRoutes(),
                new KeyRoutes(context).createRoutes(),
                new KeyTypeRoutes(context).createRoutes(),
                new OutputRoutes(context).createRoutes(),
                new OperatorRoutes(context).createRoutes(),
                new MonitoringRoutes(metrics).createRoutes(),
                new NodeRoutes(
                        context, nodeId, () -> connection.isDone() && isNodeReady.getAsBoolean())
                    .createRoutes())
            .flatMap(List::stream)
            .toList();
  }

  /** Returns the node's own client, which {@link #connect} connects. */
  public CompletableFuture<DockslipClient> getConnection() {
    return connection;
  }

  private void replaceClient(DockslipClient client, String clientAddress) {
    connection = new CompletableFuture<>();
    client.close();
    connect(clientAddress);
  }

  public List<Route> getRoutes() {
    return routes;
  }

  /** Listens on {@code address}. Routes that need the cluster answer 503 until it is connected. */
  public HttpServer listen(String address) throws IOException {
    return new HttpServer(network, address, routes, authorizer);
  }

  /** Connects to the cluster through the node's own {@code clientAddress}, in the background. */
  public void connect(String clientAddress) {
    var _ =
        DockslipClient.connectAsync(
                List.of(clientAddress), CLIENT_SETTINGS, eventLoop, network, new SecureRandom())
            .whenComplete(
                (client, failure) -> {
                  if (failure == null) {
                    connection.complete(client);
                    var _ =
                        client
                            .awaitUndoneSplit()
                            .thenRun(
                                () ->
                                    eventLoop.schedule(
                                        REPLACEMENT_DELAY.toNanos(),
                                        () -> replaceClient(client, clientAddress)));
                  } else {
                    connect(clientAddress);
                  }
                });
  }

  /**
   * Closes the node's client, so that no timer waits for it, once the inputs of its last requests
   * have been accepted. The listener must be closed already.
   */
  public void closeClient() throws InterruptedException {
    DockslipClient client = connection.getNow(null);
    if (client != null) {
      long endNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
      while (!client.checkDrained().join() && System.nanoTime() - endNanos < 0) {
        Thread.sleep(DRAIN_POLL_INTERVAL);
      }
      client.closeAsync().join();
    }
  }

  /** Ends all connections. The outcome of their unanswered requests is unknown. */
  @Override
  public void close() {
    eventLoop.close();
  }
}
