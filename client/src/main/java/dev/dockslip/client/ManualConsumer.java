package dev.dockslip.client;

import dev.dockslip.api.Output;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Reads a subscription one request at a time, for callers that assign partitions and keep cursors
 * themselves. It holds no state, so any client can continue from a cursor. Thread-safe.
 *
 * <p>A split gives some keys of a partition to a new one. So that no caller misses their emits, a
 * fetch fails with {@code UNASSIGNED_PARTITION} until {@link #withAssignedPartitions} has that one.
 */
public final class ManualConsumer<T> {
  private final Router router;
  private final Output<T> output;
  private final String subscription;
  private final IntPredicate isAssigned;

  ManualConsumer(Router router, Output<T> output, String subscription, IntPredicate isAssigned) {
    this.isAssigned = isAssigned;
    Limits.checkKey("subscription name", subscription);
    this.router = router;
    this.output = output;
    this.subscription = subscription;
  }

  /**
   * Returns a consumer whose caller, or another instance of it, reads the partitions that {@code
   * isAssigned} accepts. The predicate is tested after each fetch, on any thread.
   */
  public ManualConsumer<T> withAssignedPartitions(IntPredicate isAssigned) {
    return new ManualConsumer<>(router, output, subscription, isAssigned);
  }

  /**
   * Creates the subscription on {@code partition} if needed, and fences its earlier consumers
   * there. Returns the new epoch with the acknowledged sequence.
   */
  public CompletableFuture<Cursor> claimPartition(int partition) {
    router.checkPartition(partition);
    var claim = new Request.Claim(partition, output.name(), subscription);
    Requests.checkEncodable(claim);
    return router
        .getLoop()
        .<Response.Claimed>startOperation(
            result ->
                new ClaimCall(router, claim, result::complete, result::completeExceptionally)
                    .start(router.getRequestTimeout()))
        .thenApply(
            claimed ->
                Cursor.fromPosition(
                    claimed.epoch(), claimed.acknowledgedSequence(), claimed.historyId()));
  }

  /**
   * Reads about {@code maxBytes} of the emits after {@code cursor}. Returns none if there is none
   * within {@code maxWait}, or if another fetch of the partition replaces this one.
   */
  public CompletableFuture<EmitBatch<T>> fetchEmits(
      int partition, Cursor cursor, int maxBytes, Duration maxWait) {
    router.checkPartition(partition);
    Ranges.checkRange("maxWait", maxWait, Duration.ZERO, DockslipClient.MAX_WAIT);
    var request =
        new Request.Fetch(
            partition,
            output.name(),
            subscription,
            cursor.epoch(),
            cursor.toPosition(),
            cursor.historyId(),
            maxBytes,
            maxWait.toMillis());
    return router
        .pollEmits(request, Response.Emits.class, maxWait)
        .thenApply(
            emits -> {
              checkChildrenAreAssigned(partition);
              return emits;
            })
        .thenApply(
            emits ->
                EmitBatch.decodeEmits(
                    partition,
                    cursor,
                    emits.historyId(),
                    Emit.readBlock(emits.block()),
                    output.codec()));
  }

  /** Lets the cluster delete the emits up to {@code cursor}. */
  public CompletableFuture<Void> acknowledgeEmits(int partition, Cursor cursor) {
    router.checkPartition(partition);
    var request =
        new Request.Acknowledge(
            partition,
            output.name(),
            subscription,
            cursor.epoch(),
            cursor.toPosition(),
            cursor.historyId());
    return router.call(request, Response.Done.class).thenAccept(done -> {});
  }

  /** The client learns of a split before any later answer of its parent. */
  private void checkChildrenAreAssigned(int partition) {
    for (Placement.Partition child : router.getPlacement().listChildren(partition)) {
      if (!isAssigned.test(child.id())) {
        throw new DockslipException(
            DockslipException.Reason.UNASSIGNED_PARTITION,
            "partition %d was split from partition %d, and has emits for subscription '%s' too; claim and fetch it, and add it to withAssignedPartitions"
                .formatted(child.id(), partition, subscription));
      }
    }
  }
}
