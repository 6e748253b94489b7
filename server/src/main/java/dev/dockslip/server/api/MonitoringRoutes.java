package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.server.Resources;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.metrics.NodeMetrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The node's metrics, and the description of the API. */
final class MonitoringRoutes {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final NodeMetrics metrics;

  /** The latest scrape. Requests that arrive while it runs share it. */
  private @Nullable CompletableFuture<ApiResponse> scrape;

  MonitoringRoutes(NodeMetrics metrics) {
    this.metrics = metrics;
  }

  List<Route> createRoutes() {
    var document =
        CompletableFuture.completedFuture(
            ApiResponse.ofBytes(Json.MEDIA_TYPE, Resources.readBytes("api/openapi.json")));
    return List.of(
        Route.get("/metrics", Role.METRICS).handleRequest(_ -> scrapeMetrics()),
        Route.get("/openapi.json", Role.PUBLIC).handleRequest(_ -> document));
  }

  private CompletableFuture<ApiResponse> scrapeMetrics() {
    if (scrape == null || scrape.isDone()) {
      scrape =
          CompletableFuture.supplyAsync(
              () -> ApiResponse.ofBytes(PROMETHEUS_TEXT, metrics.scrapeMetrics().getBytes(UTF_8)),
              // Not a virtual thread, since an application can occupy all carriers.
              Thread.ofPlatform().name("metrics").daemon()::start);
    }
    return scrape;
  }
}
