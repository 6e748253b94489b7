package dev.dockslip.client;

import dev.dockslip.protocol.IdRanges;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the stored cursors of partitions whose split a restore or a recovery has undone. No reader
 * claims those, so nothing else would reveal that the consumer has handled lost emits. Runs on the
 * loop. See journal/emit-sequences.md.
 */
final class UndoneSplitCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndoneSplitCheck.class);

  /** Allows for a store that has no cursor of a partition without emits. */
  private static final int MIN_ID_GAP = 16;

  private static final Duration PARENT_TIMEOUT = Duration.ofSeconds(5);

  private final Router router;
  private final Delivery<?> delivery;
  private final Executor executor;
  private final PartitionReader.Owner owner;
  private long checkedTimelineId = Placement.FOUNDING_TIMELINE_ID;
  private boolean isRunning;

  UndoneSplitCheck(
      Router router, Delivery<?> delivery, Executor executor, PartitionReader.Owner owner) {
    this.router = router;
    this.delivery = delivery;
    this.executor = executor;
    this.owner = owner;
  }

  /** Returns whether readers may start in the current timeline. If not, it starts the check. */
  boolean pollPassed() {
    CursorStore store = delivery.cursorStore();
    Placement placement = router.getPlacement();
    if (store == null || placement.timelineId() == checkedTimelineId) {
      return true;
    }
    if (!isRunning) {
      isRunning = true;
      var unused =
          runTask(() -> listClaimedIds(store, placement))
              .thenCompose(this::removeNewChildren)
              .thenCompose(ids -> runTask(() -> listIdsWithEmits(store, ids, placement)))
              .whenComplete(
                  (ids, failure) ->
                      router
                          .getLoop()
                          .execute(
                              () -> {
                                isRunning = false;
                                if (failure == null) {
                                  finishCheck(ids, placement);
                                } else {
                                  LOGGER.warn(
                                      "Subscription '{}' failed to read its cursor store, and will retry",
                                      delivery.getSubscription(),
                                      failure);
                                }
                              }));
    }
    return false;
  }

  /**
   * Lists the ids outside {@code placement} that an instance has claimed. Epoch 0 fences nobody.
   * Children get consecutive ids, and each partition has at most one that is not visible yet. The
   * exception is the first split after a recovery that has left out a partition, which skips the
   * ids that the remaining partitions can have.
   */
  private static List<Integer> listClaimedIds(CursorStore store, Placement placement)
      throws Exception {
    List<Integer> ids = new ArrayList<>();
    int lastId =
        placement.partitions().stream().mapToInt(Placement.Partition::id).max().orElseThrow();
    int endId = addClaimedIds(store, placement, /* firstId= */ 0, lastId, ids);
    int idAfterSkip = lastId + 1 + Placement.MAX_PARTITION_COUNT - placement.partitions().size();
    addClaimedIds(store, placement, Math.max(endId, idAfterSkip), idAfterSkip - 1, ids);
    return ids;
  }

  /**
   * Adds the claimed ids from {@code firstId} on to {@code ids}, until a gap follows both {@code
   * lastKnownId} and the last of them. Returns the first id that it has not tried.
   */
  private static int addClaimedIds(
      CursorStore store, Placement placement, int firstId, int lastKnownId, List<Integer> ids)
      throws Exception {
    int lastId = lastKnownId;
    int id = firstId;
    for (; id <= lastId + Math.max(MIN_ID_GAP, placement.partitions().size() + ids.size()); id++) {
      if (placement.findPartitionById(id) == null
          && !readSequence(store, id, /* epoch= */ 0).equals(OptionalLong.of(0))) {
        ids.add(id);
        lastId = Math.max(lastId, id);
      }
    }
    return id;
  }

  /**
   * Another instance may have claimed a child that this client does not know yet. It learns of that
   * before any answer of the parent, or else from its other nodes during the timeout.
   */
  private CompletableFuture<List<Integer>> removeNewChildren(List<Integer> ids) {
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(ids);
    }
    return CompletableFuture.allOf(
            router.listPartitions().stream()
                .map(this::peekAtEnd)
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (answers, failure) ->
                ids.stream()
                    .filter(id -> router.getPlacement().findPartitionById(id) == null)
                    .toList());
  }

  private CompletableFuture<Response.PeekedEmits> peekAtEnd(int partition) {
    return router.call(
        new Request.PeekEmits(
            partition,
            delivery.getOutputName(),
            /* afterSequence= */ Long.MAX_VALUE,
            /* historyId= */ 0,
            /* maxWaitMillis= */ 0),
        Response.PeekedEmits.class,
        PARENT_TIMEOUT);
  }

  /** The epoch exceeds those of earlier timelines, and is below those of recovered partitions. */
  private static List<Integer> listIdsWithEmits(
      CursorStore store, List<Integer> claimedIds, Placement placement) throws Exception {
    long epoch = IdRanges.getRangeStart(Placement.getRecoveryId(placement.timelineId()));
    List<Integer> ids = new ArrayList<>();
    for (int id : claimedIds) {
      if (readSequence(store, id, epoch).orElse(0) > 0) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** Returns the stored sequence, or nothing if the stored epoch is above {@code epoch}. */
  private static OptionalLong readSequence(CursorStore store, int partition, long epoch)
      throws Exception {
    try {
      return OptionalLong.of(
          store
              .claimPartition(partition, new Cursor(epoch, /* sequence= */ 0, /* historyId= */ 0))
              .sequence());
    } catch (DockslipException refusal) {
      if (refusal.getReason() != DockslipException.Reason.FENCED) {
        throw refusal;
      }
      return OptionalLong.empty();
    }
  }

  private void finishCheck(List<Integer> lostIds, Placement placement) {
    if (lostIds.isEmpty()) {
      checkedTimelineId = placement.timelineId();
    } else {
      owner.onFailure(
          new DockslipException(
              DockslipException.Reason.CONFLICT,
              "subscription '%s' has handled emits of partitions %s, whose split a forced recovery or a restore has undone. All their emits are lost, and resent events emit again from the parent; undo their effects, and delete those stored cursors"
                  .formatted(delivery.getSubscription(), lostIds)));
    }
  }

  private <T> CompletableFuture<T> runTask(Callable<T> task) {
    return CompletableFuture.completedFuture(task)
        .thenComposeAsync(
            ignored -> {
              try {
                return CompletableFuture.completedFuture(task.call());
              } catch (Exception failure) {
                return CompletableFuture.failedFuture(failure);
              }
            },
            executor);
  }
}
