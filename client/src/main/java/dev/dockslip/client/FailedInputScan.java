package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a producer's inputs among the dead letters, or its retained outcomes, with one request per
 * partition in flight.
 */
final class FailedInputScan {
  private record Range(int partition, String producer, long firstPosition, long lastPosition) {}

  private final Router router;
  private final boolean listsReplies;
  private final IntSupplier maxReplyBytes;
  private final ObjLongConsumer<Outcome> listener;
  private final CompletableFuture<Void> result;
  private final SplitTracker splits;
  private int remainingPartitionCount;

  FailedInputScan(
      Router router,
      boolean listsReplies,
      IntSupplier maxReplyBytes,
      ObjLongConsumer<Outcome> listener,
      CompletableFuture<Void> result) {
    this.router = router;
    this.listsReplies = listsReplies;
    this.maxReplyBytes = maxReplyBytes;
    this.listener = listener;
    this.result = result;
    splits = new SplitTracker(router, router.listPartitions());
  }

  void start(String producer, long firstPosition, IntToLongFunction lastPositions) {
    remainingPartitionCount = router.getRoutes().size();
    for (Route route : router.getRoutes()) {
      int partition = route.getPartition();
      requestPage(
          new Range(partition, producer, firstPosition, lastPositions.applyAsLong(partition)),
          new byte[0]);
    }
  }

  private void requestPage(Range range, byte[] pageToken) {
    Request.ListStoredOutcomes request = createRequest(range, pageToken);
    if (request != null) {
      new PartitionCall<>(
              router,
              request,
              Response.StoredOutcomes.class,
              page -> {
                followSplits(range, pageToken);
                handlePage(range, page);
              },
              result::completeExceptionally)
          .start(router.getRequestTimeout());
    }
  }

  private void followSplits(Range range, byte[] pageToken) {
    for (int child : splits.takeNewChildren(range.partition())) {
      remainingPartitionCount++;
      requestPage(
          new Range(child, range.producer(), range.firstPosition(), range.lastPosition()),
          pageToken);
    }
  }

  /** Returns null if the scan has ended. */
  private Request.@Nullable ListStoredOutcomes createRequest(Range range, byte[] pageToken) {
    if (result.isDone()) {
      return null;
    }
    try {
      return new Request.ListStoredOutcomes(
          range.partition(),
          range.producer(),
          range.firstPosition(),
          range.lastPosition(),
          listsReplies,
          Math.max(0, maxReplyBytes.getAsInt()),
          pageToken);
    } catch (Exception | Error failure) {
      result.completeExceptionally(failure);
      return null;
    }
  }

  private void handlePage(Range range, Response.StoredOutcomes page) {
    if (result.isDone()) {
      return;
    }
    try {
      page.results().forEach(input -> listener.accept(Outcome.fromResult(input), input.position()));
    } catch (RuntimeException exception) {
      result.completeExceptionally(exception);
      return;
    }
    if (page.nextPageToken().length > 0) {
      requestPage(range, page.nextPageToken());
    } else if (--remainingPartitionCount == 0) {
      result.complete(null);
    }
  }
}
