package dev.dockslip.client;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Erases a key in its partition and that one's ancestors, including the owners after new splits.
 */
final class KeyErasure {
  private final Router router;
  private final String keyType;
  private final String key;
  private final long commandId;
  private final CompletableFuture<Void> result;
  private final Set<Integer> startedPartitions = new HashSet<>();
  private int unfinishedCount;

  private KeyErasure(Router router, String keyType, String key, CompletableFuture<Void> result) {
    this.router = router;
    this.keyType = keyType;
    this.key = key;
    this.result = result;
    commandId = router.getLoop().createCommandId();
  }

  /** Thread-safe. */
  static CompletableFuture<Void> start(Router router, String keyType, String key) {
    router.checkKeyType(keyType);
    Limits.checkKey("key", key);
    return router
        .getLoop()
        .startOperation(result -> new KeyErasure(router, keyType, key, result).startPartitions());
  }

  private void startPartitions() {
    Placement placement = router.getPlacement();
    for (Placement.Partition partition = placement.findPartition(key);
        partition != null && startedPartitions.add(partition.id());
        partition = findParent(placement, partition)) {
      unfinishedCount++;
      pollPartition(partition.id());
    }
  }

  private static Placement.@Nullable Partition findParent(
      Placement placement, Placement.Partition child) {
    Placement.Origin origin = child.origin();
    return origin == null ? null : placement.getGroup(origin.parentId());
  }

  private void pollPartition(int partition) {
    new PartitionCall<>(
            router,
            new Request.EraseKey(partition, keyType, key, commandId),
            Response.Erasure.class,
            answer -> handleAnswer(partition, answer),
            result::completeExceptionally)
        .start(router.getRequestTimeout());
  }

  private void handleAnswer(int partition, Response.Erasure answer) {
    if (result.isDone()) {
      return;
    }
    startPartitions();
    if (!answer.isDone()) {
      var unused =
          router
              .getLoop()
              .startDelay(ClientLoop.TICK_INTERVAL)
              .whenComplete(
                  (elapsed, failure) -> {
                    if (failure == null) {
                      pollPartition(partition);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
    } else if (--unfinishedCount == 0) {
      result.complete(null);
    }
  }
}
