package dev.dockslip.client;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * The submit time of events whose keys are not known yet, as in a body that is being decoded. All
 * timers wait for them for up to a second, and then fire with incomplete inputs. Thread-safe.
 *
 * @see DockslipClient#announceInputs
 */
public final class InputArrival implements AutoCloseable {
  private final Router router;
  private final long submitNanos;

  InputArrival(Router router) {
    this.router = router;
    submitNanos = router.getLoop().getNanoTime();
  }

  /** Like {@link DockslipClient#stageInputs}, with the submit time of this arrival, which ends. */
  public StagedInputs stageInputs(List<Submission> submissions, LongSupplier stallNanos) {
    return getIndex()
        .replaceArrival(
            this, new StagedInputs(router, List.copyOf(submissions), stallNanos, submitNanos));
  }

  /** Unless the events are staged, firings are incomplete as after their refusal. */
  @Override
  public void close() {
    router
        .getLoop()
        .execute(
            () -> {
              if (getIndex().removeArrival(this)) {
                router.getInputReporter().recordDelayOfAllPartitions(submitNanos);
              }
            });
  }

  long getSubmitNanos() {
    return submitNanos;
  }

  private StagedInputIndex getIndex() {
    return router.getInputReporter().getStagedIndex();
  }
}
