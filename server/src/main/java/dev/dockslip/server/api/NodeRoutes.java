package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Application;
import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Describes the node, its application and its cluster. */
final class NodeRoutes {
  private record ApplicationSummary(
      Set<String> keyTypes, Set<String> outputs, Set<String> services) {}

  /**
   * A partition that answered has {@code leaderId} and {@code status}; any other has {@code error}.
   */
  private record PartitionSummary(
      int id,
      List<Integer> replicas,
      @Nullable Integer leaderId,
      Response.@Nullable PartitionStatus status,
      @Nullable String error) {}

  private record ClusterSummary(
      UUID clusterId,
      int nodeId,
      boolean serving,
      List<Placement.Member> nodes,
      List<PartitionSummary> partitions) {}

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
    DockslipClient client = context.getClient();
    Placement placement = client.getPlacement();
    return ApiContext.collectResults(
            placement.partitions().stream()
                .map(partition -> describePartition(client.getAdmin(), partition))
                .toList())
        .thenApply(
            partitions -> {
              boolean isServing =
                  partitions.stream().allMatch(partition -> partition.status() != null);
              return ApiResponse.ofJson(
                  new ClusterSummary(
                      placement.clusterId(), nodeId, isServing, placement.members(), partitions));
            });
  }

  private static CompletableFuture<PartitionSummary> describePartition(
      Admin admin, Placement.Partition partition) {
    return admin
        .findLeaderId(partition.id())
        .thenCombine(
            admin.getPartitionStatus(partition.id()),
            (leaderId, status) ->
                new PartitionSummary(partition.id(), partition.replicas(), leaderId, status, null))
        .exceptionally(
            failure ->
                new PartitionSummary(
                    partition.id(),
                    partition.replicas(),
                    null,
                    null,
                    Problem.fromFailure(failure).getMessage()));
  }
}
