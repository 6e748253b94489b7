package dev.dockslip.server.api;

import dev.dockslip.client.Admin;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.journal.OpenCallJson;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Lists paused keys, blocked timers, open calls and dead letters, and runs the commands that settle
 * them.
 */
final class OperatorRoutes {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_LIMIT = 10_000;

  private record EntryList(List<?> entries, boolean hasMore) {}

  private interface KeyCommand {
    CompletableFuture<Void> run(Admin admin, String keyType, String key);
  }

  private interface InvocationCommand {
    CompletableFuture<Void> run(Admin admin, String keyType, String key, long invocationId);
  }

  private final ApiContext context;
  private final Semaphore listingBudget = ListingMemory.createBudget();

  OperatorRoutes(ApiContext context) {
    this.context = context;
  }

  List<Route> createRoutes() {
    return List.of(
        createListRoute("/v1/paused-keys", Request.FailureKind.PAUSED_KEY),
        createListRoute("/v1/dead-letters", Request.FailureKind.DEAD_LETTER),
        createListRoute("/v1/blocked-timers", Request.FailureKind.BLOCKED_TIMER),
        Route.get("/v1/keys/{type}/{key}/dead-letters", Role.CONSUME)
            .handleRequest(this::listKeyDeadLetters),
        Route.get("/v1/open-calls", Role.CONSUME)
            .acceptQuery("limit", "min_age_ms", "contains")
            .handleRequest(this::listOpenCalls),
        createKeyRoute("pause", Admin::pauseKey),
        startCommandRoute("erase")
            .handleRequest(request -> runUnconditionalCommand(request, Admin::eraseKey)),
        startCommandRoute("retry").acceptQuery("force").handleRequest(this::retryKey),
        startCommandRoute("inbox/purge").handleRequest(this::purgeInbox),
        Route.post("/v1/key-types/{type}/purge", Role.ADMIN).handleRequest(this::purgeKeyType),
        Route.post("/v1/dead-letters/discard", Role.ADMIN)
            .acceptQuery("type", "error_contains")
            .handleRequest(this::discardDeadLetters),
        startCommandRoute("invocations/{invocation_id}/skip")
            .acceptQuery("abandon_calls")
            .handleRequest(this::skipInvocation),
        createInvocationRoute("dead-letters/{invocation_id}/redrive", Admin::redriveDeadLetter),
        createInvocationRoute("dead-letters/{invocation_id}/discard", Admin::discardDeadLetter),
        startCommandRoute("calls/{call_id}/stop").handleRequest(this::stopCall),
        startCommandRoute("calls/{call_id}/resolve")
            .acceptQuery("refusal_status")
            .acceptBody(Limits.MAX_PAYLOAD_BYTES, Json.MEDIA_TYPE, "application/octet-stream")
            .handleBody(this::resolveCall));
  }

  private Route createListRoute(String path, Request.FailureKind kind) {
    return Route.get(path, Role.CONSUME)
        .acceptQuery("limit", "offset", "contains", "count")
        .handleRequest(request -> searchFailures(request, kind));
  }

  private CompletableFuture<ApiResponse> searchFailures(
      ApiRequest request, Request.FailureKind kind) {
    ListingMemory memory = new ListingMemory(listingBudget);
    FailureSearch search =
        new FailureSearch(
            request.getParameter("contains", ""),
            (int) request.getNumber("offset", 0, FailureSearch.MAX_VISITED_COUNT, 0),
            getLimit(request),
            request.getFlag("count"),
            memory);
    return context
        .getClient()
        .getAdmin()
        .visitFailures(kind, search::visitFailure)
        .thenApply(_ -> search.getResult())
        .thenApply(result -> encodeListing(result, result.entries(), memory))
        .whenComplete((_, _) -> memory.releaseBytes());
  }

  private CompletableFuture<ApiResponse> listKeyDeadLetters(ApiRequest request) {
    return context
        .getClient()
        .getAdmin()
        .listKeyDeadLetters(context.getKeyType(request), request.getParameter("key"))
        .thenApply(
            page ->
                ApiResponse.ofJson(
                    new EntryList(page.failures(), page.nextPageToken().length > 0)));
  }

  private CompletableFuture<ApiResponse> listOpenCalls(ApiRequest request) {
    long defaultMillis = TimeUnit.SECONDS.toMillis(OpenCallJson.DEFAULT_MIN_AGE_SECONDS);
    Duration minAge =
        Duration.ofMillis(request.getNumber("min_age_ms", 0, Long.MAX_VALUE, defaultMillis));
    int limit = getLimit(request);
    ListingMemory memory = new ListingMemory(listingBudget);
    String text = request.parameters().getOrDefault("contains", "");
    AtomicInteger visitedCount = new AtomicInteger();
    BooleanSupplier isPartial = () -> visitedCount.get() > FailureSearch.MAX_VISITED_COUNT;
    return context
        .getClient()
        .getAdmin()
        .listOpenCalls(
            minAge,
            limit + 1,
            call ->
                visitedCount.incrementAndGet() > FailureSearch.MAX_VISITED_COUNT
                    || call.key().contains(text)
                    || call.lastError().contains(text),
            call -> !isPartial.getAsBoolean() && memory.reserveCall(call))
        .thenApply(OpenCallJson::convertCalls)
        .thenApply(
            calls -> {
              boolean hasMore =
                  calls.size() > limit || memory.isExhausted() || isPartial.getAsBoolean();
              return encodeListing(
                  new EntryList(calls.stream().limit(limit).toList(), hasMore), calls, memory);
            })
        .whenComplete((_, _) -> memory.releaseBytes());
  }

  private static int getLimit(ApiRequest request) {
    return (int) request.getNumber("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
  }

  private static ApiResponse encodeListing(Object listing, List<?> entries, ListingMemory memory) {
    if (entries.isEmpty() && memory.isExhausted()) {
      throw new Problem(
          ProblemType.OVERLOADED, "other listings use the node's memory for listings");
    }
    return ApiResponse.ofJson(listing);
  }

  private Route createKeyRoute(String action, KeyCommand command) {
    return startCommandRoute(action).handleRequest(request -> runCommand(request, action, command));
  }

  private Route createInvocationRoute(String action, InvocationCommand command) {
    return startCommandRoute(action)
        .handleRequest(request -> runInvocationCommand(request, action, command));
  }

  private CompletableFuture<ApiResponse> runInvocationCommand(
      ApiRequest request, String action, InvocationCommand command) {
    long invocationId = request.getNumber("invocation_id", 1, Long.MAX_VALUE);
    return runCommand(
        request, action, (admin, keyType, key) -> command.run(admin, keyType, key, invocationId));
  }

  private CompletableFuture<ApiResponse> retryKey(ApiRequest request) {
    return runCommand(
        request, "retry", request.getFlag("force") ? Admin::forceRetryKey : Admin::retryKey);
  }

  private CompletableFuture<ApiResponse> skipInvocation(ApiRequest request) {
    return runInvocationCommand(
        request,
        "skip",
        request.getFlag("abandon_calls")
            ? Admin::skipInvocationAndAbandonCalls
            : Admin::skipInvocation);
  }

  private CompletableFuture<ApiResponse> purgeInbox(ApiRequest request) {
    String keyType = context.getKeyType(request);
    return runDeletion(
        request, "inbox/purge", admin -> admin.purgeInbox(keyType, request.getParameter("key")));
  }

  private CompletableFuture<ApiResponse> discardDeadLetters(ApiRequest request) {
    String keyType = request.parameters().containsKey("type") ? context.getKeyType(request) : "";
    String errorText = request.getParameter("error_contains", "");
    return runDeletion(
        request, "dead-letters/discard", admin -> admin.discardDeadLetters(keyType, errorText));
  }

  private CompletableFuture<ApiResponse> purgeKeyType(ApiRequest request) {
    return runDeletion(
        request, "key-types/purge", admin -> admin.purgeKeyType(request.getParameter("type")));
  }

  private CompletableFuture<ApiResponse> stopCall(ApiRequest request) {
    String callId = request.getParameter("call_id");
    return runUnconditionalCommand(
        request, (admin, keyType, key) -> admin.stopCall(keyType, key, callId));
  }

  private CompletableFuture<ApiResponse> resolveCall(ApiRequest request, byte[] body) {
    String callId = request.getParameter("call_id");
    int refusalStatus = (int) request.getNumber("refusal_status", 100, 599, 0);
    return runUnconditionalCommand(
        request,
        (admin, keyType, key) ->
            refusalStatus == 0
                ? admin.resolveCall(keyType, key, callId, body)
                : admin.resolveCallAsRefused(keyType, key, callId, refusalStatus, body));
  }

  /** A call is stopped and resolved only once, and a repeated erasure undoes no command. */
  private CompletableFuture<ApiResponse> runUnconditionalCommand(
      ApiRequest request, KeyCommand command) {
    return ApiContext.confirmCommand(
        command.run(
            context.getClient().getAdmin(),
            context.getKeyType(request),
            request.getParameter("key")));
  }

  private CompletableFuture<ApiResponse> runCommand(
      ApiRequest request, String action, KeyCommand command) {
    String keyType = context.getKeyType(request);
    return ApiContext.confirmCommand(
        CommandPreconditions.runCommand(
            context.getClient(),
            request,
            action,
            admin -> command.run(admin, keyType, request.getParameter("key"))));
  }

  private CompletableFuture<ApiResponse> runDeletion(
      ApiRequest request, String action, Function<Admin, CompletableFuture<Long>> deletion) {
    return ApiContext.confirmDeletion(
        CommandPreconditions.runCommand(context.getClient(), request, action, deletion));
  }

  private static Route.Builder startCommandRoute(String action) {
    return Route.post("/v1/keys/{type}/{key}/" + action, Role.ADMIN);
  }
}
