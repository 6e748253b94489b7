package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.dockslip.api.Application;
import dev.dockslip.client.ClusterAdmin;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.status.ClusterReport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Describes the node, its application and its cluster, and splits partitions. */
final class NodeRoutes {
  private record ApplicationSummary(
      Set<String> keyTypes,
      Set<String> outputs,
      Set<String> services,
      List<Integer> foundingPartitions) {}

  private record ClusterSummary(int nodeId, @JsonUnwrapped ClusterReport report) {}

  /**
   * {@code firstHash} is text, because JavaScript would round it. {@code child} is null until it
   * serves.
   */
  private record SplitState(String firstHash, @Nullable Integer child) {}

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
        Route.get("/v1/cluster", Role.CONSUME).handleRequest(_ -> describeCluster()),
        Route.post("/v1/partitions/{partition}/split", Role.ADMIN)
            .acceptQuery(ApiContext.WAIT_PARAMETER, "first_hash")
            .handleRequest(this::splitPartition));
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
                application.services().keySet(),
                context.getClient().getPlacement().listFoundingPartitions().stream()
                    .map(Placement.Partition::id)
                    .toList())));
  }

  private CompletableFuture<ApiResponse> describeCluster() {
    return ClusterReport.readReport(context.getClient())
        .thenApply(report -> ApiResponse.ofJson(new ClusterSummary(nodeId, report)));
  }

  private CompletableFuture<ApiResponse> splitPartition(ApiRequest request) {
    int partition = (int) request.getNumber("partition", 0, Integer.MAX_VALUE);
    Duration wait = ApiContext.getWait(request, Duration.ZERO);
    Placement placement = context.getClient().getPlacement();
    if (placement.findPartitionById(partition) == null) {
      throw new Problem(ProblemType.NOT_FOUND, "the cluster has no partition " + partition);
    }
    ClusterAdmin admin = context.getClient().getClusterAdmin();
    long firstHash =
        request.parameters().containsKey("first_hash")
            ? request.getNumber("first_hash", 0, Long.MAX_VALUE)
            : admin.findMiddleHash(partition);
    Placement.Partition owner = placement.findPartitionByHash(firstHash);
    if (owner.firstHash() == firstHash ? !owner.isChildOf(partition) : owner.id() != partition) {
      throw new IllegalArgumentException(
          "parameter 'first_hash' is %d; expected a hash of partition %d other than its first"
              .formatted(firstHash, partition));
    }
    return admin
        .startSplit(firstHash)
        .thenCompose(
            _ ->
                admin
                    .waitForSplit(firstHash, wait)
                    .handle(
                        (child, _) ->
                            ApiResponse.ofJson(
                                child == null ? 202 : 200,
                                new SplitState(Long.toString(firstHash), child))));
  }
}
