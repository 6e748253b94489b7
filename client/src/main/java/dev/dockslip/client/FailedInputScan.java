package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Finds a producer's inputs among the dead letters, or its retained replies, with one request per
 * partition in flight.
 */
final class FailedInputScan {
  private final Router router;
  private final boolean listsReplies;
  private final ObjLongConsumer<Outcome> listener;
  private final CompletableFuture<Void> result;
  private int remainingPartitionCount;

  FailedInputScan(
      Router router,
      boolean listsReplies,
      ObjLongConsumer<Outcome> listener,
      CompletableFuture<Void> result) {
    this.router = router;
    this.listsReplies = listsReplies;
    this.listener = listener;
    this.result = result;
  }

  void start(String producer, long firstPosition, IntToLongFunction lastPositions) {
    var unused =
        router
            .getFormatSupport()
            .checkFormat3(router.getRequestTimeout())
            .whenComplete(
                (isSupported, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (isSupported) {
                    requestFirstPages(producer, firstPosition, lastPositions);
                  } else {
                    result.complete(null);
                  }
                });
  }

  private void requestFirstPages(
      String producer, long firstPosition, IntToLongFunction lastPositions) {
    remainingPartitionCount = router.getRoutes().size();
    for (Route route : router.getRoutes()) {
      requestPage(
          new Request.ListFailedInputs(
              route.getPartition(),
              producer,
              firstPosition,
              lastPositions.applyAsLong(route.getPartition()),
              listsReplies,
              new byte[0]));
    }
  }

  private void requestPage(Request.ListFailedInputs request) {
    new PartitionCall<>(
            router,
            request,
            Response.FailedInputs.class,
            page -> handlePage(request, page),
            result::completeExceptionally)
        .start(router.getRequestTimeout());
  }

  private void handlePage(Request.ListFailedInputs request, Response.FailedInputs page) {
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
      requestPage(
          new Request.ListFailedInputs(
              request.partition(),
              request.producer(),
              request.firstPosition(),
              request.lastPosition(),
              listsReplies,
              page.nextPageToken()));
    } else if (--remainingPartitionCount == 0) {
      result.complete(null);
    }
  }
}
