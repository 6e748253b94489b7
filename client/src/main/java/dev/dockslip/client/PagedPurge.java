package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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

  private PagedPurge(Router router, RequestFactory factory) {
    this.router = router;
    this.factory = factory;
  }

  /**
   * Returns the count of all answered pages. Nothing is deleted until every one of {@code
   * partitions} has accepted the first request.
   */
  static CompletableFuture<Long> start(
      Router router, CommandCondition condition, List<Integer> partitions, RequestFactory factory) {
    PagedPurge purge = new PagedPurge(router, factory);
    return switch (condition.getMode()) {
      case READ_ONLY -> purge.readBounds(partitions, condition).thenApply(read -> 0L);
      case APPLY_ONLY -> purge.deletePages(partitions, condition);
      case READ_AND_APPLY ->
          purge
              .readBounds(partitions, condition)
              .thenCompose(read -> purge.deletePages(partitions, condition));
    };
  }

  private CompletableFuture<Void> readBounds(List<Integer> partitions, CommandCondition condition) {
    return Admin.callPartitions(
        partitions,
        partition ->
            sendRequest(partition, FIRST_PAGE_TOKEN)
                .thenAccept(page -> condition.putState(partition, page.nextPageToken())));
  }

  private CompletableFuture<Long> deletePages(
      List<Integer> partitions, CommandCondition condition) {
    List<Integer> targets =
        partitions.stream().filter(partition -> condition.getState(partition).length > 0).toList();
    return Admin.callPartitions(
            targets,
            partition -> {
              CompletableFuture<Void> completion = new CompletableFuture<>();
              handlePage(
                  partition, sendRequest(partition, condition.getState(partition)), completion);
              return completion;
            })
        .thenApply(finished -> deletedCount.get());
  }

  /** Completes one future, because a chain of futures would grow with the number of pages. */
  private void handlePage(
      int partition,
      CompletableFuture<Response.Purged> answer,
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
                handlePage(partition, requestNextPage(partition, page), completion);
              }
            });
  }

  private CompletableFuture<Response.Purged> requestNextPage(int partition, Response.Purged page) {
    return page.waiting()
        ? router
            .getLoop()
            .startDelay(Admin.STOP_POLL_INTERVAL)
            .thenCompose(elapsed -> sendRequest(partition, page.nextPageToken()))
        : sendRequest(partition, page.nextPageToken());
  }

  private CompletableFuture<Response.Purged> sendRequest(int partition, byte[] pageToken) {
    return router.call(factory.createRequest(partition, pageToken), Response.Purged.class);
  }
}
