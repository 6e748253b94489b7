package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.dockslip.api.Application;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.status.ClusterReport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Describes the node, its application and its cluster. */
final class NodeRoutes {
  private record ApplicationSummary(
      Set<String> keyTypes, Set<String> outputs, Set<String> services) {}

  private record ClusterSummary(int nodeId, @JsonUnwrapped ClusterReport report) {}

  private final ApiContext context;
  private final int nodeId;
  private final BooleanSupplier isReady;

  NodeRoutes(ApiContext context, int nodeId, BooleanSupplier isReady) {
    this.context = context;
    this.nodeId = nodeId;
    this.isReady = isReady;
  }

  List<Route> createRoutes() {
    return List.of(
        Route.get(HttpServer.READINESS_PATH, Role.PUBLIC).handleRequest(_ -> checkReadiness()),
        Route.get("/v1/application", Role.CONSUME).handleRequest(_ -> describeApplication()),
        Route.get("/v1/cluster", Role.CONSUME).handleRequest(_ -> describeCluster()));
  }

  private CompletableFuture<ApiResponse> checkReadiness() {
    if (!isReady.getAsBoolean()) {
      throw new Problem(
          ProblemType.UNAVAILABLE,
          "the node is starting or catching up, or one of its partitions has no leader");
    }
    return CompletableFuture.completedFuture(
        ApiResponse.ofBytes("text/plain; charset=utf-8", "ready\n".getBytes(UTF_8)));
  }

  private CompletableFuture<ApiResponse> describeApplication() {
    Application application = context.application();
    return CompletableFuture.completedFuture(
        ApiResponse.ofJson(
            new ApplicationSummary(
                application.keyTypes().keySet(),
                application.outputs().keySet(),
                application.services().keySet())));
  }

  private CompletableFuture<ApiResponse> describeCluster() {
    return ClusterReport.readReport(context.getClient())
        .thenApply(report -> ApiResponse.ofJson(new ClusterSummary(nodeId, report)));
  }
}
