package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Compares one event with an earlier instance's input at its position, and applies nothing. */
record InputComparison(
    Router router, ProducerIdentity identity, Submission submission, Duration timeout) {
  /** Returns whether a partition has another event there. Runs on the event loop. */
  CompletableFuture<Boolean> findConflict() {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    if (router.getPlacement().formatVersion() < Request.ListUsedPositions.MIN_FORMAT_VERSION) {
      return result;
    }
    for (var state : new TreeMap<>(identity.partitionStates()).entrySet()) {
      if (state.getValue().lastPosition() >= submission.position()) {
        result = result.thenCombine(findConflict(state.getKey()), Boolean::logicalOr);
      }
    }
    return result;
  }

  private CompletableFuture<Boolean> findConflict(int partition) {
    long position = submission.position();
    var input =
        new Request.ComparedInput(
            position, submission.keyType(), submission.key(), submission.payload());
    return containsPosition(new Request.ListUsedPositions(partition, identity.name(), position))
        .thenCompose(
            isUsed ->
                isUsed
                    ? containsPosition(
                        new Request.CompareInputs(partition, identity.name(), List.of(input)))
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> containsPosition(Request.ToPartition request) {
    return router
        .call(request, Response.Positions.class, timeout)
        .thenApply(response -> response.positions().contains(submission.position()));
  }
}
