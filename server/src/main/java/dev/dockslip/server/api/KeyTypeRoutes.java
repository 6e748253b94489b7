package dev.dockslip.server.api;

import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.KeyReader;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.journal.KeyJson;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Operations on all keys of a type. */
final class KeyTypeRoutes {
  private static final int DEFAULT_PAGE_SIZE = 100;

  private final ApiContext context;

  KeyTypeRoutes(ApiContext context) {
    this.context = context;
  }

  List<Route> createRoutes() {
    return List.of(
        Route.get("/v1/keys/{type}", Role.CONSUME)
            .acceptQuery("cursor", "limit", "state", "where")
            .handleRequest(this::listKeys),
        Route.get("/v1/key-types/{type}/count", Role.CONSUME)
            .acceptQuery("where")
            .handleRequest(this::countKeys),
        Route.post("/v1/key-types/{type}/broadcasts/{name}", Role.ADMIN)
            .acceptBody(Limits.MAX_PAYLOAD_BYTES, Json.MEDIA_TYPE, "application/octet-stream")
            .handleBody(this::broadcastEvent));
  }

  private CompletableFuture<ApiResponse> listKeys(ApiRequest request) {
    KeyQuery query = createQuery(request);
    int limit = (int) request.getNumber("limit", 1, KeyReader.MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
    return context
        .getClient()
        .getKeyReader()
        .listKeys(
            request.getFlag("state") ? query.withState() : query,
            request.parameters().get("cursor"),
            limit)
        .thenApply(page -> ApiResponse.ofJson(KeyJson.convertPage(page)));
  }

  private CompletableFuture<ApiResponse> countKeys(ApiRequest request) {
    return context
        .getClient()
        .getKeyReader()
        .countKeys(createQuery(request))
        .thenApply(count -> ApiResponse.ofJson(Map.of("count", count)));
  }

  private CompletableFuture<ApiResponse> broadcastEvent(ApiRequest request, byte[] body) {
    byte[] payload =
        request.mediaType().equals(Json.MEDIA_TYPE) ? Json.removeByteOrderMark(body) : body;
    return context
        .getClient()
        .getAdmin()
        .broadcastPayload(
            context.getKeyType(request), request.getParameter("name"), payload, _ -> {})
        .thenApply(count -> ApiResponse.ofJson(Map.of("count", count)));
  }

  private KeyQuery createQuery(ApiRequest request) {
    KeyQuery query = KeyQuery.of(context.getKeyType(request));
    String filter = request.parameters().get("where");
    return filter == null ? query : query.where(filter);
  }
}
