package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One step of a consumer. The cursor in the request is all of the consumer's state. */
final class SubscriptionRequest {
  private static final int DEFAULT_FETCH_BYTES = 1 << 20;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  /** A partition returns at least one block, so this bounds what a fetch reads and then drops. */
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** The approximate size of an emit in a response, apart from its key and value. */
  private static final int EMIT_OVERHEAD_BYTES = 100;

  private record ClaimBody(
      @Nullable String cursor,
      @Nullable List<@Nullable Integer> partitions,
      @Nullable List<@Nullable Integer> excludedPartitions,
      @Nullable Boolean rewind) {}

  private record CursorBody(@Nullable String cursor) {}

  private record EmitPage(List<Emitted<Object>> emits, String cursor) {}

  private final ApiContext context;
  private final ApiRequest request;
  private final Placement placement;
  private final ManualConsumer<byte[]> consumer;
  private final CursorToken token;

  /** Those of the request's cursor, with the children that it has not seen yet. */
  private SortedMap<Integer, CursorToken.Position> positions = new TreeMap<>();

  SubscriptionRequest(ApiContext context, ApiRequest request) {
    this.context = context;
    this.request = request;
    Output<byte[]> output = new Output<>(context.getOutputName(request), Codec.bytes());
    String subscription = request.getParameter("subscription");
    placement = context.getClient().getPlacement();
    // A cursor adds the children of its partitions at its next use.
    consumer =
        context
            .getClient()
            .getManualConsumer(output, subscription)
            .withAssignedPartitions(_ -> true);
    token = new CursorToken(placement, output.name(), subscription);
  }

  /** Fences earlier consumers, and continues from the body's cursor or the acknowledged one. */
  CompletableFuture<ApiResponse> claimPartitions(byte[] body) {
    ClaimBody claim =
        body.length == 0
            ? new ClaimBody(null, null, null, null)
            : Json.decode(body, ClaimBody.class);
    SortedMap<Integer, Cursor> stored =
        claim.cursor() == null ? new TreeMap<>() : decodeCursors(claim.cursor());
    Collection<Integer> claimedIds = selectPartitions(claim, stored);
    if (claim.cursor() != null) {
      token.checkOmittedChildren(claim.cursor(), claimedIds);
    }
    ManualConsumer<byte[]> claimant =
        consumer.withMaxDeletionTime(ClaimPreconditions.getMaxDeletionTime(request));
    SortedMap<Integer, Cursor> cursors = Collections.synchronizedSortedMap(new TreeMap<>());
    List<CompletableFuture<Void>> claims = new ArrayList<>();
    for (int partition : claimedIds) {
      claims.add(
          claimant
              .claimPartition(partition)
              .thenAccept(
                  claimed -> {
                    Cursor start = stored.getOrDefault(partition, claimed);
                    if (!Boolean.TRUE.equals(claim.rewind())) {
                      checkNotBehind(partition, start, claimed);
                    }
                    cursors.put(
                        partition,
                        new Cursor(claimed.epoch(), start.sequence(), start.historyId()));
                  }));
    }
    return ApiContext.joinCommands(claims)
        .exceptionallyCompose(
            failure -> ClaimPreconditions.describeFailure(request, consumer, failure))
        .thenCompose(
            _ ->
                hasMissedSplit()
                    ? new SubscriptionRequest(context, request).claimPartitions(body)
                    : CompletableFuture.completedFuture(
                        ApiResponse.ofJson(new CursorBody(encodeCursors(cursors)))));
  }

  /**
   * Either another consumer has handled the emits in between, or this one has lost their effects.
   * Only its operator knows which. The claim has fenced the earlier consumers all the same.
   */
  private static void checkNotBehind(int partition, Cursor start, Cursor acknowledged) {
    if (start.sequence() < acknowledged.sequence()) {
      throw new Problem(
              ProblemType.CONFLICT,
              "the cursor is at sequence %d of partition %d, but the subscription has acknowledged %d. If another consumer has handled those emits, as before a change of member_count, claim without the cursor. To get them again, set 'rewind'"
                  .formatted(start.sequence(), partition, acknowledged.sequence()))
          .addMember("outcome", Outcome.Status.UNKNOWN);
    }
  }

  /**
   * Reads partitions until the page is full, from a random one on, so that none starves. Only if
   * none has an emit does it wait for the first that does.
   */
  CompletableFuture<ApiResponse> fetchEmits(byte[] body) {
    SortedMap<Integer, Cursor> cursors = readCursors(body);
    Duration wait = ApiContext.getWait(request, Duration.ZERO);
    List<Integer> partitions = new ArrayList<>(cursors.keySet());
    Collections.rotate(partitions, ThreadLocalRandom.current().nextInt());
    return fillPage(cursors, partitions, getMaxBytes(), new ArrayList<>())
        .thenCompose(
            batches ->
                wait.isPositive() && batches.isEmpty()
                    ? selectFirstEmits(startFetches(cursors, partitions, wait))
                    : CompletableFuture.completedFuture(batches))
        .thenApply(batches -> ApiResponse.ofJson(createPage(cursors, batches)));
  }

  /** A cursor at sequence 0 is only checked, so its success does not make a refusal partial. */
  CompletableFuture<ApiResponse> acknowledgeEmits(byte[] body) {
    SortedMap<Integer, Cursor> cursors = readCursors(body);
    return ApiContext.confirmCommand(
        ApiContext.collectResults(startAcknowledgements(cursors, cursor -> cursor.sequence() == 0))
            .thenCompose(
                _ ->
                    ApiContext.joinCommands(
                        startAcknowledgements(cursors, cursor -> cursor.sequence() != 0))));
  }

  private List<CompletableFuture<Void>> startAcknowledgements(
      SortedMap<Integer, Cursor> cursors, Predicate<Cursor> filter) {
    return cursors.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(entry -> consumer.acknowledgeEmits(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** A listed partition includes its descendants, so that no split leaves keys without a reader. */
  private Collection<Integer> selectPartitions(ClaimBody claim, SortedMap<Integer, Cursor> stored) {
    List<Integer> allIds = placement.partitions().stream().map(Placement.Partition::id).toList();
    if (claim.partitions() == null) {
      if (claim.excludedPartitions() != null) {
        throw new IllegalArgumentException("field 'excluded_partitions' needs field 'partitions'");
      }
      return stored.isEmpty() ? allIds : stored.keySet();
    }
    Set<Integer> selectedIds = new LinkedHashSet<>(claim.partitions());
    if (selectedIds.isEmpty() || !new HashSet<>(allIds).containsAll(selectedIds)) {
      throw new IllegalArgumentException(
          "field 'partitions' is " + selectedIds + "; expected some of " + allIds);
    }
    Set<Integer> excludedIds =
        claim.excludedPartitions() == null ? Set.of() : new HashSet<>(claim.excludedPartitions());
    if (!new HashSet<>(allIds).containsAll(excludedIds)
        || !Collections.disjoint(selectedIds, excludedIds)) {
      throw new IllegalArgumentException(
          "field 'excluded_partitions' is %s; expected some of %s that are not in 'partitions'"
              .formatted(excludedIds, allIds));
    }
    // In the order of their hashes, a child follows its parent.
    for (Placement.Partition child : placement.partitions()) {
      Placement.Origin origin = child.origin();
      if (origin != null
          && selectedIds.contains(origin.parentId())
          && !excludedIds.contains(child.id())) {
        selectedIds.add(child.id());
      }
    }
    return selectedIds;
  }

  private SortedMap<Integer, Cursor> readCursors(byte[] body) {
    String cursor = Json.decode(body, CursorBody.class).cursor();
    if (cursor == null) {
      throw new IllegalArgumentException("field 'cursor' is missing");
    }
    return decodeCursors(cursor);
  }

  private SortedMap<Integer, Cursor> decodeCursors(String cursor) {
    positions = token.decodePositions(cursor);
    SortedMap<Integer, Cursor> cursors = new TreeMap<>();
    positions.forEach((partition, position) -> cursors.put(partition, position.cursor()));
    return cursors;
  }

  private String encodeCursors(SortedMap<Integer, Cursor> cursors) {
    SortedMap<Integer, CursorToken.Position> next = new TreeMap<>();
    cursors.forEach(
        (partition, cursor) -> {
          CursorToken.Position known = positions.get(partition);
          int lastChildId =
              known != null
                  ? known.lastChildId()
                  : placement.listChildren(partition).stream()
                      .mapToInt(Placement.Partition::id)
                      .max()
                      .orElse(0);
          next.put(partition, new CursorToken.Position(cursor, lastChildId));
        });
    return token.encodePositions(next);
  }

  private boolean hasMissedSplit() {
    return context.getClient().getPlacement().partitions().size() > placement.partitions().size();
  }

  /** Adds the batches of {@code partitions} to {@code page}, until they reach {@code freeBytes}. */
  private CompletableFuture<List<EmitBatch<byte[]>>> fillPage(
      SortedMap<Integer, Cursor> cursors,
      List<Integer> partitions,
      long freeBytes,
      List<EmitBatch<byte[]>> page) {
    if (partitions.isEmpty() || freeBytes <= 0) {
      return CompletableFuture.completedFuture(page);
    }
    int readCount = Math.min(partitions.size(), MAX_CONCURRENT_READ_COUNT);
    return ApiContext.collectResults(
            startFetches(cursors, partitions.subList(0, readCount), Duration.ZERO))
        .thenCompose(
            batches -> {
              long remainingBytes = freeBytes;
              for (EmitBatch<byte[]> batch : batches) {
                if (remainingBytes > 0 && batch.advancesCursor()) {
                  page.add(batch);
                  remainingBytes -= estimateBytes(batch);
                }
              }
              return fillPage(
                  cursors, partitions.subList(readCount, partitions.size()), remainingBytes, page);
            });
  }

  private static long estimateBytes(EmitBatch<byte[]> batch) {
    return batch.emits().stream()
        .mapToLong(emit -> (long) emit.value().length + emit.key().length() + EMIT_OVERHEAD_BYTES)
        .sum();
  }

  private int getMaxBytes() {
    return (int) request.getNumber("max_bytes", 1, MAX_FETCH_BYTES, DEFAULT_FETCH_BYTES);
  }

  private List<CompletableFuture<EmitBatch<byte[]>>> startFetches(
      SortedMap<Integer, Cursor> cursors, List<Integer> partitions, Duration wait) {
    int partitionBytes = Math.ceilDiv(getMaxBytes(), cursors.size());
    return partitions.stream()
        .map(
            partition ->
                consumer.fetchEmits(
                    partition, requireNonNull(cursors.get(partition)), partitionBytes, wait))
        .toList();
  }

  /**
   * Dropping the other answers loses nothing, because their cursors do not advance. A split ends
   * the wait, so that the next fetch reads the child too.
   */
  private CompletableFuture<List<EmitBatch<byte[]>>> selectFirstEmits(
      List<CompletableFuture<EmitBatch<byte[]>>> fetches) {
    CompletableFuture<List<EmitBatch<byte[]>>> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> attempts =
        fetches.stream()
            .map(
                fetch ->
                    fetch.handle(
                        (batch, failure) ->
                            failure != null
                                ? first.completeExceptionally(failure)
                                : (batch.advancesCursor() || hasMissedSplit())
                                    && first.complete(List.of(batch))))
            .toList();
    var _ = ApiContext.collectResults(attempts).thenRun(() -> first.complete(List.of()));
    return first;
  }

  private EmitPage createPage(SortedMap<Integer, Cursor> cursors, List<EmitBatch<byte[]>> batches) {
    SortedMap<Integer, Cursor> next = new TreeMap<>(cursors);
    List<Emitted<Object>> emits = new ArrayList<>();
    for (EmitBatch<byte[]> batch : batches) {
      next.put(batch.partition(), batch.getNextCursor());
      for (Emitted<byte[]> emit : batch.emits()) {
        emits.add(
            new Emitted<>(
                emit.partition(),
                emit.sequence(),
                emit.keyType(),
                emit.key(),
                emit.invocationId(),
                PayloadCodecs.VERBATIM.decode(emit.value()),
                emit.traceContext()));
      }
    }
    return new EmitPage(emits, encodeCursors(next));
  }
}
