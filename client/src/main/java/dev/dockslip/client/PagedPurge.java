package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a {@link Request.Purge} to its end, with one request per partition in flight. */
final class PagedPurge {
  private static final byte[] FIRST_PAGE_TOKEN = {};

  interface RequestFactory {
    Request.Purge createRequest(int partition, byte[] pageToken);
  }

  private final Router router;
  private final RequestFactory factory;
  private final AtomicLong deletedCount = new AtomicLong();
  private final CommandCondition condition;
  private final SplitTracker readSplits;
  private final SplitTracker splits;

  private PagedPurge(
      Router router, CommandCondition condition, List<Integer> partitions, RequestFactory factory) {
    this.condition = condition;
    readSplits = new SplitTracker(router, partitions);
    splits = new SplitTracker(router, partitions);
    this.router = router;
    this.factory = factory;
  }

  /**
   * Returns the count of all answered pages. Nothing is deleted until every one of {@code
   * partitions} has accepted the first request.
   */
  static CompletableFuture<Long> start(
      Router router, CommandCondition condition, List<Integer> partitions, RequestFactory factory) {
    PagedPurge purge = new PagedPurge(router, condition, partitions, factory);
    return switch (condition.getMode()) {
      case READ_ONLY -> purge.readFinalBounds(partitions).thenApply(read -> 0L);
      case APPLY_ONLY -> purge.deletePages(partitions);
      case READ_AND_APPLY ->
          purge.readFinalBounds(partitions).thenCompose(read -> purge.deletePages(partitions));
    };
  }

  /**
   * A partition answers the first request of a key type's purge once its messages have arrived.
   * They may create keys behind another partition's bound, so all bounds are then read again.
   */
  private CompletableFuture<Void> readFinalBounds(List<Integer> partitions) {
    return factory.createRequest(0, FIRST_PAGE_TOKEN) instanceof Request.PurgeKeyType
        ? new PagedPurge(router, condition, partitions, factory)
            .readBounds(partitions)
            .thenCompose(delivered -> readBounds(partitions))
        : readBounds(partitions);
  }

  private CompletableFuture<Void> readBounds(List<Integer> partitions) {
    return Admin.callPartitions(
        partitions,
        partition ->
            sendRequest(partition, FIRST_PAGE_TOKEN)
                .thenCompose(
                    page -> {
                      condition.putState(partition, page.nextPageToken());
                      // The bound of a parent that has cut over does not apply to its child.
                      return concernsChildren(factory.createRequest(partition, FIRST_PAGE_TOKEN))
                          ? readBounds(readSplits.takeNewChildren(partition))
                          : CompletableFuture.completedFuture(null);
                    }));
  }

  private CompletableFuture<Long> deletePages(List<Integer> partitions) {
    Map<Integer, byte[]> tokens = new LinkedHashMap<>();
    for (int partition : partitions) {
      tokens.put(
          partition,
          condition.getState(
              factory.createRequest(partition, FIRST_PAGE_TOKEN), router.getPlacement()));
    }
    tokens.values().removeIf(token -> token.length == 0);
    return Admin.callPartitions(
            List.copyOf(tokens.keySet()),
            partition -> deleteFrom(partition, requireNonNull(tokens.get(partition))))
        .thenApply(finished -> deletedCount.get());
  }

  /** Emits stay in the parent, and a request about one key follows that key. */
  private static boolean concernsChildren(Request.Purge request) {
    return !(request instanceof Request.DiscardEmits || request instanceof Request.ToKey);
  }

  /** Runs the purge from {@code pageToken} on, in {@code partition} and in its new children. */
  private CompletableFuture<Void> deleteFrom(int partition, byte[] pageToken) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Map<Integer, byte[]> childTokens = new ConcurrentSkipListMap<>();
    handlePage(partition, sendRequest(partition, pageToken, childTokens), childTokens, completion);
    return completion.thenCompose(
        finished ->
            Admin.callPartitions(
                List.copyOf(childTokens.keySet()),
                child -> deleteFrom(child, requireNonNull(childTokens.get(child)))));
  }

  /** Completes one future, because a chain of futures would grow with the number of pages. */
  private void handlePage(
      int partition,
      CompletableFuture<Response.Purged> answer,
      Map<Integer, byte[]> childTokens,
      CompletableFuture<Void> completion) {
    var unused =
        answer.whenComplete(
            (page, failure) -> {
              if (failure != null) {
                Throwable cause =
                    failure instanceof CompletionException ? failure.getCause() : failure;
                // Other partitions, or earlier pages, may have deleted their rows.
                completion.completeExceptionally(
                    cause instanceof DockslipException refusal
                        ? refusal.markPartlyApplied()
                        : failure);
                return;
              }

              deletedCount.addAndGet(page.deletedCount());
              if (page.nextPageToken().length == 0) {
                completion.complete(null);
              } else {
                handlePage(
                    partition,
                    requestNextPage(partition, page, childTokens),
                    childTokens,
                    completion);
              }
            });
  }

  private CompletableFuture<Response.Purged> requestNextPage(
      int partition, Response.Purged page, Map<Integer, byte[]> childTokens) {
    return page.waiting()
        ? router
            .getLoop()
            .startDelay(Admin.STOP_POLL_INTERVAL)
            .thenCompose(elapsed -> sendRequest(partition, page.nextPageToken(), childTokens))
        : sendRequest(partition, page.nextPageToken(), childTokens);
  }

  /** Adds the page at which each new child must continue to {@code childTokens}. */
  private CompletableFuture<Response.Purged> sendRequest(
      int partition, byte[] pageToken, Map<Integer, byte[]> childTokens) {
    Request.Purge request = factory.createRequest(partition, pageToken);
    return router
        .call(request, Response.Purged.class)
        .thenApply(
            page -> {
              if (concernsChildren(request)) {
                splits
                    .takeNewChildren(partition)
                    .forEach(
                        child -> childTokens.put(child, condition.getReadState(child, pageToken)));
              }
              return page;
            });
  }

  private CompletableFuture<Response.Purged> sendRequest(int partition, byte[] pageToken) {
    return router.call(factory.createRequest(partition, pageToken), Response.Purged.class);
  }
}
