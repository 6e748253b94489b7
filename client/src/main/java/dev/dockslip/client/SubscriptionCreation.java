package dev.dockslip.client;

import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates a subscription on the partitions that lack it, and fences no consumer. Until then, the
 * output's other subscriptions release the emits of an instance that has yet to claim its share.
 * Runs on the loop.
 */
final class SubscriptionCreation {
  private final Router router;
  private final String output;
  private final String subscription;

  /** See {@link ManualConsumer#withMaxDeletionTime}. */
  private final long maxDeletionTime;

  private final Duration timeout;
  private final Runnable onSuccess;
  private final Consumer<DockslipException> onFailure;
  private final Set<Integer> visitedPartitions = new HashSet<>();
  private final Map<Integer, ClaimCall> callsByPartition = new HashMap<>();
  private boolean claimsPartitions = true;

  SubscriptionCreation(
      Router router,
      String output,
      String subscription,
      long maxDeletionTime,
      Duration timeout,
      Runnable onSuccess,
      Consumer<DockslipException> onFailure) {
    this.router = router;
    this.output = output;
    this.subscription = subscription;
    this.maxDeletionTime = maxDeletionTime;
    this.timeout = timeout;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  /** Returns the failure of a claim that would undo a deletion after {@code maxDeletionTime}. */
  static @Nullable DockslipException findDeletionFailure(
      String subscription, Response.ClaimResult refusal, long maxDeletionTime) {
    return refusal.getDeletionTime() <= maxDeletionTime
        ? null
        : new DockslipException(
            DockslipException.Reason.OUTDATED_CONDITION,
            "subscription '%s' was deleted, possibly after this claim was sent"
                .formatted(subscription));
  }

  /**
   * Creates the subscription on all partitions, and leaves it unclaimed. A leader of format 4
   * cannot do so, and only has to answer. Called once, instead of {@link #createOnOthers}.
   */
  void createWithoutClaims() {
    claimsPartitions = false;
    visitPartitions();
  }

  /** Claims each unclaimed partition except {@code excludedPartition}. Called once. */
  void createOnOthers(int excludedPartition) {
    visitedPartitions.add(excludedPartition);
    visitPartitions();
  }

  /** Can add the partition that {@link #createOnOthers} has excluded, at any later time. */
  void createOnPartition(int partition) {
    Set<Long> attemptedConditions = new HashSet<>();
    var call =
        new ClaimCall(
            router,
            new Request.Claim(partition, output, subscription),
            (refusal, nextAttempt) -> {
              DockslipException failure =
                  findDeletionFailure(subscription, refusal, maxDeletionTime);
              long condition = refusal.claim().epoch();
              if (failure != null) {
                fail(failure);
              } else if (ClaimConditions.isClaimed(condition)) {
                finishPartition(partition);
              } else if (!claimsPartitions
                  && (ClaimConditions.isCreated(condition)
                      || !attemptedConditions.add(condition))) {
                // Only a leader of format 4 repeats a condition.
                finishPartition(partition);
              } else {
                nextAttempt.run();
              }
            },
            claimed -> finishPartition(partition),
            this::fail);
    callsByPartition.put(partition, call);
    if (claimsPartitions) {
      call.start(timeout);
    } else {
      call.startCreation(timeout);
    }
  }

  /** Sends no further request. No callback runs afterwards. */
  void cancel() {
    callsByPartition.values().forEach(ClaimCall::cancel);
  }

  /** The child of a split lacks a subscription that its parent has got after the cutover. */
  private void visitPartitions() {
    if (visitedPartitions.size() < router.getRoutes().size()) {
      for (Route route : router.getRoutes()) {
        if (visitedPartitions.add(route.getPartition())) {
          createOnPartition(route.getPartition());
        }
      }
    }
    if (callsByPartition.isEmpty()) {
      onSuccess.run();
    }
  }

  private void finishPartition(int partition) {
    callsByPartition.remove(partition);
    visitPartitions();
  }

  private void fail(DockslipException cause) {
    cancel();
    onFailure.accept(cause);
  }
}
