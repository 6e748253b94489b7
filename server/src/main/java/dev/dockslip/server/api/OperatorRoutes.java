package dev.dockslip.server.api;

import dev.dockslip.client.Admin;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Lists paused keys and dead letters, and runs the commands that settle them. */
final class OperatorRoutes {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;

  private record FailureList(List<Response.FailedInvocation> entries, boolean hasMore) {}

  private interface KeyCommand {
    CompletableFuture<Void> run(Admin admin, String keyType, String key);
  }

  private interface InvocationCommand {
    CompletableFuture<Void> run(Admin admin, String keyType, String key, long invocationId);
  }

  private final ApiContext context;

  OperatorRoutes(ApiContext context) {
    this.context = context;
  }

  List<Route> createRoutes() {
    return List.of(
        createListRoute("/v1/paused-keys", Admin::listPausedKeys),
        createListRoute("/v1/dead-letters", Admin::listDeadLetters),
        createKeyRoute("pause", Admin::pauseKey),
        createKeyRoute("retry", Admin::retryKey),
        createInvocationRoute("invocations/{invocation_id}/skip", Admin::skipInvocation),
        createInvocationRoute("dead-letters/{invocation_id}/redrive", Admin::redriveDeadLetter),
        createInvocationRoute("dead-letters/{invocation_id}/discard", Admin::discardDeadLetter),
        startCommandRoute("calls/{call_id}/resolve")
            .acceptQuery("refusal_status")
            .acceptBody(Limits.MAX_PAYLOAD_BYTES, Json.MEDIA_TYPE, "application/octet-stream")
            .handleBody(this::resolveCall));
  }

  private Route createListRoute(
      String path,
      BiFunction<Admin, Integer, CompletableFuture<List<Response.FailedInvocation>>> listing) {
    return Route.get(path, Role.CONSUME)
        .acceptQuery("limit")
        .handleRequest(
            request -> {
              int limit = (int) request.getNumber("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
              return listing
                  .apply(context.getClient().getAdmin(), limit + 1)
                  .thenApply(
                      failures ->
                          ApiResponse.ofJson(
                              new FailureList(
                                  failures.stream().limit(limit).toList(),
                                  failures.size() > limit)));
            });
  }

  private Route createKeyRoute(String action, KeyCommand command) {
    return startCommandRoute(action).handleRequest(request -> runCommand(request, command));
  }

  private Route createInvocationRoute(String action, InvocationCommand command) {
    return startCommandRoute(action)
        .handleRequest(
            request -> {
              long invocationId = request.getNumber("invocation_id", 1, Long.MAX_VALUE);
              return runCommand(
                  request, (admin, keyType, key) -> command.run(admin, keyType, key, invocationId));
            });
  }

  private CompletableFuture<ApiResponse> resolveCall(ApiRequest request, byte[] body) {
    String callId = request.getParameter("call_id");
    int refusalStatus = (int) request.getNumber("refusal_status", 100, 599, 0);
    return runCommand(
        request,
        (admin, keyType, key) ->
            refusalStatus == 0
                ? admin.resolveCall(keyType, key, callId, body)
                : admin.resolveCallAsRefused(keyType, key, callId, refusalStatus, body));
  }

  private CompletableFuture<ApiResponse> runCommand(ApiRequest request, KeyCommand command) {
    return ApiContext.confirmCommand(
        command.run(
            context.getClient().getAdmin(),
            context.getKeyType(request),
            request.getParameter("key")));
  }

  private static Route.Builder startCommandRoute(String action) {
    return Route.post("/v1/keys/{type}/{key}/" + action, Role.ADMIN);
  }
}
