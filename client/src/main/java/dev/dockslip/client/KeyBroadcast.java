package dev.dockslip.client;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Requests the pages of a broadcast until every hash is done, with one request per partition in
 * flight. Each answer tells where its partition ends, and so starts the next one. A broadcast that
 * the first partition refuses thus reaches no key.
 */
final class KeyBroadcast {
  private final Router router;
  private final String keyType;
  private final String name;
  private final byte[] payload;
  private final LongConsumer progressListener;

  private int unfinishedRangeCount;
  private long keyCount;
  private boolean hasAnswer;

  KeyBroadcast(
      Router router, String keyType, String name, byte[] payload, LongConsumer progressListener) {
    router.checkKeyType(keyType);
    Limits.checkKey("broadcast name", name);
    this.router = router;
    this.keyType = keyType;
    this.name = name;
    this.payload = Limits.checkPayload("event", payload).clone();
    this.progressListener = progressListener;
  }

  /** Thread-safe. */
  CompletableFuture<Long> start() {
    return router.getLoop().startOperation(result -> startRange(0, Long.MAX_VALUE, result));
  }

  private void startRange(long firstHash, long lastHash, CompletableFuture<Long> result) {
    unfinishedRangeCount++;
    requestPage(firstHash, lastHash, result);
  }

  private void requestPage(long firstHash, long lastHash, CompletableFuture<Long> result) {
    int partition = router.getPlacement().findPartitionByHash(firstHash).id();
    new PartitionCall<>(
            router,
            new Request.Broadcast(partition, keyType, name, payload),
            Response.BroadcastPage.class,
            page -> handlePage(firstHash, lastHash, page, result),
            failure ->
                result.completeExceptionally(hasAnswer ? failure.markPartlyApplied() : failure))
        .start(router.getRequestTimeout());
  }

  private void handlePage(
      long firstHash, long lastHash, Response.BroadcastPage page, CompletableFuture<Long> result) {
    if (result.isDone()) {
      return;
    }
    hasAnswer = true;
    keyCount += page.keyCount();
    if (page.lastHash() < lastHash) {
      startRange(Math.max(firstHash, page.lastHash() + 1), lastHash, result);
    }
    if (!page.isDone() && firstHash <= page.lastHash()) {
      requestPage(firstHash, Math.min(lastHash, page.lastHash()), result);
    } else if (--unfinishedRangeCount == 0) {
      result.complete(keyCount);
    }
    progressListener.accept(keyCount);
  }
}
