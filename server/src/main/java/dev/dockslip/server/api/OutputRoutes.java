package dev.dockslip.server.api;

import dev.dockslip.api.Output;
import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.PreviewStream;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Subscriptions to an output's committed emits, and its previews. */
final class OutputRoutes {
  private static final String SUBSCRIPTION_PATH =
      "/v1/outputs/{output}/subscriptions/{subscription}";
  private static final int MAX_BODY_BYTES = 256 << 10;

  private final ApiContext context;

  OutputRoutes(ApiContext context) {
    this.context = context;
  }

  List<Route> createRoutes() {
    return List.of(
        startConsumerRoute("claim")
            .markAsCommand()
            .handleBody(
                (request, body) -> new SubscriptionRequest(context, request).claimPartitions(body)),
        startConsumerRoute("fetch")
            .acceptQuery(ApiContext.WAIT_PARAMETER, "max_bytes")
            .handleBody(
                (request, body) -> new SubscriptionRequest(context, request).fetchEmits(body)),
        startConsumerRoute("acknowledge")
            .handleBody(
                (request, body) ->
                    new SubscriptionRequest(context, request).acknowledgeEmits(body)),
        Route.delete(SUBSCRIPTION_PATH, Role.ADMIN).handleRequest(this::deleteSubscription),
        Route.post("/v1/outputs/{output}/discard", Role.ADMIN).handleRequest(this::discardEmits),
        Route.get("/v1/outputs/{output}/previews", Role.CONSUME)
            .acceptQuery("key")
            .handleRequest(this::watchPreviews));
  }

  private static Route.Builder startConsumerRoute(String action) {
    return Route.post(SUBSCRIPTION_PATH + "/" + action, Role.CONSUME)
        .acceptBody(MAX_BODY_BYTES, Json.MEDIA_TYPE);
  }

  private CompletableFuture<ApiResponse> deleteSubscription(ApiRequest request) {
    String subscription = request.getParameter("subscription");
    return ApiContext.confirmCommand(
        runCommand(request, (admin, output) -> admin.deleteSubscription(output, subscription)));
  }

  private CompletableFuture<ApiResponse> discardEmits(ApiRequest request) {
    return ApiContext.confirmDeletion(runCommand(request, Admin::discardEmits));
  }

  /** Only the partitions know whether an output that the application lacks still exists. */
  private <T> CompletableFuture<T> runCommand(
      ApiRequest request, BiFunction<Admin, String, CompletableFuture<T>> command) {
    return CommandPreconditions.runCommand(
            context.getClient(),
            request,
            "outputs",
            admin -> command.apply(admin, request.getParameter("output")))
        .exceptionally(
            failure -> {
              Problem problem = Problem.fromFailure(failure);
              throw problem.getType() == ProblemType.INVALID_REQUEST
                  ? new Problem(ProblemType.NOT_FOUND, String.valueOf(problem.getMessage()))
                      .addMember("outcome", problem.getOutcome())
                  : problem;
            });
  }

  private CompletableFuture<ApiResponse> watchPreviews(ApiRequest request) {
    DockslipClient client = context.getClient();
    Output<Object> output = new Output<>(context.getOutputName(request), PayloadCodecs.SINGLE_LINE);
    String key = request.parameters().get("key");
    if (key != null) {
      Limits.checkKey("key", key);
    }
    return CompletableFuture.completedFuture(
        new ApiResponse.EventStream(
            sink -> {
              PreviewStream stream =
                  key == null
                      ? client.watchPreviews(output, sink::accept)
                      : client.watchPreviews(output, key, sink::accept);
              return stream::close;
            }));
  }
}
