package dev.dockslip.server.api;

import dev.dockslip.api.Output;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One step of a consumer. The cursor in the request is all of the consumer's state. */
final class SubscriptionRequest {
  private static final int DEFAULT_FETCH_BYTES = 1 << 20;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private record ClaimBody(@Nullable String cursor, @Nullable List<@Nullable Integer> partitions) {}

  private record CursorBody(@Nullable String cursor) {}

  private record EmitPage(List<Emitted<Object>> emits, String cursor) {}

  private final ApiRequest request;
  private final Placement placement;
  private final ManualConsumer<Object> consumer;
  private final CursorToken token;

  SubscriptionRequest(ApiContext context, ApiRequest request) {
    this.request = request;
    Output<Object> output = new Output<>(context.getOutputName(request), PayloadCodecs.VERBATIM);
    String subscription = request.getParameter("subscription");
    placement = context.getClient().getPlacement();
    consumer = context.getClient().getManualConsumer(output, subscription);
    token = new CursorToken(placement.clusterId(), output.name(), subscription);
  }

  /** Fences earlier consumers, and continues from the body's cursor or the acknowledged one. */
  CompletableFuture<ApiResponse> claimPartitions(byte[] body) {
    ClaimBody claim =
        body.length == 0 ? new ClaimBody(null, null) : Json.decode(body, ClaimBody.class);
    SortedMap<Integer, Cursor> stored =
        claim.cursor() == null ? new TreeMap<>() : token.decodeCursors(claim.cursor());
    SortedMap<Integer, Cursor> cursors = Collections.synchronizedSortedMap(new TreeMap<>());
    List<CompletableFuture<Void>> claims = new ArrayList<>();
    for (int partition : selectPartitions(claim, stored)) {
      claims.add(
          consumer
              .claimPartition(partition)
              .thenAccept(
                  claimed -> {
                    Cursor start = stored.getOrDefault(partition, claimed);
                    cursors.put(
                        partition,
                        new Cursor(claimed.epoch(), start.sequence(), start.historyId()));
                  }));
    }
    return ApiContext.collectResults(claims)
        .thenApply(_ -> ApiResponse.ofJson(new CursorBody(token.encodeCursors(cursors))));
  }

  /** Reads every partition once. Only if none has an emit does it wait for the first that does. */
  CompletableFuture<ApiResponse> fetchEmits(byte[] body) {
    SortedMap<Integer, Cursor> cursors = readCursors(body);
    Duration wait = ApiContext.getWait(request, Duration.ZERO);
    return ApiContext.collectResults(startFetches(cursors, Duration.ZERO))
        .thenCompose(
            batches ->
                wait.isPositive() && batches.stream().allMatch(batch -> batch.emits().isEmpty())
                    ? selectFirstEmits(startFetches(cursors, wait))
                    : CompletableFuture.completedFuture(batches))
        .thenApply(batches -> ApiResponse.ofJson(createPage(cursors, batches)));
  }

  CompletableFuture<ApiResponse> acknowledgeEmits(byte[] body) {
    return ApiContext.confirmCommand(
        CompletableFuture.allOf(
            readCursors(body).entrySet().stream()
                .map(entry -> consumer.acknowledgeEmits(entry.getKey(), entry.getValue()))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private Collection<Integer> selectPartitions(ClaimBody claim, SortedMap<Integer, Cursor> stored) {
    List<Integer> allIds = placement.partitions().stream().map(Placement.Partition::id).toList();
    if (claim.partitions() == null) {
      return stored.isEmpty() ? allIds : stored.keySet();
    }
    Set<Integer> selectedIds = new LinkedHashSet<>(claim.partitions());
    if (selectedIds.isEmpty() || !new HashSet<>(allIds).containsAll(selectedIds)) {
      throw new IllegalArgumentException(
          "field 'partitions' is " + selectedIds + "; expected some of " + allIds);
    }
    return selectedIds;
  }

  private SortedMap<Integer, Cursor> readCursors(byte[] body) {
    String cursor = Json.decode(body, CursorBody.class).cursor();
    if (cursor == null) {
      throw new IllegalArgumentException("field 'cursor' is missing");
    }
    return token.decodeCursors(cursor);
  }

  private List<CompletableFuture<EmitBatch<Object>>> startFetches(
      SortedMap<Integer, Cursor> cursors, Duration wait) {
    int maxBytes = (int) request.getNumber("max_bytes", 1, MAX_FETCH_BYTES, DEFAULT_FETCH_BYTES);
    int partitionBytes = Math.ceilDiv(maxBytes, cursors.size());
    return cursors.entrySet().stream()
        .map(entry -> consumer.fetchEmits(entry.getKey(), entry.getValue(), partitionBytes, wait))
        .toList();
  }

  /** Dropping the other answers loses nothing, because their cursors do not advance. */
  private static CompletableFuture<List<EmitBatch<Object>>> selectFirstEmits(
      List<CompletableFuture<EmitBatch<Object>>> fetches) {
    CompletableFuture<List<EmitBatch<Object>>> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> attempts =
        fetches.stream()
            .map(
                fetch ->
                    fetch.handle(
                        (batch, failure) ->
                            failure != null
                                ? first.completeExceptionally(failure)
                                : !batch.emits().isEmpty() && first.complete(List.of(batch))))
            .toList();
    var _ = ApiContext.collectResults(attempts).thenRun(() -> first.complete(List.of()));
    return first;
  }

  private EmitPage createPage(SortedMap<Integer, Cursor> cursors, List<EmitBatch<Object>> batches) {
    SortedMap<Integer, Cursor> next = new TreeMap<>(cursors);
    List<Emitted<Object>> emits = new ArrayList<>();
    for (EmitBatch<Object> batch : batches) {
      next.put(batch.partition(), batch.getNextCursor());
      emits.addAll(batch.emits());
    }
    return new EmitPage(emits, token.encodeCursors(next));
  }
}
