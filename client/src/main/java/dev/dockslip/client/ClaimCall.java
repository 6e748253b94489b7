package dev.dockslip.client;

import dev.dockslip.protocol.ClaimConditions;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Claims a partition with a compare-and-set on the subscription's epoch. The first request only
 * reads the epoch. Once one attempt has succeeded, every other one has an outdated condition.
 */
final class ClaimCall {
  /** Decides on each refusal, which has the subscription's current condition. */
  @FunctionalInterface
  interface Guard {
    Guard NONE = (refusal, nextAttempt) -> nextAttempt.run();

    /** Runs {@code nextAttempt}, now or later on the loop, or ends the call by not doing so. */
    void checkCondition(Response.ClaimResult refusal, Runnable nextAttempt);
  }

  private final Router router;
  private final Request.Claim claim;
  private final Guard guard;
  private final Consumer<Response.Claimed> onSuccess;
  private final Consumer<DockslipException> onFailure;
  private @Nullable PartitionCall<?> call;
  private boolean isCreation;

  ClaimCall(
      Router router,
      Request.Claim claim,
      Guard guard,
      Consumer<Response.Claimed> onSuccess,
      Consumer<DockslipException> onFailure) {
    this.router = router;
    this.claim = claim;
    this.guard = guard;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void start(Duration timeout) {
    claimConditionally(Request.UNKNOWN_VERSION, timeout);
  }

  /** Like {@link #start}, but the attempts only create the subscription, so each is refused. */
  void startCreation(Duration timeout) {
    isCreation = true;
    start(timeout);
  }

  /** Stops retrying. No callback runs afterwards. */
  void cancel() {
    if (call != null) {
      call.cancel();
    }
  }

  private void claimConditionally(long expectedEpoch, Duration timeout) {
    long startTimeNanos = router.getLoop().getNanoTime();
    call =
        new PartitionCall<>(
            router,
            new Request.ConditionalClaim(
                claim.partition(), claim.output(), claim.subscription(), expectedEpoch),
            Response.ClaimResult.class,
            result -> {
              if (result.isClaimed()) {
                onSuccess.accept(result.claim());
              } else {
                guard.checkCondition(
                    result,
                    () ->
                        claimConditionally(
                            isCreation
                                ? ClaimConditions.toCreationRequest(result.claim().epoch())
                                : result.claim().epoch(),
                            timeout.minusNanos(router.getLoop().getNanoTime() - startTimeNanos)));
              }
            },
            onFailure);
    call.start(timeout);
  }
}
