package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Compares one event with an earlier instance's input at its position, and applies nothing. */
record InputComparison(
    Router router, ProducerIdentity identity, Submission submission, Duration timeout) {
  /** Returns the partitions that may have the position's checksum. Runs on the event loop. */
  List<Integer> listPartitions() {
    if (router.getPlacement().formatVersion() < Request.ListUsedPositions.MIN_FORMAT_VERSION) {
      return List.of();
    }
    return identity.partitionStates().entrySet().stream()
        .filter(state -> state.getValue().lastPosition() >= submission.position())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns whether one of {@code partitions} has another event at the position. */
  CompletableFuture<Boolean> findConflict(List<Integer> partitions) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (int partition : partitions) {
      result = result.thenCombine(compareOnPartition(partition), Boolean::logicalOr);
    }
    return result;
  }

  private CompletableFuture<Boolean> compareOnPartition(int partition) {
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
