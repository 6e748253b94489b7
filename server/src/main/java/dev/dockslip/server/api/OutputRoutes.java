package dev.dockslip.server.api;

import dev.dockslip.api.Output;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.PreviewStream;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
        Route.get("/v1/outputs/{output}/previews", Role.CONSUME)
            .acceptQuery("key")
            .handleRequest(this::watchPreviews));
  }

  private static Route.Builder startConsumerRoute(String action) {
    return Route.post(SUBSCRIPTION_PATH + "/" + action, Role.CONSUME)
        .acceptBody(MAX_BODY_BYTES, Json.MEDIA_TYPE);
  }

  private CompletableFuture<ApiResponse> deleteSubscription(ApiRequest request) {
    return ApiContext.confirmCommand(
        context
            .getClient()
            .getAdmin()
            .deleteSubscription(
                context.getOutputName(request), request.getParameter("subscription")));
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
