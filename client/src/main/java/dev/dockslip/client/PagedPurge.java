package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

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
      Router router, List<Integer> partitions, RequestFactory factory) {
    PagedPurge purge = new PagedPurge(router, factory);
    Map<Integer, CompletableFuture<Response.Purged>> firstPages = new LinkedHashMap<>();
    partitions.forEach(
        partition -> firstPages.put(partition, purge.sendRequest(partition, FIRST_PAGE_TOKEN)));

    return awaitAll(firstPages.values().stream())
        .thenCompose(
            accepted ->
                awaitAll(
                    partitions.stream()
                        .map(
                            partition -> {
                              CompletableFuture<Void> completion = new CompletableFuture<>();
                              purge.handlePage(
                                  partition, requireNonNull(firstPages.get(partition)), completion);
                              return completion;
                            })))
        .thenApply(finished -> purge.deletedCount.get());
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

  private static CompletableFuture<Void> awaitAll(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
