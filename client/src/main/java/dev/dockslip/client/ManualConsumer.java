package dev.dockslip.client;

import dev.dockslip.api.Output;
import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Reads a subscription one request at a time, for callers that assign partitions and keep cursors
 * themselves. It holds no cursor, so any client can continue from a cursor. Thread-safe.
 *
 * <p>A split gives some keys of a partition to a new one. So that no caller misses their emits, a
 * fetch fails with {@code UNASSIGNED_PARTITION} until {@link #withAssignedPartitions} has that one.
 */
public final class ManualConsumer<T> {
  private final Router router;
  private final Output<T> output;
  private final String subscription;
  private final IntPredicate isAssigned;
  private final long maxDeletionTime;

  /** Shared by concurrent claims, each of which would ask every partition. Belongs to the loop. */
  private CompletableFuture<Void> creation = CompletableFuture.completedFuture(null);

  ManualConsumer(
      Router router,
      Output<T> output,
      String subscription,
      IntPredicate isAssigned,
      long maxDeletionTime) {
    this.maxDeletionTime = maxDeletionTime;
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
    return new ManualConsumer<>(router, output, subscription, isAssigned, maxDeletionTime);
  }

  /**
   * Returns a consumer for a caller whose claims may have been delayed. They fail with {@code
   * OUTDATED_CONDITION} instead of undoing a deletion that is later than {@code time}.
   *
   * @param time a result of {@link #readDeletionTime}, or 0
   */
  public ManualConsumer<T> withMaxDeletionTime(long time) {
    return new ManualConsumer<>(router, output, subscription, isAssigned, time);
  }

  /**
   * Returns the time of the subscription's deletion in epoch milliseconds, or 0 if it exists or was
   * not deleted within the last hour.
   */
  public CompletableFuture<Long> readDeletionTime() {
    CompletableFuture<Long> time = CompletableFuture.completedFuture(0L);
    for (int partition : router.listPartitions()) {
      var request =
          new Request.ConditionalClaim(
              partition, output.name(), subscription, Request.UNKNOWN_VERSION);
      time =
          router
              .call(request, Response.ClaimResult.class)
              .thenCombine(time, (refusal, latest) -> Math.max(latest, refusal.getDeletionTime()));
    }
    return time;
  }

  /**
   * Fences the subscription's earlier consumers on {@code partition}, and returns the new epoch
   * with the acknowledged sequence. The first claim creates the subscription on all partitions.
   */
  public CompletableFuture<Cursor> claimPartition(int partition) {
    router.checkPartition(partition);
    var claim = new Request.Claim(partition, output.name(), subscription);
    Requests.checkEncodable(claim);
    return router
        .getLoop()
        .<Response.Claimed>startOperation(
            result ->
                new ClaimCall(
                        router,
                        claim,
                        createGuard(partition, result),
                        result::complete,
                        result::completeExceptionally)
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

  /** Claims {@code partition} last, so that the repeat of a failed claim repeats the creation. */
  private ClaimCall.Guard createGuard(int partition, CompletableFuture<?> result) {
    AtomicBoolean isCreationComplete = new AtomicBoolean();
    return (refusal, nextAttempt) -> {
      long condition = refusal.claim().epoch();
      DockslipException failure =
          SubscriptionCreation.findDeletionFailure(subscription, refusal, maxDeletionTime);
      if (failure != null) {
        result.completeExceptionally(failure);
      } else if (refusal.isDeclared()
          || ClaimConditions.isClaimed(condition)
          || (isCreationComplete.get() && ClaimConditions.isCreated(condition))) {
        nextAttempt.run();
      } else {
        var unused =
            createOnOtherPartitions(partition)
                .whenComplete(
                    (created, cause) -> {
                      if (cause == null) {
                        isCreationComplete.set(true);
                        nextAttempt.run();
                      } else {
                        result.completeExceptionally(cause);
                      }
                    });
      }
    };
  }

  /**
   * Claims the others only once all partitions have the subscription, because another caller that
   * finds its partition claimed takes the creation for complete.
   */
  private CompletableFuture<Void> createOnOtherPartitions(int partition) {
    if (creation.isDone()) {
      creation =
          runCreationStep(SubscriptionCreation::createWithoutClaims)
              .thenCompose(created -> runCreationStep(step -> step.createOnOthers(partition)));
    }
    return creation;
  }

  private CompletableFuture<Void> runCreationStep(Consumer<SubscriptionCreation> starter) {
    return router
        .getLoop()
        .<Void>startOperation(
            result ->
                starter.accept(
                    new SubscriptionCreation(
                        router,
                        output.name(),
                        subscription,
                        maxDeletionTime,
                        router.getRequestTimeout(),
                        () -> result.complete(null),
                        result::completeExceptionally)));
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
