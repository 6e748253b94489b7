package dev.dockslip.server.api;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.journal.JournalJson;
import dev.dockslip.server.journal.OpenCallJson;
import dev.dockslip.server.journal.PayloadJson;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Linearizable reads of one key. */
final class KeyRoutes {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;

  private record KeyState(
      Map<String, JsonNode> values,
      List<Timer> timers,
      boolean paused,
      long inboxSize,
      long openInvocationId,
      List<String> openCallIds,
      List<OpenCallJson> openCalls,
      String error,
      @Nullable JsonNode openInvocation) {}

  private record Timer(String name, Instant dueTime) {}

  private record MapPage(Map<String, Object> entries, @Nullable String nextEntryKey) {}

  private final ApiContext context;

  KeyRoutes(ApiContext context) {
    this.context = context;
  }

  List<Route> createRoutes() {
    return List.of(
        Route.get("/v1/keys/{type}/{key}", Role.CONSUME).handleRequest(this::readState),
        Route.get("/v1/keys/{type}/{key}/timers", Role.CONSUME).handleRequest(this::readTimers),
        Route.get("/v1/keys/{type}/{key}/maps", Role.CONSUME).handleRequest(this::listMapNames),
        Route.get("/v1/keys/{type}/{key}/maps/{map}", Role.CONSUME)
            .acceptQuery("first_entry_key", "limit")
            .handleRequest(this::readMapPage),
        Route.get("/v1/keys/{type}/{key}/journal", Role.CONSUME)
            .acceptQuery("page_token", "limit")
            .handleRequest(this::readJournal));
  }

  private CompletableFuture<ApiResponse> readState(ApiRequest request) {
    return readKey(request).thenApply(state -> ApiResponse.ofJson(convertState(state)));
  }

  private CompletableFuture<ApiResponse> readTimers(ApiRequest request) {
    return readKey(request)
        .thenApply(state -> ApiResponse.ofJson(Map.of("timers", convertTimers(state))));
  }

  private CompletableFuture<ApiResponse> listMapNames(ApiRequest request) {
    return context
        .getClient()
        .getStateReader()
        .listMapNames(context.getKeyType(request), request.getParameter("key"))
        .thenApply(ApiResponse::ofJson);
  }

  private CompletableFuture<ApiResponse> readMapPage(ApiRequest request) {
    return context
        .getClient()
        .getStateReader()
        .readEncodedMapPage(
            context.getKeyType(request),
            request.getParameter("key"),
            request.getParameter("map"),
            request.getParameter("first_entry_key", ""),
            getPageSize(request))
        .thenApply(
            page -> {
              Map<String, Object> entries = new LinkedHashMap<>();
              page.entries()
                  .forEach((name, value) -> entries.put(name, PayloadJson.convertToJson(value)));
              return ApiResponse.ofJson(new MapPage(entries, page.nextEntryKey()));
            });
  }

  private CompletableFuture<ApiResponse> readJournal(ApiRequest request) {
    return context
        .getClient()
        .getJournalReader()
        .readJournal(
            context.getKeyType(request),
            request.getParameter("key"),
            JournalJson.parsePageToken(request.getParameter("page_token", "")),
            getPageSize(request))
        .thenApply(page -> ApiResponse.ofJson(JournalJson.convertPage(page)));
  }

  private static int getPageSize(ApiRequest request) {
    return (int) request.getNumber("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
  }

  private CompletableFuture<Response.KeyState> readKey(ApiRequest request) {
    return context
        .getClient()
        .getStateReader()
        .readKey(context.getKeyType(request), request.getParameter("key"));
  }

  private static KeyState convertState(Response.KeyState state) {
    return new KeyState(
        PayloadJson.convertValues(state.values()),
        convertTimers(state),
        state.paused(),
        state.inboxSize(),
        state.openInvocationId(),
        state.openCallIds(),
        OpenCallJson.convertCalls(state.openCalls()),
        state.error(),
        state.openInvocation() == null ? null : JournalJson.convertRecord(state.openInvocation()));
  }

  private static List<Timer> convertTimers(Response.KeyState state) {
    return state.timers().stream()
        .map(timer -> new Timer(timer.name(), Instant.ofEpochMilli(timer.dueTimeMillis())))
        .toList();
  }
}
